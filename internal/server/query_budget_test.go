package server

import (
	"testing"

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
	node := f.hosts[budgetTestServer].node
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
				f.hosts[peer].node.store.Put(id, computeIdleState(id, 2))
			}
		}
		if !f.checkSecondGeneration(firstID, wire.MaxRequestCoins) {
			t.Fatalf("check %d caused no query, although each earlier one brought newer records", batch)
		}
	}
}
