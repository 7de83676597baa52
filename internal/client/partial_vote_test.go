package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestPaymentWithThreeVotesNeedsNoAdmission(t *testing.T) {
	for voterCount, needsAdmission := range map[coin.ServerIndex]bool{2: true, 3: false} {
		f := startFakeFleet(t, 1)
		refusedCount := 0
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if request.Op == wire.OpVote && !request.IsAdmitted && server >= voterCount {
				*reply = wire.Reply{Op: reply.Op, Status: wire.StatusBusy}
				refusedCount++
			}
			// No server ever admits the payment.
			if reply.Load.NeedsAdmission = true; request.Op == wire.OpAdmit {
				reply.AdmissionDelay = wire.MaxAdmissionDelay
			}
			return true
		}
		f.receiveCoin(firstReceivedCoin)
		f.runFor(10 * time.Second)
		_, isSaved := f.client.GetHolding(firstReceivedCoin)
		hasAsked := f.requestCounts[wire.OpAdmit] != [coin.MaxServers]int{}
		if expected := int(coin.MaxServers - voterCount); refusedCount != expected || hasAsked != needsAdmission || isSaved == needsAdmission {
			t.Errorf("with %d votes: %d refusals, hasAsked = %t and isSaved = %t, expected %d, %t and %t",
				voterCount, refusedCount, hasAsked, isSaved, expected, needsAdmission, !needsAdmission)
		}
	}
}
