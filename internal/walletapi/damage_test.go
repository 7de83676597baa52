package walletapi_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/lodestone/wallet"
)

func (h *testHost) restartWithDamagedBob() {
	h.stop()
	path, ledgerKeyOfBob := filepath.Join(h.directory, "wallet.db"), []byte{0, 0, 0, 1, 2, 12: 0}
	requireNoError(h.t, os.WriteFile(path, bytes.ReplaceAll(readFile(h.t, path), ledgerKeyOfBob, make([]byte, len(ledgerKeyOfBob))), 0o600))
	h.start()
}

// A wallet that does not load may have the key, so no answer may say that the request has changed nothing.
func TestRepeatInAWalletThatDoesNotLoadGetsNoRefusal(t *testing.T) {
	request := `POST /wallets/bob/v1/transfer {"to":"carol",` + strings.Repeat(" ", 200_000) + `"amount":1}`
	h := createTestHost(t)
	h.options.UpdateMemoryLimit, h.idempotencyKey = func() int64 { return 17 << 20 }, "stored"
	h.start()
	h.requireResponse(h.tokens["bob"], `POST /wallets/bob/v1/transfer?timeout_ms=1 {"to":"carol","amount":1}`,
		http.StatusServiceUnavailable, `"code":"transfer_unfinished"`)
	h.restartWithDamagedBob()
	h.requireResponse(h.tokens["bob"], request, http.StatusServiceUnavailable, `"code":"result_unavailable"`)
}

func TestClosedAccountThatDoesNotLoadDeniesNoRepeat(t *testing.T) {
	h := startTestHost(t)
	h.idempotencyKey = "stored"
	h.requireResponse(administratorToken, `POST /v1/wallets/bob/close {"allow_coins":true}`, http.StatusOK, "bob")
	h.restartWithDamagedBob()
	h.requireResponse(h.tokens["bob"], "POST /wallets/bob/v1/rotate {}", http.StatusInternalServerError, "data_damaged")
}

func TestDamagedHostedWalletIsRefusedWhileItsHostServes(t *testing.T) {
	h := startTestHost(t)
	h.restartWithDamagedBob()
	h.requireResponse(h.tokens["bob"], "GET /wallets/bob/v1/balance", http.StatusInternalServerError, `"code":"data_damaged"`)
	for _, id := range []string{"alice", "carol"} {
		h.requireResponse(h.tokens[id], "GET /wallets/"+id+"/v1/balance", http.StatusOK, `"owned":8`)
	}
	h.requireResponse(administratorToken, "GET /metrics", http.StatusOK, "lodestone_wallet_damaged_wallets 1\n")
	h.requireResponse(administratorToken, `POST /v1/wallets {"id":"bob"}`, http.StatusConflict, "wallet_exists")
	h.requireResponse(administratorToken, `POST /v1/wallets {"id":"dave"}`, http.StatusOK, "token")

	h.requireResponse(administratorToken, "POST /v1/wallets/bob/token", http.StatusOK, "token")
	h.requireResponse(h.tokens["bob"], "GET /wallets/bob/v1/balance", http.StatusUnauthorized, "unauthorized")
	h.requireResponse(administratorToken, "POST /v1/wallets/erin/token", http.StatusNotFound, "not_found")

	h.requireResponse(backupToken, "POST /v1/backup", http.StatusInternalServerError, `"code":"data_damaged"`)
	backup := h.requireResponse(backupToken, `POST /v1/backup {"skip_damaged":true}`, http.StatusOK, "")
	restored, err := wallet.RestoreHost(t.Context(), t.TempDir(), strings.NewReader(backup), wallet.RestoreOptions{})
	requireNoError(t, err)
	defer restored.Close()
	if ids := restored.ListWallets("", 0); !slices.Equal(ids, []string{"alice", "bob", "carol", "dave"}) {
		t.Errorf("the backup has wallets %q, expected all four", ids)
	}
}
