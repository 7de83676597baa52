package client

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client/transfer"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

func TestPaymentResumesSoonAfterAnOutage(t *testing.T) {
	// A pass can end with its longest timeout and the next start after the longest backoff, each with 50% jitter.
	const maxDelay = 2*transfer.MaxRetryInterval*3/2 + fakeRoundTrip
	for outage := time.Second; outage < time.Minute; outage += time.Second {
		f := startFakeFleet(t, 1)
		f.client.rpc.AddRoundTrip(750 * time.Millisecond)
		f.editReply = func(coin.ServerIndex, *wire.Request, *wire.Reply) bool { return false }
		f.receiveCoin(firstReceivedCoin)
		f.runFor(outage)
		f.requireOwnedCount(1)
		f.editReply = nil
		f.runFor(maxDelay)
		f.requireOwnedCount(2)
	}
}

func TestSilentServerDoesNotDelayAPaymentAfterARecovery(t *testing.T) {
	f := startFakeFleet(t, 1)
	servingAt := f.now + fakeRoundTrip
	f.editReply = func(server coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
		if f.now < servingAt {
			*reply = wire.Reply{Op: reply.Op, Status: wire.StatusRecovering}
		}
		return server != fakeTarget
	}
	f.receiveCoin(firstReceivedCoin)
	f.runFor(1500 * time.Millisecond)
	f.requireOwnedCount(2)
}

func TestSilentServerOfTheSecondPassDoesNotDelayAPayment(t *testing.T) {
	f := startFakeFleet(t, 1)
	partitionEndsAt := f.now + fakeRoundTrip
	f.editReply = func(server coin.ServerIndex, _ *wire.Request, _ *wire.Reply) bool {
		if f.now < partitionEndsAt {
			return int(server) < f.client.engine.Size.Quorum()
		}
		return server != fakeTarget
	}
	f.receiveCoin(firstReceivedCoin)
	f.runFor(1500 * time.Millisecond)
	f.requireOwnedCount(2)
}

func measureHeapSize() int {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return int(memory.HeapAlloc)
}

func TestOutcomesThatWaitForASyncRetainNoBallots(t *testing.T) {
	const coinCount, maxBytesPerCoin = 4096, 2000
	f := startFakeFleet(t, 1)
	var offers []Offer
	for id := range coin.ID(coinCount) {
		offers = append(offers, buildOffers(firstReceivedCoin+id, 1)...)
	}
	initialSize, isDone := measureHeapSize(), false
	f.client.Receive(offers, 0, 0, func([]TransferResult, error) { isDone = true })
	f.syncDelay = time.Hour
	f.runFor(10 * time.Second)
	f.requireOwnedCount(1 + coinCount)
	// The array of events still holds those that have run.
	f.events = slices.Clone(f.events)
	if size := (measureHeapSize() - initialSize) / coinCount; size > maxBytesPerCoin || isDone {
		t.Errorf("each coin retains %d bytes and isDone = %v, expected at most %d and false", size, isDone, maxBytesPerCoin)
	}
	runtime.KeepAlive(f)
}

func TestSecondPassOfALargePaymentRepeatsNoStoredBallot(t *testing.T) {
	const coinCount, voterCount = 100, 18
	f := startFakeFleet(t, 1)
	var offers []Offer
	for id := range coin.ID(coinCount) {
		offers = append(offers, buildOffers(id+1, 1)...)
	}
	// The other servers have the record before the ballots arrive, so the first pass has neither 19 votes nor 13 records.
	var confirmed []quorum.Report
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		if request.Op == wire.OpVote && confirmed == nil {
			for _, report := range reply.Reports {
				confirmed = append(confirmed, quorum.Report{Record: report.GetVotedRecord(), HasNumber: true})
			}
		}
		if request.Op != wire.OpPoll && (server >= voterCount || request.Resolve) {
			reply.Reports = confirmed
		}
		return true
	}
	f.client.Receive(offers, 0, 0, func([]TransferResult, error) {})
	f.runFor(time.Second)
	f.requireOwnedCount(1 + coinCount)
	f.requireRequestCount(wire.OpVote, coin.MaxServers)
	f.requireRequestCount(wire.OpCheck, coin.MaxServers)
}
