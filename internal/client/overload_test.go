package client

import (
	"errors"
	"testing"
	"time"

	"example.com/lodestone/internal/client/capacity"
	"example.com/lodestone/internal/client/transfer"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func dropAllReplies(coin.ServerIndex, *wire.Request, *wire.Reply) bool { return false }

func TestTransferStaysInTheBacklogAfterItsTimeout(t *testing.T) {
	f, limiter := startFakeFleet(t, 1), new(capacity.Limiter)
	f.client.engine.Config.Limiter, f.editReply = limiter, dropAllReplies
	if err := limiter.Reserve(int(capacity.TransferLimit)-1, capacity.TransferLimit); err != nil {
		t.Fatal(err)
	}
	requireReceiveError := func(id coin.ID, expected error) {
		t.Helper()
		err := errors.New("no result")
		f.client.Receive(buildOffers(id, 1), 0, time.Second, func(_ []TransferResult, result error) { err = result })
		if f.runFor(2 * time.Second); !errors.Is(err, expected) {
			t.Fatalf("the error for coin %d is %v, expected %v", id, err, expected)
		}
	}
	requireReceiveError(1, nil)
	requireReceiveError(2, ErrBusy)
	requireReceiveError(1, nil)
	f.editReply = nil
	f.runFor(2 * time.Second)
	f.requireOwnedCount(2)
	f.editReply = dropAllReplies
	requireReceiveError(2, nil)
	f.client.Close()
	if err := limiter.Reserve(1, capacity.TransferLimit); err != nil || !limiter.AcquireSlot(1, nil) {
		t.Errorf("the closed wallet holds a slot or, by error %v, a part of the backlog", err)
	}
}

func TestTransferWaitsForTheSharedWindow(t *testing.T) {
	const window = transfer.SharedWindowFactor * fakeWindow
	f, limiter := startFakeFleet(t, 1), new(capacity.Limiter)
	f.client.engine.Config.Limiter = limiter
	for range window {
		limiter.AcquireSlot(window, nil)
	}
	f.receiveBurst(2)
	f.runFor(time.Second)
	f.requireRequestCount(wire.OpVote, 0)
	limiter.ReleaseSlot()
	f.runFor(fakeRoundTrip)
	f.requireOwnedCount(3)
}

func TestWindowBoundsTheRetransmissionsOfStalledPayments(t *testing.T) {
	const duration = time.Minute
	f := startFakeFleet(t, 1)
	f.editReply = dropAllReplies
	for id := range coin.ID(duration / fakeRoundTrip) {
		f.receiveCoin(firstReceivedCoin + id)
		f.runFor(fakeRoundTrip)
	}
	if count, maxCount := f.requestCounts[wire.OpVote][fakeTarget], fakeWindow*int(duration/transfer.MaxRetryInterval); count > maxCount {
		t.Errorf("one server got %d requests, expected at most %d", count, maxCount)
	}
	f.editReply = nil
	f.runFor(2 * time.Second)
	f.requireOwnedCount(1 + int(duration/fakeRoundTrip))
}

func TestRefusedPaymentAsksOneServerUntilItIsAdmitted(t *testing.T) {
	for _, isGateSilent := range []bool{false, true} {
		f := startFakeFleet(t, 1)
		admitsAt := f.now + 10*time.Second
		f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if reply.Load.NeedsAdmission = true; request.Op == wire.OpVote && !request.IsAdmitted {
				*reply = wire.Reply{Op: reply.Op, Status: wire.StatusBusy}
			} else if request.Op == wire.OpAdmit && f.now < admitsAt {
				reply.AdmissionDelay = 2 * time.Second
				return !isGateSilent
			}
			return true
		}
		f.receiveCoin(firstReceivedCoin)
		f.runFor(9 * time.Second)
		f.requireRequestCount(wire.OpVote, coin.MaxServers)
		f.runFor(wire.MaxAdmissionDelay)
		f.requireOwnedCount(2)
		f.requireRequestCount(wire.OpVote, 2*coin.MaxServers)
	}
}

func TestBallotsShareDatagramsWhileServersPreferARelay(t *testing.T) {
	f := startFakeFleet(t, 1)
	for index, expected := range []int{coin.MaxServers, 4, coin.MaxServers} {
		f.editReply = func(_ coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
			reply.Load.PrefersRelay = index == 0
			return true
		}
		f.packetCount = 0
		f.receiveCoin(firstReceivedCoin + coin.ID(index))
		f.runFor(fakeRoundTrip)
		f.requireOwnedCount(2 + index)
		if f.packetCount != expected {
			t.Errorf("payment %d took %d packets, expected %d", index, f.packetCount, expected)
		}
	}
}

func TestSavedCoinReachesAServerThatRefusedItsBallot(t *testing.T) {
	f := startFakeFleet(t, 1)
	f.editReply = func(server coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
		return server != fakeTarget || request.Op != wire.OpVote || request.IsAdmitted
	}
	f.receiveCoin(firstReceivedCoin)
	for _, expected := range []int{1, 0} {
		if f.runFor(500 * time.Millisecond); f.client.GetBalance().Suspect != expected {
			t.Fatalf("at %v the balance is %+v, expected %d suspect coins", f.now, f.client.GetBalance(), expected)
		}
	}
}

func TestHostedWalletChecksClaimsWithoutARelay(t *testing.T) {
	for _, sharesDatagrams := range []bool{false, true} {
		f := startFakeFleet(t, 2)
		f.client.engine.Config.SharesDatagrams, f.packetCount = sharesDatagrams, 0
		f.client.Send(nil, 1, 0, func([]Offer, error) {})
		f.runFor(10 * time.Second)
		// A probe of the load precedes the check.
		f.requireRequestCount(wire.OpCheck, 1+14)
		if (f.packetCount == 1+14) != sharesDatagrams {
			t.Errorf("with SharesDatagrams = %t, 15 requests took %d packets", sharesDatagrams, f.packetCount)
		}
	}
}

// receiveCoins starts one payment of count coins from firstID.
func (f *fakeFleet) receiveCoins(firstID coin.ID, count int) {
	var offers []Offer
	for id := range coin.ID(count) {
		offers = append(offers, buildOffers(firstID+id, 1)...)
	}
	f.client.Receive(offers, 0, 0, func([]TransferResult, error) {})
}

func TestOutageStartsBoundedCoinsOfLargePayments(t *testing.T) {
	const paymentCount, paymentSize = 24, transfer.MaxCoins + 4
	// Busy servers end each pass, so that the transfers leave the wallet's window and return to it.
	for _, isBusy := range []bool{false, true} {
		f, limiter := startFakeFleet(t, 1), new(capacity.Limiter)
		f.client.engine.Config.Limiter = limiter
		isStarted := map[coin.ID]bool{}
		f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			for _, version := range request.Coins {
				isStarted[version.Coin] = true
			}
			*reply = wire.Reply{Op: reply.Op, Status: wire.StatusBusy}
			return isBusy
		}
		for index := range coin.ID(paymentCount) {
			f.receiveCoins(firstReceivedCoin+index*paymentSize, paymentSize)
		}
		if f.runFor(3 * time.Second); len(isStarted) == 0 || len(isStarted) > capacity.CoinWindow {
			t.Fatalf("the servers got ballots for %d coins, expected 1 to %d", len(isStarted), capacity.CoinWindow)
		}
		f.editReply = nil
		f.runFor(20 * time.Second)
		f.requireOwnedCount(1 + paymentCount*paymentSize)
		if !limiter.AcquireCoins(capacity.WindowLargeNew, capacity.CoinWindow, nil) {
			t.Error("a finished transfer holds a part of the coin window")
		}
	}
}

func TestFullCoinWindowDelaysNoSmallPaymentAndOutlivesNoWallet(t *testing.T) {
	f, limiter := startFakeFleet(t, 1), new(capacity.Limiter)
	f.client.engine.Config.Limiter = limiter
	const otherCount = capacity.CoinWindow - transfer.MaxCoins
	limiter.AcquireCoins(capacity.WindowLargeNew, otherCount, nil)
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool { return len(request.Coins) <= 1 }
	for index := range coin.ID(fakeWindow + transfer.MaxWindow) {
		f.receiveCoins(firstReceivedCoin+(index+1)*transfer.MaxCoins, transfer.MaxCoins)
	}
	f.receiveCoin(firstReceivedCoin)
	f.runFor(time.Second)
	f.requireOwnedCount(2)
	f.client.Close()
	f.runFor(time.Second)
	if limiter.ReleaseCoins(capacity.WindowLargeNew, otherCount); !limiter.AcquireCoins(capacity.WindowLargeNew, capacity.CoinWindow, nil) {
		t.Error("the closed wallet holds a part of the coin window")
	}
}

func TestHostedWalletsLeaveRoomInTheBacklog(t *testing.T) {
	limiter, cost := new(capacity.Limiter), capacity.ComputeCost(transfer.MaxCoins)
	for _, expectedCount := range []int{64, 32, 16} {
		f := startFakeFleet(t, 1)
		f.client.engine.Config.Limiter, f.client.engine.Config.SharesDatagrams, f.editReply = limiter, true, dropAllReplies
		for index := range coin.ID(int(capacity.TransferLimit) / cost) {
			f.receiveCoins(firstReceivedCoin+index*transfer.MaxCoins, transfer.MaxCoins)
		}
		if count := f.client.GetBalance().Incoming / transfer.MaxCoins; count != expectedCount {
			t.Errorf("the wallet has stored %d payments, expected %d", count, expectedCount)
		}
		if err := limiter.Reserve(cost, capacity.SendLimit); err != nil {
			t.Fatalf("a send of another wallet fails with %v, expected nil", err)
		}
		limiter.Complete(cost)
	}
}

func TestPendingCoinsOfLargePaymentsFitTheMemoryLimit(t *testing.T) {
	const paymentSize = 300
	f, limiter := startFakeFleet(t, 1), &capacity.Limiter{GetMemoryLimit: func() int64 { return 2 * paymentSize * 3072 }}
	f.client.engine.Config.Limiter = limiter
	for round := range coin.ID(2) {
		f.editReply = dropAllReplies
		for index := range coin.ID(3) {
			f.receiveCoins(firstReceivedCoin+(4*round+index)*paymentSize, paymentSize)
		}
		f.receiveCoin(firstReceivedCoin + (4*round+3)*paymentSize)
		if count := f.client.GetBalance().Incoming; count != 2*paymentSize+1 {
			t.Fatalf("round %d has %d pending coins, expected two large payments and the small one", round, count)
		}
		if round == 0 {
			f.editReply = nil
			f.runFor(time.Minute)
		}
	}
	f.client.Close()
	if err := limiter.CheckPendingCoins(10 * paymentSize); err != nil {
		t.Errorf("a payment after the wallet has closed fails with %v, expected nil", err)
	}
}

func TestClosedWalletReleasesCoinsWhoseOutcomeIsNotSynced(t *testing.T) {
	const paymentSize = 300
	f, limiter := startFakeFleet(t, 1), &capacity.Limiter{GetMemoryLimit: func() int64 { return 1 }}
	f.client.engine.Config.Limiter = limiter
	f.receiveCoins(firstReceivedCoin, paymentSize)
	f.syncDelay = time.Hour
	f.runFor(time.Minute)
	f.requireOwnedCount(1 + paymentSize)
	if err := limiter.CheckPendingCoins(paymentSize); !errors.Is(err, ErrBusy) {
		t.Fatalf("a payment before the sync fails with %v, expected ErrBusy", err)
	}
	f.client.Close()
	f.runFor(2 * time.Hour)
	if err := limiter.CheckPendingCoins(paymentSize); err != nil {
		t.Errorf("a payment after the wallet has closed fails with %v, expected nil", err)
	}
	if limiter.AddPendingCoins(1); limiter.CheckPendingCoins(paymentSize) == nil {
		t.Error("the count of pending coins is negative, expected 0")
	}
}

func TestOnlyALastingOverloadOutlivesItsReply(t *testing.T) {
	for isLasting, expectedCount := range map[bool]int{false: 0, true: 1} {
		f := startFakeFleet(t, 1)
		f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			reply.Load = wire.Load{NeedsAdmission: true, IsLasting: isLasting}
			return request.Op != wire.OpPoll
		}
		for id := range coin.ID(2) {
			f.receiveCoin(firstReceivedCoin + id)
			f.runFor(3 * time.Second)
		}
		f.requireOwnedCount(3)
		f.requireRequestCount(wire.OpAdmit, expectedCount)
	}
}

// startOverloadedFleet returns a fleet whose replies state isOverloaded, and whose wallet has just had one.
func startOverloadedFleet(t *testing.T, isOverloaded bool) *fakeFleet {
	t.Helper()
	f := startFakeFleet(t, 1)
	f.editReply = func(_ coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
		reply.Load.NeedsAdmission = isOverloaded
		return true
	}
	f.receiveCoin(firstReceivedCoin)
	f.runFor(2 * fakeRoundTrip)
	clear(f.requestCounts[:])
	return f
}

func TestOverloadLimitsTheLargeTransfersOfAWallet(t *testing.T) {
	for isOverloaded, expectedCount := range map[bool]int{false: transfer.MaxWindow, true: 2} {
		f := startOverloadedFleet(t, isOverloaded)
		for index := range coin.ID(transfer.MaxWindow) {
			f.receiveCoins(firstReceivedCoin+(index+1)*transfer.MaxCoins, transfer.MaxCoins)
		}
		f.runFor(fakeRoundTrip / 2)
		f.requireRequestCount(wire.OpVote, expectedCount*coin.MaxServers)
		f.runFor(time.Second)
		f.requireOwnedCount(2 + transfer.MaxWindow*transfer.MaxCoins)
	}
}

func TestBallotsInTheQueuesOfAnOverloadAreNeitherRepeatedNorRepaired(t *testing.T) {
	const commonDelay, queueDelay = 690 * time.Millisecond, 3500 * time.Millisecond
	for name, test := range map[string]struct{ coinCount, lateCount int }{
		"small payment at one server":  {coinCount: 1, lateCount: 1},
		"large payment at all servers": {coinCount: transfer.MaxCoins, lateCount: coin.MaxServers},
	} {
		t.Run(name, func(t *testing.T) {
			f := startOverloadedFleet(t, true)
			f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
				reply.Load.NeedsAdmission, f.queueDelay = true, commonDelay
				if request.Op == wire.OpVote && int(server) < test.lateCount {
					f.queueDelay = queueDelay
				}
				return true
			}
			for range 50 {
				f.client.rpc.AddRoundTrip(fakeRoundTrip + commonDelay)
			}
			f.receiveCoins(firstReceivedCoin+1, test.coinCount)
			f.runFor(2 * queueDelay)
			f.requireOwnedCount(2 + test.coinCount)
			f.requireRequestCount(wire.OpVote, coin.MaxServers)
			f.requireRequestCount(wire.OpCollect, 0)
		})
	}
}

// Payments need admission without any queue, as after an outage.
func TestLostBallotIsRepeatedPromptlyWithoutAQueue(t *testing.T) {
	f := startOverloadedFleet(t, true)
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		reply.Load.NeedsAdmission = true
		return request.Op != wire.OpVote || server != fakeTarget || f.requestCounts[wire.OpVote][fakeTarget] > 1
	}
	f.receiveCoin(firstReceivedCoin + 1)
	f.runFor(2 * time.Second)
	f.requireRequestCount(wire.OpVote, coin.MaxServers+1)
	if balance := f.client.GetBalance(); balance.Suspect != 0 {
		t.Errorf("the balance is %+v, expected no suspect coin", balance)
	}
}

func TestLostBallotsAreRepeatedAfterABoundedWaitBehindALongQueue(t *testing.T) {
	f := startOverloadedFleet(t, true)
	for range 50 {
		f.client.rpc.AddRoundTrip(10 * time.Second)
	}
	f.editReply = dropAllReplies
	f.receiveCoins(firstReceivedCoin+1, 40)
	f.runFor(4 * time.Second)
	f.requireRequestCount(wire.OpVote, coin.MaxServers)
	f.runFor(2 * time.Second)
	f.requireRequestCount(wire.OpVote, 2*coin.MaxServers)
}

// An outage under load makes payments need admission, and the wallet remembers that while no server answers.
func TestLargePaymentResumesSoonAfterAnOutageThatNeedsAdmission(t *testing.T) {
	const coinCount = 40
	for outage := 5 * time.Second; outage < 10*time.Second; outage += time.Second {
		f := startOverloadedFleet(t, true)
		f.editReply = dropAllReplies
		f.receiveCoins(firstReceivedCoin+1, coinCount)
		f.runFor(outage)
		f.requireOwnedCount(2)
		f.editReply = nil
		f.runFor(3 * transfer.MaxRetryInterval)
		f.requireOwnedCount(2 + coinCount)
	}
}
