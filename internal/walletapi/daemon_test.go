package walletapi_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"example.com/lodestone/internal/walletapi"
	"example.com/lodestone/wallet"
)

const (
	administratorToken = "administrator"
	backupToken        = "backup"
	version2Fixtures   = "../../wallet/testdata/version2/"
)

// testHost serves a copy of the host that release 3ef1663 wrote: alice, bob and carol own 8 coins each. Its fleet is not running.
type testHost struct {
	t                  *testing.T
	directory, address string
	tokens             map[string]string
	stop               func()
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return content
}

func startTestHost(t *testing.T) *testHost {
	h := &testHost{t: t, directory: t.TempDir(), tokens: map[string]string{}}
	requireNoError(t, os.CopyFS(h.directory, os.DirFS(version2Fixtures+"host")))
	requireNoError(t, os.WriteFile(filepath.Join(h.directory, "fleet.toml"), buildSilentFleetFile(t), 0o600))
	for line := range strings.Lines(string(readFile(t, version2Fixtures+"host-tokens.txt"))) {
		h.tokens[strings.Fields(line)[0]] = strings.Fields(line)[1]
	}
	h.start()
	return h
}

// buildSilentFleetFile returns the fixture's fleet file with the addresses of sockets that never answer.
func buildSilentFleetFile(t *testing.T) []byte {
	return regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllFunc(readFile(t, version2Fixtures+"fleet.toml"), func([]byte) []byte {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		requireNoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		return []byte(socket.LocalAddr().String())
	})
}

func (h *testHost) start() {
	host, err := wallet.OpenHost(h.t.Context(), h.directory, wallet.Options{})
	requireNoError(h.t, err)
	tokens, err := walletapi.OpenTokenStore(h.directory)
	requireNoError(h.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(h.t, err)
	ctx, cancel := context.WithCancel(h.t.Context())
	result := make(chan error, 1)
	options := walletapi.Options{Token: administratorToken, BackupToken: backupToken, Logger: slog.New(slog.DiscardHandler)}
	go func() { result <- walletapi.ServeHost(ctx, listener, host, tokens, options) }()
	h.address, h.stop = listener.Addr().String(), sync.OnceFunc(func() {
		cancel()
		requireNoError(h.t, errors.Join(<-result, tokens.Close(), host.Close()))
	})
	h.t.Cleanup(h.stop)
}

// requireResponse sends request, which is "METHOD PATH [BODY]", and returns the body of the response, which must contain expectedText.
func (h *testHost) requireResponse(token, request string, expectedStatus int, expectedText string) string {
	h.t.Helper()
	fields := strings.SplitN(request+" ", " ", 3)
	message, err := http.NewRequest(fields[0], "http://"+h.address+fields[1], strings.NewReader(strings.TrimSpace(fields[2])))
	requireNoError(h.t, err)
	message.Header.Set("Authorization", "Bearer "+token)
	message.Close = true
	response, err := new(http.Transport).RoundTrip(message)
	requireNoError(h.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus || !strings.Contains(string(body), expectedText) {
		h.t.Fatalf("%.80s: status %d, body %.400q and error %v, expected %d with %q", request, response.StatusCode, body, err, expectedStatus, expectedText)
	}
	return string(body)
}
