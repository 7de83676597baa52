package walletapi_test

import (
	"io"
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

	tokenStore := readFile(t, filepath.Join(h.directory, "tokens.db"))
	h.directory = t.TempDir()
	host, err = wallet.RestoreHost(t.Context(), h.directory, strings.NewReader(backup), wallet.RestoreOptions{})
	requireNoError(t, err)
	requireNoError(t, host.Close())
	requireNoError(t, os.WriteFile(filepath.Join(h.directory, "tokens.db"), tokenStore, 0o600))
	h.start()
	for _, id := range []string{"alice", "bob", "dave"} {
		h.requireResponse(h.tokens[id], "GET /wallets/"+id+"/v1/balance", http.StatusGone, "account_closed")
		h.requireResponse(administratorToken, `POST /v1/wallets {"id":"`+id+`"}`, http.StatusGone, "account_closed")
	}
	h.requireResponse(administratorToken, "GET /v1/wallets", http.StatusOK, `["carol"]`)
}

func TestEventStreamEndsWithItsAccount(t *testing.T) {
	h := startTestHost(t)
	stream := h.openEventStream("alice")
	h.requireResponse(administratorToken, `POST /v1/wallets/alice/close {"allow_coins":true}`, http.StatusOK, "alice")
	_, err := io.ReadAll(stream)
	requireNoError(t, err)
}
