package walletapi

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/wallet"
)

func TestSendQueueWaitsForAReleaseOrALease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newSendQueue(1, 3*time.Second, 2*time.Second)
		requireWait := func(expectedTime time.Duration, expectedErr error) (release func()) {
			t.Helper()
			startTime := time.Now()
			release, err := queue.acquireSlot(t.Context())
			if waitTime := time.Since(startTime); waitTime != expectedTime || !errors.Is(err, expectedErr) {
				t.Fatalf("error %v after %v, expected %v after %v", err, waitTime, expectedErr, expectedTime)
			}
			return release
		}
		time.AfterFunc(time.Second, requireWait(0, nil))
		releaseExpired := requireWait(time.Second, nil)
		requireWait(2*time.Second, wallet.ErrBusy)
		requireWait(time.Second, nil)
		releaseExpired()
		requireWait(2*time.Second, wallet.ErrBusy)
	})
}

// serveSend opens the host in directory with slotCount slots, and returns the error code of one send of alice, or "".
func serveSend(t *testing.T, directory string, slotCount int64, key string) string {
	t.Helper()
	host, err := wallet.OpenHost(t.Context(), directory, wallet.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer host.Close()
	runtime.GC() // It evicts the wallets that an upgrade or a new gap has loaded.
	s := newService(Options{})
	s.host, s.sends = host, newSendQueue(slotCount, time.Minute, time.Millisecond)
	ctx := context.WithValue(t.Context(), connectionKey{}, &net.TCPConn{})
	c := &call{service: s, response: httptest.NewRecorder()}
	c.request = httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(`{"count":1}`))
	c.request.SetPathValue(walletParameter, "alice")
	c.request.Header.Set(keyHeader, key)
	routes := listHostRoutes()
	index := slices.IndexFunc(routes, func(r route) bool { return r.path == walletPrefix+sendPath })
	if err = c.serveChange(routes[index]); err == nil {
		return ""
	}
	code := classifyError(err).code
	if code == "busy" && !host.IsKeyUnusedByIdleWallet("alice", key) {
		t.Errorf("the refusal of key %q has loaded the wallet or stored the send, expected neither", key)
	}
	return code
}

func TestOverloadedHostAnswersBusyOnlyForAnUnusedKey(t *testing.T) {
	const fixtures = "../../wallet/testdata/version2/"
	directory := t.TempDir()
	fleetFile, err := os.ReadFile(fixtures + "fleet.toml")
	err = errors.Join(err, os.CopyFS(directory, os.DirFS(fixtures+"host")),
		os.WriteFile(filepath.Join(directory, "fleet.toml"), fleetFile, 0o600))
	if err != nil {
		t.Fatal(err)
	}
	requireCode := func(slotCount int64, key, expectedCode string) {
		t.Helper()
		if code := serveSend(t, directory, slotCount, key); code != expectedCode {
			t.Fatalf("key %q with %d slots has error code %q, expected %q", key, slotCount, code, expectedCode)
		}
	}
	requireCode(1, "stored", "")
	requireCode(0, "stored", "result_unavailable")
	requireCode(0, "unused", "busy")
	if err := os.Remove(filepath.Join(directory, "wallet.rollback")); err != nil {
		t.Fatal(err)
	}
	requireCode(1, "hidden", "outcome_unknown")
	requireCode(0, "hidden", "result_unavailable")
}
