package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// Servers 0 and 1 report round 1 during an outage of the others, and stop before those return in round 0.
func TestRoundOfTwoStoppedServersDoesNotBlockAPayment(t *testing.T) {
	const aheadCount = 2
	f, isOutage, aheadReplyCount := startFakeFleet(t, 1), true, 0
	offer := buildOffers(firstReceivedCoin, 1)[0]
	spent := quorum.Record{Generation: 1, Tag: coin.BuildTag(coin.ComputeRoot(offer.Version, offer.Tokens), coin.Memo{})}
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		// A fakeFleet cannot answer the repair that follows the save.
		if isAhead := server < aheadCount; isAhead != isOutage || request.Op == wire.OpCollect {
			return false
		}
		for index, ballot := range request.Ballots {
			withoutVote := quorum.Report{Record: spent, HasNumber: true}
			if isOutage {
				withoutVote.Round, withoutVote.Permit = 1, quorum.PermitNone
				aheadReplyCount++
			}
			if !withoutVote.AdmitsBallot(reply.Reports[index].Vote, ballot.Round) {
				reply.Reports[index] = withoutVote
			}
		}
		return true
	}
	f.receiveCoin(firstReceivedCoin)
	f.runFor(10 * time.Second)
	if aheadReplyCount < aheadCount {
		t.Fatalf("%d reports of round 1, expected at least %d", aheadReplyCount, aheadCount)
	}
	isOutage = false
	f.runFor(10 * time.Second)
	if _, isSaved := f.client.GetHolding(firstReceivedCoin); !isSaved {
		t.Error("the coin is not saved 10 s after 23 servers have returned in round 0")
	}
}
