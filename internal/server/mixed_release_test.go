package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

// A peer of a release with another comparison format serves, and drops each Compare as malformed.
func TestCatchUpWaitsFor13PeersThatAnswerComparisons(t *testing.T) {
	const coinCount = 2*store.BlockSize + 5
	f := newCatchUpFleet(t, coin.MaxServers, func(coin.ServerIndex) *store.Store {
		return openBuiltStore(t, memfs.New(), "/", coinCount, computeCurrentState)
	})
	lastAnsweringPeer := coin.ServerIndex(12)
	f.isDropped = func(_, to coin.ServerIndex, data []byte) bool {
		return to > lastAnsweringPeer && parseAs[*wire.Compare](data) != nil
	}
	target := f.startNode(0, openBuiltStore(t, memfs.New(), "/", coinCount, computeStaleState))
	f.runSteps(int(4 * maxComparisonTimeout / TickInterval))
	if status := target.GetStatus(); status.Phase != PhaseCatchUp || status.ComparedBlocks != 0 || status.Counters.CoinsAdopted != 0 {
		t.Fatalf("with 12 answering peers the target is in phase %v after %d blocks and %d adopted coins, expected catch_up after none",
			status.Phase, status.ComparedBlocks, status.Counters.CoinsAdopted)
	}

	lastAnsweringPeer++
	f.runUntilServing(10 * time.Minute)
	for id := range coin.ID(coinCount) {
		if actual, expected := target.store.Get(id).Record, computeCurrentState(id).Record; actual != expected {
			t.Fatalf("coin %d has record %+v, expected %+v", id, actual, expected)
		}
	}
}
