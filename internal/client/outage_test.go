package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// No notice is pushed in these tests, so the payment's own retransmissions must find the quorum.
func TestStalledPaymentIsSavedSoonAfterAQuorumServes(t *testing.T) {
	const maxDelay = 2500 * time.Millisecond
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
		f.runFor(2500 * time.Millisecond)
		f.requireOwnedCount(2)
	}
}
