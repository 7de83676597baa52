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

func TestDamagedHostedWalletIsRefusedWhileItsHostServes(t *testing.T) {
	h := startTestHost(t)
	h.stop()
	path, ledgerKeyOfBob := filepath.Join(h.directory, "wallet.db"), []byte{0, 0, 0, 1, 2, 12: 0}
	requireNoError(t, os.WriteFile(path, bytes.ReplaceAll(readFile(t, path), ledgerKeyOfBob, make([]byte, len(ledgerKeyOfBob))), 0o600))
	h.start()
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
