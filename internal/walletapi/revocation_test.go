package walletapi_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"example.com/lodestone/wallet"
)

// requestToken returns the field token of the answer to the administrator's request.
func (h *testHost) requestToken(request string) string {
	var result struct{ Token string }
	status, body, err := h.sendRequest(administratorToken, request)
	if err != nil || status != http.StatusOK || json.Unmarshal([]byte(body), &result) != nil {
		h.t.Errorf("%s: status %d, body %q and error %v, expected 200", request, status, body, err)
	}
	return result.Token
}

func (h *testHost) openEventStream(walletID string) io.Reader {
	connection := h.openConnection()
	h.startRequest(connection, walletID, "GET /v1/events", "\r\n")
	return readResponse(h.t, connection, http.StatusOK)
}

// readResponse returns the body of the next response on connection.
func readResponse(t *testing.T, connection net.Conn, expectedStatus int) io.Reader {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // The test closes connection.
	if err != nil || response.StatusCode != expectedStatus {
		t.Fatalf("the response is %+v with error %v, expected status %d", response, err, expectedStatus)
	}
	return response.Body
}

func TestOpenRequestsDoNotBlockTheReplacementOfTheirToken(t *testing.T) {
	for _, isAdministratorToken := range []bool{false, true} {
		h := startTestHost(t)
		if isAdministratorToken {
			h.tokens["alice"] = administratorToken
		}
		var stream io.Reader
		for range 256 {
			stream = h.openEventStream("alice")
		}
		h.requireResponse(h.tokens["alice"], "GET /wallets/alice/v1/balance", http.StatusServiceUnavailable, "256 open requests")
		h.requireResponse(h.requestToken("POST /v1/wallets/alice/token"), "GET /wallets/alice/v1/balance", http.StatusOK, `"owned":8`)
		h.requireResponse(administratorToken, `POST /v1/wallets/alice/close {"allow_coins":true}`, http.StatusOK, "alice")
		_, err := io.ReadAll(stream)
		requireNoError(t, err)
	}
}

func TestReplacedTokenCannotFinishARequest(t *testing.T) {
	const newAdministratorToken = "new-" + administratorToken
	for name, replaceToken := range map[string]func(*testHost) string{
		"wallet": func(h *testHost) string { return h.requestToken("POST /v1/wallets/alice/token") },
		"administrator": func(h *testHost) string {
			requireNoError(h.t, os.WriteFile(h.files.Token, []byte(newAdministratorToken), 0o600))
			return newAdministratorToken
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startTestHost(t)
			if name == "administrator" {
				h.tokens["alice"] = administratorToken
			}
			stream, connection := h.openEventStream("alice"), h.openConnection()
			// The daemon answers with 100 once it has accepted the token and reads the body.
			h.startRequest(connection, "alice", "POST /v1/send", "Idempotency-Key: payout\r\nExpect: 100-continue\r\nContent-Length: 11\r\n\r\n")
			readResponse(t, connection, http.StatusContinue)
			newToken := replaceToken(h)
			_, err := io.ReadAll(stream)
			requireNoError(t, err)
			h.waitForResponse(newToken, "GET /wallets/alice/v1/balance", `"owned":8`)
			_, err = io.WriteString(connection, `{"count":8}`)
			requireNoError(t, err)
			if body, _ := io.ReadAll(readResponse(t, connection, http.StatusServiceUnavailable)); !strings.Contains(string(body), "token_replaced") {
				t.Errorf("the body is %q, expected the code token_replaced", body)
			}
			h.requireResponse(newToken, "GET /wallets/alice/v1/balance", http.StatusOK, `"owned":8`)
		})
	}
}

func TestFailedTokenWriteStopsTheDaemon(t *testing.T) {
	h := startTestHost(t)
	h.requestToken("POST /v1/wallets/alice/token")
	h.expectedErr = wallet.ErrStorage
	requireNoError(t, h.closeTokens())
	h.requireResponse(administratorToken, "POST /v1/wallets/alice/token", http.StatusInternalServerError, "storage_failed")
	waitUntil(t, "the daemon refuses connections", func() bool {
		_, _, err := h.sendRequest("", "GET /healthz")
		return err != nil
	})
}

func TestTokenIsRevokedOnceItsFileHasOtherContent(t *testing.T) {
	const newToken = "new-" + administratorToken
	h := startTestHost(t)
	requireNoError(t, os.Chmod(h.files.BackupToken, 0o644))
	requireNoError(t, errors.Join(os.Chmod(h.files.Token, 0o644), os.WriteFile(h.files.Token, []byte(newToken), 0o600)))
	h.waitForResponse(administratorToken, "GET /v1/wallets", "unauthorized")
	h.requireResponse(newToken, "GET /v1/wallets", http.StatusUnauthorized, "unauthorized")
	requireNoError(t, os.Chmod(h.files.Token, 0o600))
	h.waitForResponse(newToken, "GET /v1/wallets", "alice")
	h.requireResponse(backupToken, "POST /v1/backup", http.StatusOK, "lodestone-backup")
}

func TestOnlyTheOperatorGetsTheTextOfAStorageError(t *testing.T) {
	const request = `POST /wallets/alice/v1/transfer?timeout_ms=1 {"to":"bob","amount":1}`
	h := startTestHost(t)
	h.idempotencyKey = "order"
	h.requireResponse(administratorToken, request, http.StatusServiceUnavailable, "the same request gives its outcome")
	h.requireResponse(h.tokens["alice"], request, http.StatusServiceUnavailable,
		`{"error":"the transfer is unfinished, and the host finishes it; the daemon's log has the cause;`)
	requireNoError(t, h.closeTokens())
	h.requireResponse("unknown", request, http.StatusInternalServerError, `{"error":"the host could not complete`)
}

func TestFailedTokenReadEndsARunningRequestAtARevocation(t *testing.T) {
	h := startTestHost(t)
	stream := h.openEventStream("bob")
	requireNoError(t, errors.Join(h.closeTokens(), os.Remove(h.files.MetricsToken)))
	_, err := io.ReadAll(stream)
	requireNoError(t, err)
}
