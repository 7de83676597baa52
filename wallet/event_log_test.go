package wallet_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

// waitForEvent returns the events after cursor, up to the first for which isLast is true.
func waitForEvent(t *testing.T, log wallet.EventLog, cursor wallet.EventCursor, isLast func(wallet.LogEvent) bool,
) (events []wallet.LogEvent) {
	t.Helper()
	for len(events) == 0 || !isLast(events[len(events)-1]) {
		page := must(log.Read(t.Context(), wallet.EventQuery{After: &cursor, Limit: 1, Wait: time.Minute}))
		if len(page.Events) == 0 {
			t.Fatalf("timeout after the events %s", formatEvents(events))
		}
		events, cursor = append(events, page.Events...), page.Next
	}
	return events
}

func hasType(expected wallet.LogEventType) func(wallet.LogEvent) bool {
	return func(event wallet.LogEvent) bool { return event.Type == expected }
}

// formatEvents omits the recoveries, which other tests cause in the shared fleet.
func formatEvents(events []wallet.LogEvent) string {
	var texts []string
	for _, event := range slices.DeleteFunc(slices.Clone(events), hasType(wallet.LogServerRecovered)) {
		texts = append(texts, fmt.Sprintf("%s:%s", event.Wallet, event.Type))
	}
	return strings.Join(texts, " ")
}

// The host does not run, so no check can notice the claim.
func TestClaimInsideAHostIsLoggedWithoutACheck(t *testing.T) {
	directory := createDirectory()
	host := createFundedHost(t, directory, 3, "alice")
	must(host.CreateWallet(t.Context(), "bob"))
	start := host.EventLog().GetLastCursor()
	sent := must(must(host.Wallet("alice")).Send(t.Context(), wallet.SendRequest{Count: 2, IdempotencyKey: "order"}))
	host = reopenHost(t, host, directory)
	must(host.Wallet("alice"))
	waitUntilEvicted(t, host, 0)
	receivePayment(t, must(host.Wallet("bob")), sent.Payment)

	events := waitForEvent(t, host.EventLog(), start, hasType(wallet.LogSendClaimed))
	requireEqual(t, "events", formatEvents(events), "alice:send.created bob:receive.finished alice:send.claimed")
	claimed := events[len(events)-1].Operation
	requireEqual(t, "operation", fmt.Sprint(*claimed), fmt.Sprint(must(must(host.Wallet("alice")).Operation(sent.ID))))
	requireEqual(t, "key and change", fmt.Sprint(claimed.IdempotencyKey, claimed.BalanceChange), "order-2")
	requireEqual(t, "sent coins", host.Balance().Sent, 0)
}

func TestEventTypesOfASendFollowItsCoins(t *testing.T) {
	w := createTestWallet(t, 3)
	log := must(w.EventLog())
	start := log.GetLastCursor()
	sent := sendCoins(t, w.Wallet, 2)
	must(w.Cancel(t.Context(), wallet.CancelRequest{Coins: must(w.Operation(sent.ID)).Coins[:1]}))
	must(w.Cancel(t.Context(), wallet.CancelRequest{All: true}))
	receivePayment(t, createTestWallet(t, 0).Wallet, sendCoins(t, w.Wallet, 1).Payment)
	must(w.Check(t.Context(), wallet.CheckRequest{}))
	requireEqual(t, "events", formatEvents(waitForEvent(t, log, start, hasType(wallet.LogSendClaimed))),
		":send.created :send.updated :cancel.finished :send.cancelled :cancel.finished :send.created :send.claimed")
}

func TestRestoredHostRefusesAnEarlierCursorAndLogsItsGap(t *testing.T) {
	host := createFundedHost(t, createDirectory(), 1, "alice")
	cursor := host.EventLog().GetLastCursor()
	restored := restoreHost(t, writeHostBackup(t, host))
	for index := range 4 {
		_, err := restored.EventLog().Read(t.Context(), wallet.EventQuery{After: &cursor, Wait: time.Minute})
		requireError(t, err, wallet.ErrUnknownEventCursor)
		must(restored.CreateWallet(t.Context(), fmt.Sprint("user-", index)))
	}
	requireError(t, restored.CloseAccount("user-3", wallet.CloseAccountOptions{AllowCoins: true}), nil)
	events := must(restored.EventLog().Read(t.Context(), wallet.EventQuery{})).Events
	requireEqual(t, "events", formatEvents(events), ":gap.opened user-0:wallet.created user-1:wallet.created "+
		"user-2:wallet.created user-3:wallet.created user-3:wallet.closed")
	requireEqual(t, "gap", *events[0].Gap, restored.Gap().Gap)
}

func TestRecoveryIsLoggedWithItsHorizon(t *testing.T) {
	const server = 11
	host, single := createFundedHost(t, createDirectory(), 1, "alice"), createTestWallet(t, 1)
	startRun(t, host.Run)
	startRun(t, single.Run)
	snapshot, startTime := createDirectory()+"/snapshot", time.Now()
	requireError(t, localFleet.Snapshot(t.Context(), server, snapshot), nil)
	snapshotTime := time.Now()
	receivePayment(t, single.Wallet, sendCoins(t, must(host.Wallet("alice")), 1).Payment)
	requireError(t, errors.Join(localFleet.Kill(server), localFleet.Restore(server, snapshot)), nil)
	startServers()
	for _, log := range []wallet.EventLog{host.EventLog(), must(single.EventLog())} {
		events := waitForEvent(t, log, wallet.EventCursor{}, func(event wallet.LogEvent) bool {
			return event.Recovery != nil && event.Recovery.Server == server && event.Time.After(snapshotTime)
		})
		recovery := events[len(events)-1].Recovery
		if recovery.Horizon == 0 || recovery.HorizonTime.After(snapshotTime) ||
			recovery.HorizonTime.Before(startTime.Add(-10*time.Minute)) {
			t.Errorf("the recovery is %+v, expected a horizon shortly before %v", recovery, snapshotTime)
		}
	}
}

// startDelivery passes each attempt of log to attempts, and takes its result from results.
func startDelivery(t *testing.T, log wallet.EventLog,
) (attempts chan wallet.EventPage, results chan error, stop func()) {
	attempts, results = make(chan wallet.EventPage), make(chan error)
	ctx, cancel := context.WithCancel(t.Context())
	finished := make(chan error)
	go func() {
		finished <- log.Deliver(ctx, func(ctx context.Context, page wallet.EventPage) error {
			attempts <- page
			select {
			case err := <-results:
				return err
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}()
	return attempts, results, func() {
		cancel()
		requireError(t, <-finished, nil)
	}
}

func TestConcurrentDeliveryRepeatsItsBatchAfterARestartAndDelaysNoPayment(t *testing.T) {
	directory := createDirectory()
	host := createFundedHost(t, directory, 2, "alice")
	attempts, results, stop := startDelivery(t, host.EventLog())
	first := <-attempts
	requireError(t, host.EventLog().Deliver(t.Context(), nil), wallet.ErrInvalidRequest)
	sendCoins(t, must(host.Wallet("alice")), 1) // The consumer has not returned.
	results <- errors.New("the receiver is down")
	requireEqual(t, "end of the retry", (<-attempts).Next, first.Next)
	stop()

	host = reopenHost(t, host, directory)
	attempts, results, stop = startDelivery(t, host.EventLog())
	repeated := <-attempts
	requireEqual(t, "batch after the restart", formatEvents(repeated.Events), formatEvents(first.Events))
	results <- nil
	second := <-attempts
	requireEqual(t, "second batch", fmt.Sprint(second.After, formatEvents(second.Events)),
		fmt.Sprint(first.Next, "alice:send.created"))
	results <- nil
	stop()

	host = reopenHost(t, host, directory)
	requireEqual(t, "undelivered events", host.EventLog().CountUndeliveredEvents(), 0)
}

func TestWaitForEventsEndsWithTheHost(t *testing.T) {
	host := createTestHost(t, createDirectory())
	_, err := must(host.CreateWallet(t.Context(), "alice")).EventLog()
	requireError(t, err, wallet.ErrInvalidRequest)
	query := wallet.EventQuery{After: new(host.EventLog().GetLastCursor()), Wait: time.Millisecond}
	requireEqual(t, "next of an empty page", must(host.EventLog().Read(t.Context(), query)).Next, *query.After)
	query.Wait = time.Hour
	time.AfterFunc(10*time.Millisecond, func() { _ = host.Close() })
	_, err = host.EventLog().Read(t.Context(), query)
	requireError(t, err, wallet.ErrClosed)
}

func TestBatchOfTheLargestEventsStaysWithin1MiB(t *testing.T) {
	const eventCount = 500
	host := createTestHost(t, createDirectory())
	w := must(host.CreateWallet(t.Context(), strings.Repeat("w", 64)))
	requireError(t, w.AddEvents(eventCount, strings.Repeat("<", wallet.MaxIdempotencyKeySize-3),
		wallet.MaxOperationCoins), nil)
	attempts, results, stop := startDelivery(t, host.EventLog())
	defer stop()
	batchCount := 0
	for cursor := (wallet.EventCursor{}); cursor != host.EventLog().GetLastCursor(); batchCount++ {
		page := <-attempts
		requireEqual(t, "start of the batch", page.After, cursor)
		requireEqual(t, "whether the batch fits", len(must(json.Marshal(page))) < 1<<20, true)
		cursor = page.Events[len(page.Events)-1].ID
		results <- nil
	}
	requireEqual(t, "batch count", batchCount, 2)
}

func TestDeliveryContinuesAfterExpiredEventsAndShowsTheBreak(t *testing.T) {
	directory := createDirectory()
	requireError(t, createTestHost(t, directory).Close(), nil)
	var expired wallet.EventCursor
	var keptEvents []string
	synctest.Test(t, func(t *testing.T) {
		config := walletstore.Config{FS: vfs.OS, Directory: directory, IsHost: true}
		database := must(walletstore.Open(t.Context(), config))
		requireError(t, database.LoadCatalog(), nil)
		database.NewStore(database.DeriveIdentity("old")).Create(nil)
		requireError(t, database.Sync(), nil)
		expired = database.GetLastEventCursor()
		for day := range 31 {
			time.Sleep(24 * time.Hour)
			database.NewStore(database.DeriveIdentity(fmt.Sprint("day-", day))).Create(nil)
			requireError(t, database.Sync(), nil)
			keptEvents = append(keptEvents, fmt.Sprintf("day-%d:wallet.created", day))
		}
		requireError(t, database.Close(), nil)
	})
	host := must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	defer host.Close()
	must(host.CreateWallet(t.Context(), "new"))
	_, err := host.EventLog().Read(t.Context(), wallet.EventQuery{After: new(wallet.EventCursor)})
	requireError(t, err, wallet.ErrEventCursorExpired)
	attempts, _, stop := startDelivery(t, host.EventLog())
	defer stop()
	page := <-attempts
	requireEqual(t, "cursor before the batch", page.After, expired)
	requireEqual(t, "batch", formatEvents(page.Events), strings.Join(append(keptEvents, "new:wallet.created"), " "))
}

func TestDeliverySplitsABatchThatIsTooLargeWithinItsBounds(t *testing.T) {
	host := createFundedHost(t, createDirectory(), 1, "alice")
	alice := must(host.Wallet("alice"))
	requireError(t, alice.AddEvents(9, "before-", 1), nil)
	attempts, results, stop := startDelivery(t, host.EventLog())
	defer stop()
	refused := <-attempts
	requireError(t, alice.AddEvents(5, "after-", 1), nil)
	cursor, hasReachedEnd := refused.After, false
	for page := refused; cursor != host.EventLog().GetLastCursor(); {
		requireEqual(t, "start of the batch", page.After, cursor)
		if len(page.Events) > 3 {
			results <- fmt.Errorf("the status is 413: %w", wallet.ErrTooLarge)
			next := <-attempts
			requireEqual(t, "size after a refusal", len(next.Events), len(page.Events)/2)
			page = next
			continue
		}
		results <- nil
		cursor, hasReachedEnd = page.Next, hasReachedEnd || page.Next == refused.Next
		if cursor != host.EventLog().GetLastCursor() {
			page = <-attempts
		}
	}
	requireEqual(t, "a batch ends where the refused one did", hasReachedEnd, true)
}

func TestDeliveryFitsABatchToTheSpeedOfItsConsumer(t *testing.T) {
	host := createFundedHost(t, createDirectory(), 1, "alice")
	alice := must(host.Wallet("alice"))
	attempts, results, stop := startDelivery(t, host.EventLog())
	defer stop()
	first := <-attempts
	requireError(t, alice.AddEvents(300, "burst-", 1), nil)
	time.Sleep(time.Duration(len(first.Events)) * 40 * time.Millisecond)
	results <- nil
	if count := len((<-attempts).Events); count > 250 || count <= len(first.Events) {
		t.Errorf("the batch has %d events, expected more than %d, and at most the 250 that take 10 s", count, len(first.Events))
	}
}
