package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/transfer"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// receiveLargePayment starts one payment of coinCount coins, from firstReceivedCoin on.
func (f *fakeFleet) receiveLargePayment(coinCount int) { f.receiveCoins(firstReceivedCoin, coinCount) }

// A server that has not yet answered the first transfer of a new wallet has no key coin either.
func TestLargePaymentGuessesNoTokenPaths(t *testing.T) {
	f := startFakeFleet(t, 1)
	f.client.engine.Ledger.Apply(&Entry{Kind: ledger.EntryUnconfirmed, Version: coin.Version{Generation: 1}, UnconfirmedServers: quorum.Set(0).With(fakeTarget)})
	if f.client.rpc.FindKeyedServers().Has(fakeTarget) {
		t.Fatalf("server %d still has a key coin", fakeTarget)
	}
	f.editReply = func(server coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
		if request.Op == wire.OpVote && request.Ballots[0].TokenPath != nil {
			t.Errorf("the ballots for server %d have token paths", server)
		}
		return true
	}
	f.receiveLargePayment(100)
	f.runFor(fakeRoundTrip)
	f.requireOwnedCount(101)
}

func TestSlowLinkStartsATransferAfterAQuorumHasAnsweredThePrevious(t *testing.T) {
	const transferCount = 4
	for name, test := range map[string]struct {
		isLinkSlow     bool
		answeringCount coin.ServerIndex
		expectedCount  int
	}{
		"slow link, 13 replies": {true, 13, 1},
		"slow link, 14 replies": {true, 14, 2},
		"slow link, 24 replies": {true, 24, 2},
		"fast link, 24 replies": {false, 24, transferCount},
	} {
		f := startFakeFleet(t, 1)
		if test.isLinkSlow {
			f.client.engine.Config.GetSlowStreams = f.client.engine.Size.All
		}
		firstCoins := map[coin.ID]bool{}
		f.editReply = func(server coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
			if request.Op == wire.OpVote {
				firstCoins[request.Coins[0].Coin] = true
			}
			return server < test.answeringCount
		}
		f.receiveLargePayment(transferCount * transfer.MaxCoins)
		if f.runFor(2*fakeRoundTrip + time.Millisecond); len(firstCoins) != test.expectedCount {
			t.Errorf("%s: %d transfers have started, expected %d", name, len(firstCoins), test.expectedCount)
		}
	}
}

func TestTimeoutOutlastsAStallOfASlowLink(t *testing.T) {
	const timeout = 11 * time.Second
	for name, test := range map[string]struct {
		slowDuration, stallDuration time.Duration
		expected                    Outcome
	}{
		"stall at the timeout":     {9 * time.Second, 8 * time.Second, OutcomeSaved},
		"stall in an extension":    {19 * time.Second, 8 * time.Second, OutcomeSaved},
		"outage after a slow link": {9 * time.Second, 30 * time.Second, OutcomePending},
		"outage of a fast link":    {0, timeout + time.Second, OutcomePending},
	} {
		f := startFakeFleet(t, 1)
		stallsAt := f.now + test.slowDuration
		f.client.engine.Config.GetSlowStreams = func() quorum.Set {
			if f.now >= stallsAt {
				return 0
			}
			return f.client.engine.Size.All()
		}
		f.editReply = func(coin.ServerIndex, *wire.Request, *wire.Reply) bool { return f.now >= stallsAt+test.stallDuration }
		var results []TransferResult
		f.client.Receive(buildOffers(firstReceivedCoin, 1), 0, timeout, func(reported []TransferResult, _ error) { results = reported })
		if f.runFor(time.Minute); len(results) != 1 || results[0].Outcome != test.expected {
			t.Errorf("%s: the results are %v, expected %v", name, results, test.expected)
		}
	}
}

func TestSlowLinkDoesNotExtendWaitIdle(t *testing.T) {
	const timeout = time.Second
	f, isDone := startFakeFleet(t, 1), false
	f.client.engine.Config.GetSlowStreams, f.editReply = f.client.engine.Size.All, dropAllReplies
	f.receiveCoin(firstReceivedCoin)
	f.runFor(fakeRoundTrip)
	f.client.WaitIdle(timeout, func() { isDone = true })
	if f.runFor(timeout / 2); isDone {
		t.Fatal("WaitIdle has returned before its timeout, expected a running transfer")
	}
	if f.runFor(timeout); !isDone {
		t.Errorf("WaitIdle still waits after its timeout of %v", timeout)
	}
}
