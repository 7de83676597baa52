package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/transfer"
	"example.com/lodestone/internal/wire"
)

const budgetTestServer = 3

// checkSecondGeneration checks coinCount coins from firstID on at generation 2, and reports whether the server queried its peers.
func (f *repairFleet) checkSecondGeneration(firstID coin.ID, coinCount int) bool {
	request := &wire.Request{Op: wire.OpCheck}
	for offset := range coin.ID(coinCount) {
		request.Coins = append(request.Coins, coin.Version{Coin: firstID + offset, Generation: 2})
	}
	node := f.drivers[budgetTestServer].node
	queryCount := node.GetStatus().Counters.Queries
	packet, _ := f.appendRequest(nil, budgetTestServer, request)
	f.requests[budgetTestServer] = append(f.requests[budgetTestServer], wire.Packet{Endpoint: wire.Endpoint{Stream: 1}, Data: packet})
	f.awaitReplies()
	return node.GetStatus().Counters.Queries > queryCount
}

func TestChecksOfAFutureGenerationExhaustOnlyTheirOwnBudget(t *testing.T) {
	f := newRepairFleet(t, 1)
	queryCount := 0
	for range 30 {
		if f.checkSecondGeneration(1, wire.MaxRequestCoins) {
			queryCount++
		}
	}
	if expected := transfer.QueryBudgetBurst / wire.MaxRequestCoins; queryCount != expected {
		t.Errorf("30 checks caused %d queries, expected %d", queryCount, expected)
	}
	if !f.checkSecondGeneration(1, transfer.MaxSmallQueryCoins) {
		t.Error("a small check caused no query")
	}
}

func TestUsefulQueriesCostNoBudget(t *testing.T) {
	const batchCount = transfer.QueryBudgetBurst/wire.MaxRequestCoins + 3
	f := newRepairFleet(t, 1)
	for batch := range coin.ID(batchCount) {
		firstID := 1 + batch*wire.MaxRequestCoins
		for peer := range f.size.All().Without(budgetTestServer).Members() {
			for id := firstID; id < firstID+wire.MaxRequestCoins; id++ {
				f.drivers[peer].node.store.Put(id, computeIdleState(id, 2))
			}
		}
		if !f.checkSecondGeneration(firstID, wire.MaxRequestCoins) {
			t.Fatalf("check %d caused no query, although each earlier one brought newer records", batch)
		}
	}
}

func TestLargeCallsCauseNoQueryWhilePeerLinksAreCongested(t *testing.T) {
	const largeCount, firstID = transfer.MaxSmallQueryCoins + 1, 2
	f, droppedCount := newRepairFleet(t, 1), 0
	f.isDropped = func(_, _ coin.ServerIndex, data []byte) bool {
		isReply := parseAs[*wire.QueryReply](data) != nil
		if isReply {
			droppedCount++
		}
		return isReply
	}
	f.castVote(budgetTestServer, 1)
	if f.runFor(4 * time.Second); droppedCount == 0 {
		t.Fatal("no reply to a background query was dropped")
	}
	f.isDropped = nil
	if f.checkSecondGeneration(firstID, largeCount) {
		t.Error("a large check caused a query after a background query had timed out")
	}
	if !f.checkSecondGeneration(firstID, transfer.MaxSmallQueryCoins) {
		t.Error("a small check caused no query")
	}
	if f.runFor(13 * time.Second); !f.checkSecondGeneration(firstID, largeCount) {
		t.Error("a large check caused no query after the congestion")
	}
}
