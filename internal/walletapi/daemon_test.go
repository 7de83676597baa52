package walletapi_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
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
	"time"

	"example.com/lodestone/internal/walletapi"
	"example.com/lodestone/wallet"
)

const (
	administratorToken = "token-of-the-administrator"
	backupToken        = "token-of-the-backup-job"
	testTimeout        = time.Minute
	version2Fixtures   = "../../wallet/testdata/version2/"
)

// testHost serves a copy of the host that release v0.2.0 wrote: alice, bob and carol own 8 coins each. Its fleet is not running.
type testHost struct {
	t                  *testing.T
	directory, address string
	tokens             map[string]string
	files              walletapi.CredentialFiles
	options            walletapi.Options
	// idempotencyKey, unless it is empty, is sent with each request.
	idempotencyKey string
	// clientTLS is nil for plain HTTP.
	clientTLS *tls.Config
	stop      func()
	// closeTokens makes every later write of the token store fail. expectedErr is the result of the daemon.
	closeTokens func() error
	expectedErr error
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return content
}

func waitUntil(t *testing.T, condition string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isMet(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", condition)
		}
	}
}

func startTestHost(t *testing.T) *testHost {
	h := createTestHost(t)
	h.start()
	return h
}

func createTestHost(t *testing.T) *testHost {
	h := &testHost{t: t, directory: t.TempDir(), tokens: map[string]string{}}
	requireNoError(t, os.CopyFS(h.directory, os.DirFS(version2Fixtures+"host")))
	requireNoError(t, os.WriteFile(filepath.Join(h.directory, "fleet.toml"), buildSilentFleetFile(t), 0o600))
	for line := range strings.Lines(string(readFile(t, version2Fixtures+"host-tokens.txt"))) {
		h.tokens[strings.Fields(line)[0]] = strings.Fields(line)[1]
	}
	h.files = walletapi.CredentialFiles{Token: h.directory + "/api", MetricsToken: h.directory + "/metrics", BackupToken: h.directory + "/backup"}
	requireNoError(t, errors.Join(os.WriteFile(h.files.Token, []byte(administratorToken), 0o600), os.WriteFile(h.files.BackupToken, []byte(backupToken), 0o600)))
	h.options.Logger = slog.New(slog.DiscardHandler)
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
	h.options.Credentials, err = walletapi.LoadCredentials(h.files)
	requireNoError(h.t, err)
	ctx, cancel := context.WithCancel(h.t.Context())
	result := make(chan error, 1)
	go func() { result <- walletapi.ServeHost(ctx, listener, host, tokens, h.options) }()
	h.closeTokens = sync.OnceValue(tokens.Close)
	h.address, h.stop = listener.Addr().String(), sync.OnceFunc(func() {
		cancel()
		if err := <-result; !errors.Is(err, h.expectedErr) {
			h.t.Errorf("the daemon returned %v, expected %v", err, h.expectedErr)
		}
		requireNoError(h.t, errors.Join(h.closeTokens(), host.Close()))
	})
	h.t.Cleanup(h.stop)
}

// sendRequest sends request, which is "METHOD PATH [BODY]", on a new connection.
func (h *testHost) sendRequest(token, request string) (status int, body string, err error) {
	fields, scheme := strings.SplitN(request+" ", " ", 3), map[bool]string{false: "http://", true: "https://"}[h.clientTLS != nil]
	message, err := http.NewRequest(fields[0], scheme+h.address+fields[1], strings.NewReader(strings.TrimSpace(fields[2])))
	requireNoError(h.t, err)
	message.Header.Set("Authorization", "Bearer "+token)
	if h.idempotencyKey != "" {
		message.Header.Set("Idempotency-Key", h.idempotencyKey)
	}
	transport := &http.Transport{TLSClientConfig: h.clientTLS}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(message)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

// requireResponse returns the body of the response to request, which must contain expectedText.
func (h *testHost) requireResponse(token, request string, expectedStatus int, expectedText string) string {
	h.t.Helper()
	status, body, err := h.sendRequest(token, request)
	if err != nil || status != expectedStatus || !strings.Contains(body, expectedText) {
		h.t.Fatalf("%.80s: status %d, body %.400q and error %v, expected %d with %q", request, status, body, err, expectedStatus, expectedText)
	}
	return body
}

func (h *testHost) waitForResponse(token, request, expectedText string) {
	h.t.Helper()
	waitUntil(h.t, request+" answers with "+expectedText, func() bool {
		_, body, _ := h.sendRequest(token, request)
		return strings.Contains(body, expectedText)
	})
}

func (h *testHost) openConnection() net.Conn {
	connection, err := net.Dial("tcp", h.address)
	requireNoError(h.t, err)
	h.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// startRequest writes the first headers of request, which is "METHOD PATH" within the wallet walletID, and then remainder.
func (h *testHost) startRequest(connection net.Conn, walletID, request, remainder string) {
	method, path, _ := strings.Cut(request, " ")
	requireNoError(h.t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err := fmt.Fprintf(connection, "%s /wallets/%s%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s", method, walletID, path, h.tokens[walletID], remainder)
	requireNoError(h.t, err)
}
