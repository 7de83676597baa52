package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/client/capacity"
	"example.com/lodestone/internal/client/transfer"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// splitVotes silences fakeTarget, and gives a rival half of the other votes on each coin for which isSplit is true.
func (f *fakeFleet) splitVotes(isSplit func(coin.ID) bool) {
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		for index := range request.Ballots {
			offer := buildOffers(request.Coins[index].Coin, 1)[0]
			reply.Reports[index].Record.Tag = coin.BuildTag(coin.ComputeRoot(offer.Version, offer.Tokens), coin.Memo{})
			if server > 12 && isSplit(request.Coins[index].Coin) {
				reply.Reports[index].Vote = coin.Tag{1}
			}
		}
		reply.Notice.Serving = reply.Notice.Serving.Without(fakeTarget)
		return server != fakeTarget && request.Op != wire.OpCollect
	}
}

// startUndecidedPayments receives count payments of size coins whose votes are split, until each has had its first passes.
func startUndecidedPayments(t *testing.T, count, size int, isSplit func(coin.ID) bool) (*fakeFleet, *capacity.Limiter) {
	t.Helper()
	f, limiter := startFakeFleet(t, 1), new(capacity.Limiter)
	f.client.engine.Config.Limiter = limiter
	f.splitVotes(isSplit)
	for index := range count {
		f.receiveCoins(firstReceivedCoin+coin.ID(index*size), size)
		f.runFor(2 * fakeRoundTrip) // Payments that wait together would share a transfer.
	}
	f.runFor(3 * time.Second)
	return f, limiter
}

func (f *fakeFleet) requireEmptyWindows(limiter *capacity.Limiter) {
	f.t.Helper()
	for kind := range capacity.WindowKindCount {
		if !limiter.AcquireCoins(kind, kind.GetCapacity(), nil) {
			f.t.Errorf("a part of coin window %d is still taken", kind)
		}
	}
}

func TestUndecidedTransfersKeepTheStateOfBoundedCoins(t *testing.T) {
	for _, size := range []int{32, transfer.MaxCoins} {
		const coinCount = capacity.UndecidedCoinWindow + 2*transfer.MaxCoins
		const otherCoin = firstReceivedCoin + coinCount
		f, limiter := startUndecidedPayments(t, coinCount/size, size, func(id coin.ID) bool { return id < otherCoin })
		f.requireOwnedCount(1)
		if count := f.client.transfers.CountItems(); count == 0 || count > capacity.UndecidedCoinWindow {
			t.Fatalf("payments of %d coins keep the state of %d, expected 1 to %d", size, count, capacity.UndecidedCoinWindow)
		}
		f.receiveCoins(otherCoin, size)
		f.runFor(fakeRoundTrip)
		f.requireOwnedCount(1 + size)

		f.editReply = nil
		f.runFor(3 * time.Second)
		f.requireOwnedCount(1 + size + coinCount)
		f.requireEmptyWindows(limiter)
	}
}

func TestUndecidableTransfersYieldTheirWindow(t *testing.T) {
	const undecidableCount, lastCoin = capacity.UndecidedCoinWindow, firstReceivedCoin + capacity.UndecidedCoinWindow + transfer.MaxCoins
	splitEnd := coin.ID(lastCoin)
	f, limiter := startUndecidedPayments(t, 1+undecidableCount/transfer.MaxCoins, transfer.MaxCoins, func(id coin.ID) bool { return id < splitEnd })
	f.requireOwnedCount(1)
	splitEnd -= transfer.MaxCoins
	f.runFor(10 * time.Second)
	f.requireOwnedCount(1 + transfer.MaxCoins)
	f.client.Close()
	f.runFor(time.Second)
	f.requireEmptyWindows(limiter)
}

func TestRebuiltTransferReportsEachOutcomeOnce(t *testing.T) {
	const coinCount, takenCoin, splitCoin = 40, firstReceivedCoin, firstReceivedCoin + 1
	f, limiter := startUndecidedPayments(t, 0, 0, func(id coin.ID) bool { return id == splitCoin })
	for _, kind := range []capacity.WindowKind{capacity.WindowLargeUndecided, capacity.WindowSmallUndecided} {
		limiter.AcquireCoins(kind, kind.GetCapacity(), nil)
	}
	splitVotes := f.editReply
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		if request.Op == wire.OpVote && request.Coins[0].Coin == takenCoin {
			reply.Reports[0] = quorum.Report{Record: quorum.Record{Generation: 2}}
		}
		return splitVotes(server, request, reply)
	}
	var offers []Offer
	for index := range coin.ID(coinCount) {
		offers = append(offers, buildOffers(firstReceivedCoin+index, 1)...)
	}
	counts := map[Outcome]int{}
	f.client.Receive(offers, 0, 0, func(results []TransferResult, _ error) {
		for _, result := range results {
			counts[result.Outcome]++
		}
	})
	if f.runFor(5 * time.Second); f.client.transfers.CountItems() != 0 || len(counts) != 0 {
		t.Fatalf("the transfer has %d items and the outcomes %v, expected none", f.client.transfers.CountItems(), counts)
	}
	f.editReply = nil
	limiter.ReleaseCoins(capacity.WindowSmallUndecided, capacity.UndecidedCoinWindow)
	if f.runFor(2 * fakeRoundTrip); counts[OutcomeSaved] != coinCount-1 || counts[OutcomeTaken] != 1 {
		t.Errorf("the outcomes are %v, expected %d saved and 1 taken", counts, coinCount-1)
	}
	if err := limiter.Reserve(int(capacity.TransferLimit), capacity.TransferLimit); err != nil {
		t.Errorf("the backlog is not empty: %v", err)
	}
}

func TestUndecidedTransfersFillNoOtherWalletsBacklog(t *testing.T) {
	const size = 32
	cost := capacity.ComputeCost(size)
	for name, end := range map[string]func(*fakeFleet){"outcome": func(f *fakeFleet) { f.editReply = nil }, "close": func(f *fakeFleet) { f.client.Close() }} {
		f, limiter := startUndecidedPayments(t, 1, size, func(coin.ID) bool { return true })
		f.requireOwnedCount(1)
		if err := limiter.Reserve(int(capacity.TransferLimit)-1, capacity.TransferLimit); err != nil {
			t.Fatalf("%s: other work fails with %v beside an undecided transfer, expected nil", name, err)
		}
		for _, item := range []struct {
			isHosted      bool
			expectedCount int
		}{{false, size}, {true, size + 1}} {
			f.client.engine.Config.SharesDatagrams = item.isHosted
			f.receiveCoin(firstReceivedCoin + size)
			if count := f.client.GetBalance().Incoming; count != item.expectedCount {
				t.Errorf("%s: hosted %t: %d coins are pending, expected %d", name, item.isHosted, count, item.expectedCount)
			}
		}
		f.client.engine.Config.SharesDatagrams = false
		limiter.Complete(int(capacity.TransferLimit) - 1)
		end(f)
		f.runFor(10 * time.Second)
		if limiter.Reserve(int(capacity.TransferLimit), capacity.TransferLimit) != nil || limiter.Reserve(1, capacity.TransferLimit) == nil {
			t.Errorf("%s: the transfer of cost %d has changed the capacity of the backlog", name, cost)
		}
	}
}

func TestTransfersBeyondTheUndecidedWindowBackOff(t *testing.T) {
	const transferCount, duration = 1 + capacity.UndecidedCoinWindow/transfer.MaxCoins, 8 * time.Second
	f, _ := startUndecidedPayments(t, transferCount, transfer.MaxCoins, func(coin.ID) bool { return true })
	f.runFor(duration)
	splitVotes, requestCount := f.editReply, 0
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		if server == 0 && request.Op == wire.OpVote {
			requestCount++
		}
		return splitVotes(server, request, reply)
	}
	f.runFor(duration)
	if maxCount := int(transferCount * duration / transfer.MaxRetryInterval); requestCount == 0 || requestCount > maxCount {
		t.Errorf("one server got %d requests in %v, expected 1 to %d", requestCount, duration, maxCount)
	}
}
