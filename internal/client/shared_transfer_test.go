package client

import (
	"maps"
	"testing"
	"time"

	"example.com/lodestone/internal/client/transfer"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// receiveInto starts a payment of coin id, and stores its outcome in outcomes when the operation ends.
func (f *fakeFleet) receiveInto(outcomes map[coin.ID]Outcome, id coin.ID, timeout time.Duration) {
	f.client.Receive(buildOffers(id, 1), 0, timeout, func(results []TransferResult, err error) {
		if err != nil || len(results) != 1 {
			f.t.Fatalf("Receive of coin %d returned %v, %v, expected one result", id, results, err)
		}
		outcomes[id] = results[0].Outcome
	})
}

func TestPaymentsInOneTransferHaveIndependentOutcomes(t *testing.T) {
	const undecidedCoin, takenCoin, invalidCoin, validCoin = 1, 2, 3, 4
	reports := map[coin.ID]quorum.Report{
		undecidedCoin: {Fenced: true},
		takenCoin:     {Record: quorum.Record{Generation: 2}},
		invalidCoin:   {},
	}
	f := startFakeFleet(t, 1)
	maxCoinCount := 0
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		maxCoinCount = max(maxCoinCount, len(reply.Reports))
		for index := range reply.Reports {
			if report, ok := reports[request.Coins[index].Coin]; ok {
				reply.Reports[index] = report
			}
		}
		return true
	}
	f.receiveBurst(fakeWindow)
	outcomes := map[coin.ID]Outcome{}
	for _, id := range []coin.ID{validCoin, undecidedCoin, invalidCoin, takenCoin} {
		f.receiveInto(outcomes, id, 0)
	}
	f.runFor(2 * fakeRoundTrip)
	expected := map[coin.ID]Outcome{takenCoin: OutcomeTaken, invalidCoin: OutcomeInvalid, validCoin: OutcomeSaved}
	if maxCoinCount != 4 || !maps.Equal(outcomes, expected) {
		t.Fatalf("a transfer of %d coins had outcomes %v, expected 4 coins and %v", maxCoinCount, outcomes, expected)
	}
	delete(reports, undecidedCoin)
	f.runFor(2 * transfer.MaxRetryInterval)
	f.requireOwnedCount(1 + fakeWindow + 2)
}

func TestTimeoutOfOneQueuedPaymentDoesNotAbandonItsTransfer(t *testing.T) {
	const timedOutCoin, awaitedCoin = 1, 2
	f := startFakeFleet(t, 1)
	f.client.Stop()
	f.receiveBurst(fakeWindow)
	outcomes := map[coin.ID]Outcome{}
	f.receiveInto(outcomes, timedOutCoin, fakeRoundTrip/2)
	f.receiveInto(outcomes, awaitedCoin, 0)
	f.runFor(2 * fakeRoundTrip)
	if expected := map[coin.ID]Outcome{timedOutCoin: OutcomePending, awaitedCoin: OutcomeSaved}; !maps.Equal(outcomes, expected) {
		t.Fatalf("the outcomes are %v, expected %v", outcomes, expected)
	}
}

func TestAbandonedQueuedPaymentCanBeRetried(t *testing.T) {
	const id = 1
	f := startFakeFleet(t, 1)
	f.client.Stop()
	f.receiveBurst(fakeWindow)
	outcomes := map[coin.ID]Outcome{}
	f.receiveInto(outcomes, id, fakeRoundTrip/2)
	isIdle := false
	f.runFor(0)
	f.client.WaitIdle(0, func() { isIdle = true })
	f.runFor(2 * fakeRoundTrip)
	if !isIdle || f.client.transfers.CountActive() != 0 {
		t.Fatalf("isIdle is %v with %d active transfers, expected true and 0", isIdle, f.client.transfers.CountActive())
	}
	f.requireOwnedCount(1 + fakeWindow)
	f.receiveInto(outcomes, id, 0)
	f.runFor(fakeRoundTrip)
	if outcomes[id] != OutcomeSaved {
		t.Fatalf("the retry had outcome %v, expected %v", outcomes[id], OutcomeSaved)
	}
}
