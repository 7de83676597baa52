package walletapi_test

import (
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestone/wallet"
)

func TestAccountStaysClosedInAHostFromAnEarlierBackup(t *testing.T) {
	h := startTestHost(t)
	backup := h.requireResponse(backupToken, "POST /v1/backup", http.StatusOK, "")
	h.tokens["dave"] = h.requestToken(`POST /v1/wallets {"id":"dave"}`)
	h.stop()
	// A program, or an earlier release, closes bob without the token store.
	host, err := wallet.OpenHost(t.Context(), h.directory, wallet.Options{})
	requireNoError(t, err)
	requireNoError(t, host.CloseAccount("bob", wallet.CloseAccountOptions{AllowCoins: true}))
	requireNoError(t, host.Close())
	h.start()
	h.requireResponse(administratorToken, `POST /v1/wallets/carol/close`, http.StatusConflict, "account_not_empty")
	for _, id := range []string{"alice", "dave"} {
		h.requireResponse(administratorToken, `POST /v1/wallets/`+id+`/close {"allow_coins":true}`, http.StatusOK, id)
	}
	h.stop()

	h.restoreWithTokenStore(t, backup)
	for _, id := range []string{"alice", "bob", "dave"} {
		h.requireResponse(h.tokens[id], "GET /wallets/"+id+"/v1/balance", http.StatusGone, "account_closed")
		h.requireResponse(administratorToken, `POST /v1/wallets {"id":"`+id+`"}`, http.StatusGone, "account_closed")
	}
	h.requireResponse(administratorToken, "GET /v1/wallets", http.StatusOK, `["carol"]`)
}

func TestRecreatedTokenStoreLearnsTheClosedAccounts(t *testing.T) {
	h := startTestHost(t)
	backup := h.requireResponse(backupToken, "POST /v1/backup", http.StatusOK, "")
	h.requireResponse(administratorToken, `POST /v1/wallets/alice/close {"allow_coins":true}`, http.StatusOK, "alice")
	h.stop()
	requireNoError(t, os.Remove(filepath.Join(h.directory, "tokens.db")))
	h.start()
	h.stop()
	h.restoreWithTokenStore(t, backup)
	h.requireResponse(administratorToken, "GET /wallets/alice/v1/balance", http.StatusGone, "account_closed")
}

// restoreWithTokenStore starts the stopped h in a new directory, with backup and its current token store.
func (h *testHost) restoreWithTokenStore(t *testing.T, backup string) {
	tokenStore := readFile(t, filepath.Join(h.directory, "tokens.db"))
	h.directory = t.TempDir()
	host, err := wallet.RestoreHost(t.Context(), h.directory, strings.NewReader(backup), wallet.RestoreOptions{})
	requireNoError(t, err)
	requireNoError(t, host.Close())
	requireNoError(t, os.WriteFile(filepath.Join(h.directory, "tokens.db"), tokenStore, 0o600))
	h.start()
}

func TestEventStreamEndsWithItsAccount(t *testing.T) {
	h := startTestHost(t)
	stream := h.openEventStream("alice")
	h.requireResponse(administratorToken, `POST /v1/wallets/alice/close {"allow_coins":true}`, http.StatusOK, "alice")
	_, err := io.ReadAll(stream)
	requireNoError(t, err)
}

const pendingRotateRequest = "POST /wallets/alice/v1/rotate?timeout_ms=50 {}"

func TestClosedAccountGivesARepeatAFinalAnswerWithItsResult(t *testing.T) {
	h := startTestHost(t)
	h.idempotencyKey = "rotation"
	h.requireResponse(h.tokens["alice"], pendingRotateRequest, http.StatusServiceUnavailable, `"pending":8`)
	h.stop()
	host, err := wallet.OpenHost(t.Context(), h.directory, wallet.Options{})
	requireNoError(t, err)
	requireNoError(t, host.CloseAccount("alice", wallet.CloseAccountOptions{AllowCoins: true, AllowPending: true}))
	requireNoError(t, host.Close())
	h.start()
	for _, token := range []string{h.tokens["alice"], administratorToken} {
		h.requireResponse(token, pendingRotateRequest, http.StatusGone, `"pending":8`)
		h.requireResponse(token, "GET /wallets/alice/v1/balance", http.StatusGone, "account_closed")
	}
	h.idempotencyKey = "payment"
	h.requireResponse(h.tokens["alice"], `POST /wallets/alice/v1/send {"count":1}`, http.StatusGone, "account_closed")
}

func TestClosedAccountDoesNotDenyAStoredSend(t *testing.T) {
	const sendRequest = `POST /wallets/alice/v1/send {"count":1}`
	h := startTestHost(t)
	h.idempotencyKey = "stored"
	h.requireResponse(h.tokens["alice"], sendRequest, http.StatusOK, `"payment"`)
	h.requireResponse(administratorToken, `POST /v1/wallets/alice/close {"allow_coins":true}`, http.StatusOK, "alice")
	h.requireResponse(h.tokens["alice"], sendRequest, http.StatusConflict, `"outcome_unknown"`)
	h.requireResponse(h.tokens["alice"], `POST /wallets/alice/v1/send {"count":2}`, http.StatusConflict, "idempotency_key_reused")
	h.requireResponse(administratorToken, `POST /closed-accounts/alice/v1/send {"count":1}`, http.StatusOK, `"is_repeat":true`)
	h.idempotencyKey = "new"
	h.requireResponse(h.tokens["alice"], sendRequest, http.StatusGone, "account_closed")
	h.requireResponse(administratorToken, "GET /closed-accounts/alice/v1/balance", http.StatusOK, `"owned":7`)
}

func TestOnlyTheAdministratorReachesAClosedAccountAndNobodyAnAccountsSeed(t *testing.T) {
	h := createTestHost(t)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireNoError(t, err)
	defer logFile.Close()
	h.options.Logger = slog.New(slog.NewTextHandler(logFile, nil))
	h.start()
	h.requireResponse(administratorToken, "GET /closed-accounts/alice/v1/balance", http.StatusBadRequest, "is open")
	h.requireResponse(administratorToken, `POST /v1/wallets/alice/close {"allow_coins":true}`, http.StatusOK, "alice")
	h.requireResponse(administratorToken, "GET /closed-accounts/alice/v1/balance", http.StatusOK, `"owned":8`)
	for _, token := range []string{h.tokens["alice"], backupToken} {
		h.requireResponse(token, "GET /closed-accounts/alice/v1/history", http.StatusUnauthorized, "unauthorized")
	}
	h.requireResponse(h.tokens["alice"], "GET /wallets/alice/v1/balance", http.StatusGone, "account_closed")
	for _, path := range []string{"/wallets/bob/v1/backup", "/closed-accounts/alice/v1/backup", "/closed-accounts/alice/v1/receive"} {
		h.requireResponse(administratorToken, "POST "+path+" {}", http.StatusNotFound, "no such route")
	}
	h.requireResponse(administratorToken, "GET /closed-accounts/misplaced-token/v1/balance", http.StatusNotFound, "not_found")
	if log := string(readFile(t, logFile.Name())); strings.Contains(log, "misplaced-token") {
		t.Errorf("the log has the unknown wallet ID: %s", log)
	}
}
