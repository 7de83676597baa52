package walletapi_test

import (
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/protocol/coin"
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

// Each export waits for wallet.DefaultTimeout.
func TestFailedExportLeavesTheAccountOpenForAnother(t *testing.T) {
	h := createTestHost(t)
	h.options.Passphrase, h.idempotencyKey = "host passphrase", "rotation"
	h.start()
	h.requireResponse(administratorToken, pendingRotateRequest, http.StatusServiceUnavailable, `"pending":8`)
	for _, passphrase := range []string{"first", "second"} {
		h.requireResponse(administratorToken, `POST /wallets/alice/v1/backup {"passphrase":"`+passphrase+`"}`, http.StatusServiceUnavailable, "the account is still open")
	}
}

func TestDisconnectedExportLeavesThePassphraseOfARunningOne(t *testing.T) {
	h := createTestHost(t)
	h.options.Passphrase, h.idempotencyKey, h.tokens["alice"] = "host passphrase", "rotation", administratorToken
	h.start()
	h.requireResponse(administratorToken, pendingRotateRequest, http.StatusServiceUnavailable, `"pending":8`)
	const export = "Content-Length: 22\r\n\r\n" + `{"passphrase":"first"}`
	running, disconnected := h.openConnection(), h.openConnection()
	defer running.Close()
	h.startRequest(running, "alice", "POST /v1/backup", export)
	h.idempotencyKey = "payment"
	h.waitForResponse(administratorToken, `POST /wallets/alice/v1/send {"count":1}`, "being closed")
	h.startRequest(disconnected, "alice", "POST /v1/backup", export)
	time.Sleep(200 * time.Millisecond) // An earlier disconnect could end the request before it registers its passphrase.
	requireNoError(t, disconnected.(*net.TCPConn).CloseWrite())
	if response, err := io.ReadAll(disconnected); !strings.Contains(string(response), "the client closed its side") || !strings.Contains(string(response), `"code":"timeout"`) {
		t.Fatalf("the disconnected export got %q and error %v, expected its cancellation", response, err)
	}
	h.requireResponse(administratorToken, `POST /wallets/alice/v1/backup {"passphrase":"second"}`, http.StatusServiceUnavailable, "under another passphrase is running")
}

// buildUnspendablePayment returns a payment of the fleet of h with coinCount coins and zero tokens.
func buildUnspendablePayment(t *testing.T, h *testHost, coinCount uint32) string {
	servers, err := fleet.Load(filepath.Join(h.directory, "fleet.toml"))
	requireNoError(t, err)
	body := servers.ID[:]
	for index := range coinCount {
		body = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(body, 1000+index), 1)
		body = append(body, make([]byte, fleet.ServerCount*len(coin.SpendToken{}))...)
	}
	return string(armor.Encode("payment", body))
}

func TestDamageDuringAnExportFreesItsPassphrase(t *testing.T) {
	h := createTestHost(t)
	h.options.Passphrase, h.idempotencyKey, h.tokens["alice"] = "host passphrase", "receipt", administratorToken
	h.start()
	// The ledger row of this payment has several pages, so it is not cached.
	h.requireResponse(administratorToken, `POST /wallets/alice/v1/receive?timeout_ms=50 {"payment":"`+buildUnspendablePayment(t, h, 100)+`"}`, http.StatusServiceUnavailable, `"pending":100`)
	h.idempotencyKey = "payment"
	export := h.openConnection()
	h.startRequest(export, "alice", "POST /v1/backup", "Content-Length: 22\r\n\r\n"+`{"passphrase":"first"}`)
	h.waitForResponse(administratorToken, `POST /wallets/alice/v1/send {"count":9}`, "being closed") // alice has 8 coins.

	path := filepath.Join(h.directory, "wallet.db")
	intact := readFile(t, path)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	requireNoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(make([]byte, len(intact)), 0)
	requireNoError(t, err)
	h.requireResponse(administratorToken, "POST /wallets/alice/v1/backup", http.StatusInternalServerError, "data_damaged")
	_, err = file.WriteAt(intact, 0)
	requireNoError(t, err)
	requireNoError(t, export.(*net.TCPConn).CloseWrite())
	_, err = io.ReadAll(export)
	requireNoError(t, err)

	h.requireResponse(administratorToken, `POST /v1/wallets {"id":"alice","recover":true}`, http.StatusServiceUnavailable, "no_quorum")
	h.requireResponse(administratorToken, `POST /wallets/alice/v1/backup {"passphrase":"second"}`, http.StatusServiceUnavailable, "the account is still open")
}

func TestBackupOfAnUnknownWalletLogsNoID(t *testing.T) {
	h := createTestHost(t)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireNoError(t, err)
	defer logFile.Close()
	h.options.Logger = slog.New(slog.NewTextHandler(logFile, nil))
	h.start()
	h.requireResponse(backupToken, "POST /wallets/misplaced-token/v1/backup {}", http.StatusNotFound, "not_found")
	if log := string(readFile(t, logFile.Name())); strings.Contains(log, "misplaced-token") {
		t.Errorf("the log has the unknown wallet ID: %s", log)
	}
}
