//go:build unix

package test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/testenv"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/wallet"
)

// initialCoinCount is enough for a second payment under one key, which the balance then shows.
const initialCoinCount = 4

// acknowledgedRequest is a send or receive, and its response with the status 200.
type acknowledgedRequest struct {
	request  hostRequest
	response hostResponse
}

// accountPair pays one coin back and forth.
type accountPair struct {
	accounts     [2]hostedAccount
	acknowledged [2][]acknowledgedRequest
	paymentCount atomic.Int64
}

func (p *accountPair) makePayment(h *testHost) error {
	count := p.paymentCount.Load()
	payer, payee, key := count%2, 1-count%2, fmt.Sprint("payment-", count)
	send := p.accounts[payer].buildSend(key, 1)
	sent, err := h.sendForSuccess(send)
	if err != nil {
		return err
	}
	receive := p.accounts[payee].buildReceive(key, sent.Payment)
	received, err := h.sendForSuccess(receive)
	p.acknowledged[payer] = append(p.acknowledged[payer], acknowledgedRequest{send, sent})
	p.acknowledged[payee] = append(p.acknowledged[payee], acknowledgedRequest{receive, received})
	p.paymentCount.Add(1)
	return err
}

// checkAccount requires that the history has exactly the acknowledged payments, that each repeats with its first
// result, and that the balance follows from them.
func (p *accountPair) checkAccount(h *testHost, index int) error {
	account, expectedKeys := p.accounts[index], []string{"funds"}
	for _, first := range p.acknowledged[index] {
		repeat, err := h.sendForSuccess(first.request)
		if err != nil || !repeat.IsRepeat || !bytes.Equal(repeat.ID, first.response.ID) ||
			repeat.Payment != first.response.Payment || repeat.Saved != first.response.Saved {
			return errors.Join(err, fmt.Errorf("%s under %s does not repeat", first.request.line, first.request.key))
		}
		expectedKeys = append(expectedKeys, first.request.key)
	}
	var keys []string
	for after := "0"; ; {
		page, err := h.sendForSuccess(account.buildRead("history?after=" + after))
		if err != nil {
			return err
		} else if len(page.Operations) == 0 {
			break
		}
		for _, operation := range page.Operations {
			after = string(bytes.Trim(operation.ID, `"`))
			if operation.Kind != "repair" {
				keys = append(keys, operation.Key)
			}
		}
	}
	balance, err := h.sendForSuccess(account.buildRead("balance"))
	expected := initialCoinCount + int(p.paymentCount.Load()%2)*(2*index-1)
	if err == nil && (balance.Owned != expected || !slices.Equal(keys, expectedKeys)) {
		err = fmt.Errorf("%s owns %d coins and has the keys %q, expected %d and %q",
			account.id, balance.Owned, keys, expected, expectedKeys)
	}
	return err
}

// hostLoad makes payments, creates accounts and replaces their tokens.
type hostLoad struct {
	host      *testHost
	pairs     [8]accountPair
	workers   errgroup.Group
	isStopped atomic.Bool
	// replaced and current have the first and the second token of each new account.
	replaced, current []hostedAccount
}

func startHostLoad(h *testHost, payer *testWallet) *hostLoad {
	l := &hostLoad{host: h}
	payer.saveNewCoins(2 * len(l.pairs) * initialCoinCount)
	for index := range l.pairs {
		pair := &l.pairs[index]
		for side := range pair.accounts {
			pair.accounts[side] = h.createFundedAccount(fmt.Sprint("pair-", index, "-", side), payer, initialCoinCount)
		}
		l.repeat(func() error { return pair.makePayment(h) })
	}
	l.repeat(func() error {
		first, err := h.createAccount(fmt.Sprint("new-", len(l.current)))
		second, replaceErr := h.replaceToken(first.id)
		l.replaced, l.current = append(l.replaced, first), append(l.current, second)
		return errors.Join(err, replaceErr)
	})
	h.f.t.Cleanup(func() { _ = l.stop() }) // The test has reported any error.
	return l
}

func (l *hostLoad) repeat(step func() error) {
	l.workers.Go(func() (err error) {
		for err == nil && !l.isStopped.Load() {
			err = step()
		}
		l.isStopped.Store(true)
		return err
	})
}

func (l *hostLoad) stop() error {
	l.isStopped.Store(true)
	return l.workers.Wait()
}

// waitForPayments returns once each pair has made a few more.
func (l *hostLoad) waitForPayments() {
	t := l.host.f.t
	t.Helper()
	for index := range l.pairs {
		expected := l.pairs[index].paymentCount.Load() + 2
		waitUntil(t, func() error {
			if l.isStopped.Load() {
				t.Fatalf("the load has failed: %v", l.workers.Wait())
			} else if l.pairs[index].paymentCount.Load() < expected {
				return fmt.Errorf("pair %d makes no payment", index)
			}
			return nil
		})
	}
}

// injectFault requires that fault interrupts requests, and that the payments continue afterwards.
func (l *hostLoad) injectFault(name string, fault func()) {
	t := l.host.f.t
	l.waitForPayments()
	retryCount, startTime := l.host.retryCount.Load(), time.Now()
	fault()
	t.Logf("%s: a daemon is ready after %v", name, time.Since(startTime).Round(time.Millisecond))
	l.waitForPayments()
	if l.host.retryCount.Load() == retryCount {
		t.Fatalf("%s interrupted no request", name)
	}
}

func (l *hostLoad) stopAndCheck() {
	h := l.host
	requireNoError(h.f.t, l.stop())
	var checks errgroup.Group
	for index := range 2 * len(l.pairs) {
		checks.Go(func() error { return l.pairs[index/2].checkAccount(h, index%2) })
	}
	requireNoError(h.f.t, checks.Wait())
	for index := range l.current {
		h.requireCode(l.replaced[index].buildRead("balance"), "unauthorized")
		h.requireCode(l.current[index].buildRead("balance"), "")
	}
	if gap := h.administer("GET /v1/host/gap", ""); gap.IsOpen || gap.TokensSuspended {
		h.f.t.Errorf("gap = %+v, expected none", gap)
	}
}

// resumeWithStaleRequests resumes paused, which still has requests with a token that another daemon has replaced.
func resumeWithStaleRequests(h *testHost, paused *hostDaemon, stale hostedAccount) {
	t := h.f.t
	_, err := h.replaceToken(stale.id)
	requireNoError(t, err)
	var requests errgroup.Group
	for _, request := range []hostRequest{stale.buildRead("balance"), stale.buildSend("stale", 1)} {
		requests.Go(func() error {
			// The daemon may also close the connection.
			if response, _ := h.sendOnce(t.Context(), paused, request); response.status == http.StatusOK {
				return fmt.Errorf("the resumed daemon answered %s with the status 200", request.line)
			}
			return nil
		})
	}
	time.Sleep(100 * time.Millisecond) // The requests are then likely to be the first thing that it reads.
	requireNoError(t, errors.Join(paused.command.Process.Signal(syscall.SIGCONT), requests.Wait()))
}

// waitUntilUnavailable returns once each daemon has been alive and has refused a read with a retryable error.
func waitUntilUnavailable(h *testHost) {
	t := h.f.t
	for _, d := range h.listDaemons() {
		waitUntil(t, func() error {
			ready, readyErr := h.sendOnce(t.Context(), d, hostRequest{line: "GET /readyz"})
			read, readErr := h.sendOnce(t.Context(), d, hostRequest{"GET /v1/wallets", h.administratorToken, "", ""})
			health, healthErr := h.sendOnce(t.Context(), d, hostRequest{line: "GET /healthz"})
			if ready.Code == "unavailable" && read.Code == "unavailable" && health.status == http.StatusOK {
				return nil
			}
			return errors.Join(readyErr, readErr, healthErr,
				fmt.Errorf("the statuses are %d, %d and %d, expected 503, 503 and 200",
					ready.status, read.status, health.status))
		})
	}
}

func TestHostLosesNothingInFailoversUnderLoad(t *testing.T) {
	f := acquireFleet(t)
	primary := testenv.StartPostgres(t)
	replica := primary.StartReplica(true)
	h, payer := f.createHost(), f.newWallet()
	h.moveToDatabase(primary.GetURL(replica))
	standbyDirectory := h.createStandbyDirectory()
	receiver := h.startWebhookReceiver()
	h.startDaemon(h.directory)
	h.startDaemon(standbyDirectory)
	payer.saveNewCoins(1)
	stale := h.createFundedAccount("stale", payer, 1)
	load := startHostLoad(h, payer)

	load.injectFault("the kill of the active daemon", func() {
		killed := h.waitForActiveDaemon(h.listDaemons()...)
		h.killDaemon(killed)
		requireNoError(t, os.RemoveAll(killed.directory)) // Its machine is lost.
		h.directory = h.waitForActiveDaemon(h.listDaemons()...).directory
	})
	h.startDaemon(h.createStandbyDirectory())
	var paused *hostDaemon
	load.injectFault("the pause of the active daemon", func() {
		paused = h.waitForActiveDaemon(h.listDaemons()...)
		requireNoError(t, paused.command.Process.Signal(syscall.SIGSTOP))
		h.waitForActiveDaemon(slices.DeleteFunc(h.listDaemons(), func(d *hostDaemon) bool { return d == paused })...)
	})
	resumeWithStaleRequests(h, paused, stale)
	load.injectFault("the outage of the replica", func() {
		replica.Crash()
		waitUntilUnavailable(h)
		replica.Start()
		h.waitForActiveDaemon(h.listDaemons()...)
	})
	load.injectFault("the failover of the database", func() {
		primary.Crash()
		waitUntilUnavailable(h)
		replica.Promote()
		h.waitForActiveDaemon(h.listDaemons()...)
	})
	load.stopAndCheck()
	receiver.waitForWholeLog(h)
	stale.token = h.administratorToken
	h.requireCode(stale.buildRead("lookup?idempotency_key=stale"), "not_found")
}

func TestLostCommitsBeginAGapAndSuspendTheTokens(t *testing.T) {
	f := acquireFleet(t)
	primary := testenv.StartPostgres(t)
	h, payer := f.createHost(), f.newWallet()
	h.moveToDatabase(primary.GetURL())
	first := h.startDaemon(h.directory)
	payer.saveNewCoins(4)
	revoked := h.createFundedAccount("alice", payer, 3)
	replica := primary.StartReplica(false)
	replica.Crash()

	forgotten, err := wallet.ParsePayment([]byte(h.requireCode(revoked.buildSend("forgotten", 1), "").Payment))
	requireNoError(t, err)
	payer.receivePayment(forgotten, wallet.OutcomeSaved)
	lost := h.createFundedAccount("bob", payer, 1)
	_, err = h.replaceToken(revoked.id)
	requireNoError(t, err)
	_, lostCursor := h.readEventLog()
	h.stopDaemon(first)
	primary.Crash()
	replica.Start()
	replica.Promote()
	h.setDatabase(replica.GetURL())
	second := h.startDaemon(h.directory)
	h.requireCode(revoked.buildRead("balance"), "tokens_suspended")

	// The suspension and the gap are in the database.
	h.startDaemon(h.createStandbyDirectory())
	h.stopDaemon(second)
	h.requireCode(revoked.buildSend("other", 1), "tokens_suspended")
	gap := h.administer("GET /v1/host/gap", "")
	if !gap.IsOpen || !gap.TokensSuspended {
		t.Fatalf("gap = %+v, expected an open one with suspended tokens", gap)
	}
	alice, err := h.replaceToken(revoked.id)
	requireNoError(t, err)
	lost, err = h.createAccount(lost.id)
	requireNoError(t, err)
	const resume = "POST /v1/host/gap/resume-tokens"
	h.requireCode(hostRequest{resume, h.administratorToken, "", `{"restore_id":"0000000000000001"}`}, "other_gap")
	h.administer(resume, `{"restore_id":"`+gap.RestoreID+`","has_all_wallets":true}`)
	h.requireCode(revoked.buildRead("balance"), "unauthorized")
	h.administer("POST /v1/host/rotate", `{"restored":true}`)
	h.requireCode(alice.buildSend("forgotten", 1), "outcome_unknown")
	readAfterLostEvent := hostRequest{line: "GET /v1/event-log?after=" + lostCursor.String(), token: h.administratorToken}
	h.requireCode(readAfterLostEvent, "unknown_cursor")
	events, _ := h.readEventLog()
	if !slices.ContainsFunc(events, func(event wallet.LogEvent) bool { return event.Type == wallet.LogGapOpened }) {
		t.Errorf("none of the %d events has the type %s", len(events), wallet.LogGapOpened)
	}
	for account, expected := range map[hostedAccount]int{alice: 2, lost: 1} {
		if owned := h.requireCode(account.buildRead("balance"), "").Owned; owned != expected {
			t.Errorf("%s owns %d coins, expected %d", account.id, owned, expected)
		}
	}
}

// A stopped daemon cannot tell whether another has served since the dump, even with synchronous replication.
func TestRestoredDumpBeginsAGapUnlessTheMoveIsConfirmed(t *testing.T) {
	f := acquireFleet(t)
	server := testenv.StartPostgres(t)
	server.StartReplica(true)
	h := f.createHost()
	h.moveToDatabase(server.GetURL())
	dump := func() { server.RunProgram("pg_dump", "--format", "custom", "--file", "dump", "lodestone") }
	restore := func() { server.RunProgram("pg_restore", "--clean", "--dbname", "lodestone", "dump") }
	daemon := h.startDaemon(h.directory)
	alice, err := h.createAccount("alice")
	requireNoError(t, err)
	h.stopDaemon(daemon)
	dump()
	restore()
	f.runCommand(cli.ExitOK, append([]string{"wallet", "confirm-move", "--yes", "--dir", h.directory},
		h.databaseFlags...)...)
	daemon = h.startDaemon(h.directory)
	h.requireCode(alice.buildRead("balance"), "")

	h.stopDaemon(daemon)
	dump()
	daemon = h.startDaemon(h.createStandbyDirectory())
	_, err = h.replaceToken(alice.id)
	requireNoError(t, err)
	h.stopDaemon(daemon)
	restore()
	h.startDaemon(h.directory)
	h.requireCode(alice.buildRead("balance"), "tokens_suspended")
}

func TestStandbyLearnsSuccessionsFromTheDatabase(t *testing.T) {
	f := acquireDisposableFleet(t)
	f.killServers()
	h := f.createHost()
	h.moveToDatabase(testenv.StartPostgres(t).GetURL())
	standbyDirectory := h.createStandbyDirectory()
	f.signSuccession(3, fleet.GenerateIdentity())
	requireNoError(t, vfs.WriteFile(vfs.OS, filepath.Join(h.directory, "fleet.toml"), f.Description.Encode()))
	h.stopDaemon(h.waitForActiveDaemon(h.startDaemon(h.directory)))
	h.waitForActiveDaemon(h.startDaemon(standbyDirectory))
	adopted, err := fleet.Load(filepath.Join(standbyDirectory, "fleet.toml"))
	if err != nil || adopted.GetSequence() != f.Description.GetSequence() {
		t.Fatalf("the standby's fleet file lacks the succession, with error %v", err)
	}
}

func TestMoveToDatabaseIsSafeToKill(t *testing.T) {
	f := acquireFleet(t)
	h, payer := f.createHost(), f.newWallet()
	server := testenv.StartPostgres(t)
	onFile := h.startDaemon(h.directory)
	payer.saveNewCoins(3)
	alice := h.createFundedAccount("alice-in-clear", payer, 3)
	first := h.requireCode(alice.buildSend("first", 1), "")
	closed, err := h.createAccount("closed")
	requireNoError(t, err)
	h.administer("POST /v1/wallets/closed/close", "")
	h.setDatabase(server.GetURL())
	f.runCommand(cli.ExitLocked, h.buildMoveArguments()...)
	h.killDaemon(onFile)
	serveDatabase := []string{"wallet", "serve", "--listen", "127.0.0.1:0", "--dir", h.directory}
	serveDatabase = append(serveDatabase, h.databaseFlags...)

	// The command is killed while a commit awaits a replica that does not exist. That commit then succeeds.
	server.RequireReplica("missing")
	move := f.startCommand(h.buildMoveArguments()...)
	server.WaitForRow("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	if !move.killProcess() {
		t.Fatalf("the move ended by itself:\n%s", &move.output)
	}
	server.Execute("ALTER SYSTEM RESET synchronous_standby_names")
	server.Execute("SELECT pg_reload_conf()")
	server.WaitForRow("SELECT WHERE NOT EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'lodestone')")
	f.runCommand(cli.ExitUsage, serveDatabase...)
	flags := h.databaseFlags
	h.databaseFlags = nil
	onFile = h.startDaemon(h.directory)
	second := h.requireCode(alice.buildSend("second", 1), "")
	h.killDaemon(onFile)
	h.databaseFlags = flags

	// The activation fails after the file was disabled.
	server.Execute(`
		CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE EXCEPTION ''injected''; END';
		CREATE TRIGGER fail BEFORE UPDATE ON lodestone_host EXECUTE FUNCTION fail()`)
	f.runCommand(cli.ExitFailure, h.buildMoveArguments()...)
	f.runCommand(cli.ExitUsage, "wallet", "balance", "--dir", h.directory)
	f.runCommand(cli.ExitUsage, serveDatabase...)
	server.Execute("DROP TRIGGER fail ON lodestone_host")
	f.runCommand(cli.ExitOK, h.buildMoveArguments()...)
	f.runCommand(cli.ExitOK, h.buildMoveArguments()...)
	f.runCommand(cli.ExitUsage, "wallet", "balance", "--dir", h.directory)
	requireNoError(t, os.Remove(filepath.Join(h.directory, "wallet.db")))
	f.runCommand(cli.ExitUsage, h.buildMoveArguments()...) // It reports no damage.
	f.runCommand(cli.ExitUsage, "wallet", "serve", "--listen", "127.0.0.1:0", "--dir", h.createStandbyDirectory())

	passphrasePath := filepath.Join(t.TempDir(), "passphrase")
	requireNoError(t, os.WriteFile(passphrasePath, []byte("new passphrase"), 0o600))
	f.runCommand(cli.ExitOK, "wallet", "passphrase", "--dir", h.directory, "--new-passphrase-file", passphrasePath)
	f.runCommand(cli.ExitPassphrase, serveDatabase...)
	h.databaseFlags = append(flags, "--passphrase-file", passphrasePath)
	h.startDaemon(h.createStandbyDirectory())
	for key, expected := range map[string]hostResponse{"first": first, "second": second} {
		repeat := h.requireCode(alice.buildSend(key, 1), "")
		if !repeat.IsRepeat || repeat.Payment != expected.Payment {
			t.Errorf("the send under %q does not repeat", key)
		}
	}
	h.requireCode(alice.buildSend("third", 1), "")
	h.requireCode(closed.buildRead("balance"), "account_closed")
	const selectClearRows = `
		SELECT count(*)
		FROM (SELECT * FROM lodestone_rows UNION ALL SELECT unnest(keys), unnest(new_values) FROM lodestone_log) stored
		WHERE position('in-clear' IN key || value) > 0`
	if server.QueryInteger(selectClearRows) > 0 {
		t.Error("a row shows the ID of a wallet")
	}
}
