package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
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
