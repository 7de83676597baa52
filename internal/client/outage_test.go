package client

import (
	"cmp"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

func TestStalledPaymentIsSavedSoonAfterAQuorumServes(t *testing.T) {
	const maxDelay = 1500 * time.Millisecond
	for name, editReply := range map[string]func(coin.ServerIndex, *wire.Request, *wire.Reply) bool{
		"all silent": func(coin.ServerIndex, *wire.Request, *wire.Reply) bool { return false },
		"13 silent":  func(server coin.ServerIndex, _ *wire.Request, _ *wire.Reply) bool { return server < 12 },
		"one silent, others recovering": func(server coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
			*reply = wire.Reply{Op: reply.Op, Status: wire.StatusRecovering}
			return server != fakeTarget
		},
	} {
		for outage := time.Second; outage < 30*time.Second; outage += 100 * time.Millisecond {
			f := startFakeFleet(t, 1)
			f.editReply = editReply
			f.receiveCoin(firstReceivedCoin)
			f.runFor(outage)
			f.requireOwnedCount(1)
			if sendCount, maxSendCount := f.requestCounts[wire.OpVote][fakeTarget], 8+int(outage/time.Second); sendCount > maxSendCount {
				t.Fatalf("%s: %d ballots to a silent server in %v, expected at most %d", name, sendCount, outage, maxSendCount)
			}
			f.editReply = nil
			f.runFor(maxDelay)
			f.requireOwnedCount(2)
		}
	}
}

func TestPassesWithoutAQuorumDoNotDelayTheConfirmation(t *testing.T) {
	const servingCount = 17
	for outage := time.Second; outage < 10*time.Second; outage += 100 * time.Millisecond {
		f := startFakeFleet(t, 1)
		servingAt := f.now + outage
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if f.now < servingAt {
				*reply = wire.Reply{Op: reply.Op, Status: wire.StatusRecovering}
				return true
			}
			if request.Resolve {
				report := &reply.Reports[0]
				*report = quorum.Report{Record: quorum.Record{Generation: report.Record.Generation + 1, Tag: report.Vote}, HasNumber: true}
			}
			return server < servingCount
		}
		f.receiveCoin(firstReceivedCoin)
		f.runFor(outage)
		f.requireOwnedCount(1)
		f.runFor(2 * time.Second)
		f.requireOwnedCount(2)
	}
}

// The servers have not noticed the outage, so the wallet must ask them to resolve the votes.
func TestPaymentWithoutAFastQuorumNeedsNoTimeout(t *testing.T) {
	for servingCount := coin.ServerIndex(13); servingCount < 19; servingCount++ {
		for lostCount, maxDelay := range []time.Duration{3 * fakeRoundTrip, 3 * fakeRoundTrip, 5 * fakeRoundTrip} {
			f := startFakeFleet(t, 1)
			f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
				if request.Resolve {
					reply.Reports[0] = quorum.Report{Record: reply.Reports[0].GetVotedRecord(), HasNumber: true}
				}
				return server < servingCount && (server != fakeTarget || f.requestCounts[wire.OpVote][server] > lostCount)
			}
			f.receiveCoin(firstReceivedCoin)
			f.runFor(maxDelay)
			f.requireOwnedCount(2)
		}
	}
}

func TestStoppedWalletRetransmitsNothingAfterTheCallEnds(t *testing.T) {
	f := startFakeFleet(t, 1)
	f.client.Stop()
	f.editReply = dropAllReplies
	f.client.Receive(buildOffers(firstReceivedCoin, 1), 0, fakeRoundTrip, func([]TransferResult, error) {})
	f.runFor(time.Minute)
	f.requireRequestCount(wire.OpVote, coin.MaxServers)
}

// A wallet remembers an overload until its next reply.
func TestPaymentThatNeedsAdmissionIsSavedSoonAfterAnOutage(t *testing.T) {
	for outage := time.Second; outage < 18*time.Second; outage += 300 * time.Millisecond {
		f := startFakeFleet(t, 1)
		f.client.rpc.Load.NeedsAdmission, f.editReply = true, dropAllReplies
		f.receiveCoin(firstReceivedCoin)
		f.runFor(outage)
		f.requireRequestCount(wire.OpVote, 0)
		requestCount := 0
		for _, count := range f.requestCounts[wire.OpAdmit] {
			requestCount += count
		}
		if maxCount := 1 + int(2*outage/time.Second); requestCount > maxCount {
			t.Fatalf("%d requests for admission in %v, expected at most %d", requestCount, outage, maxCount)
		}
		f.editReply = nil
		f.runFor(time.Second)
		f.requireOwnedCount(2)
	}
}

func TestAdmissionThatArrivesAfterItsTimeoutStartsThePayment(t *testing.T) {
	f := startFakeFleet(t, 1)
	f.client.rpc.Load.NeedsAdmission, f.queueDelay = true, 2*time.Second
	f.editReply = func(_ coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
		reply.Load.NeedsAdmission = true
		return true
	}
	f.receiveCoin(firstReceivedCoin)
	f.runFor(5 * time.Second)
	f.requireOwnedCount(2)
}

// After an outage the first replies by TCP wait for a new connection, which is no sign of a queue.
func TestLargePaymentAsksForItsConfirmationSoonAfterAnOutage(t *testing.T) {
	const coinCount, servingCount, dialDelay = 40, 16, 600 * time.Millisecond
	for outage := 5 * time.Second; outage < 8*time.Second; outage += 300 * time.Millisecond {
		f := startFakeFleet(t, 1)
		f.editReply = dropAllReplies
		f.receiveLargePayment(coinCount)
		f.runFor(outage)
		var votedAt, resolvedAt time.Duration
		f.queueDelay = dialDelay
		f.editReply = func(server coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
			if request.Resolve {
				resolvedAt = cmp.Or(resolvedAt, f.now)
			} else if request.Op == wire.OpVote {
				votedAt = cmp.Or(votedAt, f.now+fakeRoundTrip+dialDelay)
			}
			return server < servingCount
		}
		if f.runFor(5 * time.Second); resolvedAt == 0 || resolvedAt-votedAt > 2*fakeRoundTrip {
			t.Errorf("after an outage of %v the votes came at %v and the request to resolve them at %v, expected within %v", outage, votedAt, resolvedAt, 2*fakeRoundTrip)
		}
	}
}

func TestStalledLargePaymentsDelayNoSmallOne(t *testing.T) {
	const largeSize, answeringCount = 40, 12
	f := startFakeFleet(t, 1)
	f.editReply = func(server coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
		return server < answeringCount || len(request.Coins) < largeSize
	}
	for index := range coin.ID(fakeWindow) {
		f.receiveCoins(firstReceivedCoin+(index+1)*largeSize, largeSize)
	}
	f.runFor(20 * time.Second)
	f.requireOwnedCount(1)
	f.receiveCoin(firstReceivedCoin)
	f.runFor(5 * time.Second)
	f.requireOwnedCount(2)
}
