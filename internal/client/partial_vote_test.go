package client

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestPaymentWithThreeVotesHasPriority(t *testing.T) {
	for voterCount, hasPriority := range map[coin.ServerIndex]bool{2: false, 3: true} {
		f := startFakeFleet(t, 1)
		refusedCount := 0
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if request.Op == wire.OpVote && !request.IsAdmitted && server >= voterCount {
				*reply = wire.Reply{Op: reply.Op, Status: wire.StatusBusy}
				refusedCount++
			}
			// No server admits a payment without priority.
			reply.Load.NeedsAdmission = true
			if request.Op == wire.OpAdmit && !request.IsAdmitted {
				reply.AdmissionDelay = wire.MaxAdmissionDelay
			}
			return true
		}
		f.receiveCoin(firstReceivedCoin)
		f.runFor(10 * time.Second)
		_, isSaved := f.client.GetHolding(firstReceivedCoin)
		if expected := int(coin.MaxServers - voterCount); refusedCount != expected || isSaved != hasPriority {
			t.Errorf("with %d votes: %d refusals and isSaved = %t, expected %d and %t",
				voterCount, refusedCount, isSaved, expected, hasPriority)
		}
	}
}

// No reply announces an overload. The first 12 servers vote, and admit only the first admittedCount requests.
func TestEachRetransmissionOfBallotsNeedsAnAdmission(t *testing.T) {
	const answeringCount, silentServer, admittedCount = 12, 20, 9
	f := startFakeFleet(t, 1)
	var priorities []bool
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		switch {
		case request.Op != wire.OpAdmit || server >= answeringCount:
		case len(priorities) < admittedCount:
			priorities = append(priorities, request.IsAdmitted)
		default:
			reply.AdmissionDelay = time.Second
		}
		return server < answeringCount
	}
	f.receiveCoin(firstReceivedCoin)
	f.runFor(time.Minute)
	// Two further passes assume that the prompt replies of the others mean a loss.
	if count, expected := f.requestCounts[wire.OpVote][silentServer], 3+admittedCount; count != expected {
		t.Errorf("a silent server got %d ballots, expected %d", count, expected)
	}
	if index := slices.Index(priorities, false); index != 3 || slices.Contains(priorities[index:], true) {
		t.Errorf("the admissions had the priorities %v, expected only the first three", priorities)
	}
}
