package monitor

import (
	"context"
	"crypto/rand"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeoutStartsAfterTheLookup(t *testing.T) {
	const lookupDuration, timeout = 5 * time.Second, 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		statusDialer.LookUp = func(ctx context.Context, _, name string) ([]netip.Addr, error) {
			select {
			case <-time.After(lookupDuration):
			case <-ctx.Done():
			}
			return nil, &net.DNSError{Err: "i/o timeout", Name: name, IsTimeout: true}
		}
		defer func() { statusDialer.LookUp = nil }()
		// statusDialer keeps each name, so a repeated test needs another.
		address, start := rand.Text()+".test:1", time.Now()
		ctx, cancel := startTimeout(t.Context(), address, timeout)
		defer cancel()
		if deadline, _ := ctx.Deadline(); deadline.Sub(start) != lookupDuration+timeout {
			t.Errorf("the deadline is after %v, expected %v", deadline.Sub(start), lookupDuration+timeout)
		}
		_, err := statusDialer.DialContext(ctx, "tcp", address)
		if actual := describeNetworkError(err); !strings.HasPrefix(actual, "lookup ") {
			t.Errorf("the error is %q, expected it to name the lookup", actual)
		}
		time.Sleep(lookupDuration) // A lookup may be running in the background.
	})
}

func TestPublishedAddressServesWhenTheLocalSocketDoesNot(t *testing.T) {
	published := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		writeJSON(response, encodeJSON(Status{State: StateServing}))
	}))
	defer published.Close()
	address, socketPath := published.Listener.Addr().String(), filepath.Join(t.TempDir(), "s")
	requireStatus := func(situation string) {
		t.Helper()
		status, err := FetchStatus(WithLocalServer(t.Context(), address, socketPath), address)
		if err != nil || status.State != StateServing {
			t.Errorf("%s: status %+v with error %v, expected that of the published address", situation, status, err)
		}
	}
	requireStatus("no socket")
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		t.Skipf("no Unix socket in the temporary directory: %v", err)
	}
	earlierRelease := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.NotFoundHandler()}}
	earlierRelease.Start()
	defer earlierRelease.Close()
	requireStatus("socket without status routes")
}
