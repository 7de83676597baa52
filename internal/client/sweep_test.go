package client

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

func TestLargeWalletWidensItsWindow(t *testing.T) {
	// Four batches per three round trips would take 3.8 s.
	const coinCount = 48 * wire.MaxRequestCoins
	f := startFakeFleet(t, coinCount)
	f.recoverTarget(coinCount - 1)
	f.client.HandleNotice(f.buildNotice())
	f.requireHealedAfter(2 * time.Second)
}

func TestSlowBatchesAndPaymentsShrinkTheWindow(t *testing.T) {
	w := batchWindow{hasFinished: true}
	for _, step := range []struct {
		duration      time.Duration
		isReceiving   bool
		expectedCount int
	}{
		{maxBatchDuration / 2, false, baseActiveBatches + maxExtraBatches},
		{maxBatchDuration / 2, true, baseActiveBatches + maxExtraBatchesWhileReceiving},
		{maxBatchDuration, false, baseActiveBatches},
	} {
		for range 2 * maxExtraBatches {
			w.resize(step.duration, step.isReceiving)
		}
		for w.activeCount = 0; w.canStart(1 << 20); {
			w.start(1 << 20)
		}
		if w.activeCount != step.expectedCount {
			t.Errorf("%+v: %d batches started", step, w.activeCount)
		}
	}
}

func TestReplyOfRecoveredServerResumesParkedRepair(t *testing.T) {
	f := startFakeFleet(t, 10)
	f.editReply = func(server coin.ServerIndex, _ *wire.Request, _ *wire.Reply) bool { return server != fakeTarget }
	f.receiveCoin(100)
	f.runFor(5 * time.Second)
	if r := f.client.background.repairers[fakeTarget]; r == nil || !r.isParked {
		t.Fatalf("the repairer of a silent server is %+v, expected a parked one", r)
	}
	f.editReply = nil
	f.recoverTarget(5)
	f.receiveCoin(101)
	f.requireHealedAfter(2 * time.Second)
}

// startStorm returns a fleet whose wallet has just been told that 5 of its 10 coins may be fractured.
func startStorm(t *testing.T, editReply func(*fakeFleet, *wire.Request, *wire.Reply) bool) *fakeFleet {
	t.Helper()
	f := startFakeFleet(t, 10)
	f.recoverTarget(5)
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		return editReply(f, request, reply)
	}
	notice := &wire.Reply{Op: wire.OpPoll, Notice: f.buildNotice()}
	editReply(f, &wire.Request{Op: wire.OpPoll}, notice)
	f.client.HandleNotice(notice.Notice)
	return f
}

func TestDroppedFixIsRetransmittedWithItsTickets(t *testing.T) {
	f := startStorm(t, func(f *fakeFleet, request *wire.Request, _ *wire.Reply) bool {
		return request.Op != wire.OpFix || f.requestCounts[wire.OpFix][fakeTarget] > 4
	})
	f.requireHealedAfter(10 * time.Second)
	f.requireRequestCount(wire.OpTicket, f.client.size.Quorum()+spareTickets)
	f.requireRequestCount(wire.OpAdmit, 0)
}

func TestFixIsNotRetransmittedAfterItsTicketsExpire(t *testing.T) {
	var ticketedAt, maxAge time.Duration
	f := startStorm(t, func(f *fakeFleet, request *wire.Request, _ *wire.Reply) bool {
		switch request.Op {
		case wire.OpTicket:
			ticketedAt = f.now
		case wire.OpFix:
			maxAge = max(maxAge, f.now-ticketedAt)
		default:
		}
		return request.Op != wire.OpFix
	})
	f.runFor(2 * ticket.TTL)
	if maxAge < ticket.TTL/2 || maxAge > ticket.TTL-ticketSendMargin {
		t.Errorf("the oldest tickets of a fix were %v old, expected %v to %v", maxAge, ticket.TTL/2, ticket.TTL-ticketSendMargin)
	}
}

func TestLostOrRefusedLookupIsRepeatedWithoutAnAdmit(t *testing.T) {
	lookupCount := 0
	f := startStorm(t, func(_ *fakeFleet, request *wire.Request, reply *wire.Reply) bool {
		if request.Op != wire.OpLookup {
			return true
		}
		lookupCount++
		reply.HasSlot = lookupCount > 2
		return lookupCount > 1
	})
	f.requireHealedAfter(5 * time.Second)
	f.requireRequestCount(wire.OpAdmit, 0)
}

// The fleet accepts only keyed requests, so this also shows that such a lookup leaves the key coin.
func TestCoinsThatAPeerCannotJudgeAreAdmitted(t *testing.T) {
	f := startStorm(t, func(_ *fakeFleet, _ *wire.Request, reply *wire.Reply) bool {
		reply.Lookups = slices.Repeat([]replica.Result{replica.ResultOlder}, len(reply.Lookups))
		return true
	})
	f.requireHealedAfter(time.Second)
	f.requireRequestCount(wire.OpAdmit, 1)
}

func TestCoinsReceivedAroundARecoveryNeedNoAdmit(t *testing.T) {
	const missedCoin, deliveredCoin, unsweptCoin = 100, 101, 102
	f := startFakeFleet(t, 10)
	f.editReply = func(server coin.ServerIndex, _ *wire.Request, _ *wire.Reply) bool { return server != fakeTarget }
	f.receiveCoin(missedCoin)
	f.runFor(5 * time.Second)
	f.recoverTarget(5)
	f.fractured[missedCoin] = true
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		for index, version := range request.Coins {
			if request.Op == wire.OpLookup && version.Coin >= missedCoin {
				reply.Lookups[index] = replica.ResultOlder
			}
		}
		return true
	}
	f.receiveCoin(deliveredCoin)
	f.runFor(4*fakeRoundTrip + 1)
	f.receiveCoin(unsweptCoin)
	f.requireHealedAfter(2 * time.Second)
	f.requireRequestCount(wire.OpAdmit, 0)
}

func TestNoticeThatOmitsTheRecoveredServerIsRequestedAgain(t *testing.T) {
	startCongested := func(duration time.Duration) *fakeFleet {
		var endsAt time.Duration
		return startStorm(t, func(f *fakeFleet, _ *wire.Request, reply *wire.Reply) bool {
			if endsAt = cmp.Or(endsAt, f.now+duration); f.now < endsAt {
				reply.Notice.Serving = reply.Notice.Serving.Without(fakeTarget)
			}
			return true
		})
	}
	startCongested(time.Second).requireHealedAfter(3 * time.Second)

	f := startCongested(time.Hour)
	f.runFor(2 * wire.PollInterval)
	const subscriptionCount, regularCount = 2, 1
	f.requireRequestCount(wire.OpPoll, subscriptionCount+maxEarlyPollCount+regularCount)
}

func TestEarlierOverloadDoesNotDelayARetransmission(t *testing.T) {
	f := startFakeFleet(t, 10)
	for range coin.MaxServers {
		f.client.addRoundTrip(5 * time.Second)
	}
	f.runFor(wire.PollInterval)
	f.recoverTarget(5)
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
		return request.Op != wire.OpFix || f.requestCounts[wire.OpFix][fakeTarget] > 1
	}
	f.client.HandleNotice(f.buildNotice())
	f.requireHealedAfter(2500 * time.Millisecond)
}
