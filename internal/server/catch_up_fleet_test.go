package server

import (
	"encoding/binary"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/store"
)

// newCatchUpFleet starts servers 1 to size-1, which serve at once from getStore(server).
// The caller must start server 0, the target, before the next step.
func newCatchUpFleet(t testing.TB, size quorum.Size, getStore func(coin.ServerIndex) *store.Store) *testFleet {
	t.Helper()
	f := newTestFleet(t, size)
	f.isDropped = func(_, to coin.ServerIndex, _ []byte) bool { return f.drivers[to].node == nil }
	for server := range size.All().Without(0).Members() {
		f.startServingNode(server, getStore(server))
	}
	f.runSteps(5)
	f.isDropped = nil
	return f
}

// startNode starts a new process of server on coins.
func (f *testFleet) startNode(server coin.ServerIndex, coins *store.Store) *Node {
	config := Config{Self: server, Store: coins}
	return f.startProcess(config)
}

// startServingNode starts server on coins, as after a restart that lost nothing.
func (f *testFleet) startServingNode(server coin.ServerIndex, coins *store.Store) *Node {
	node := f.startNode(server, coins)
	node.writer.RunStep(func(s *step.Step) {
		node.writer.beginCatchUp(s)
		node.writer.beginServing(s)
	})
	return node
}

// runUntilServing fails unless the target serves within timeout on the fleet's clock.
func (f *testFleet) runUntilServing(timeout time.Duration) {
	f.tb.Helper()
	target := f.drivers[0].node
	for deadline := f.now + timeout; target.GetStatus().Phase != PhaseServing; f.runSteps(1) {
		if status := target.GetStatus(); f.now > deadline {
			f.tb.Fatalf("the target compared %d of %d blocks in %v, expected it to serve", status.ComparedBlocks, status.TotalBlocks, timeout)
		}
	}
}

// computeIdleState returns the state of id at generation, with an AN.
func computeIdleState(id coin.ID, generation coin.Generation) (state replica.State) {
	state.Record.Generation, state.HasNumber, state.Number[0] = generation, true, 1
	binary.LittleEndian.PutUint64(state.Record.Tag[:], uint64(id)<<32|uint64(generation))
	return state
}

// computeStaleState is the state of id in the target's snapshot.
func computeStaleState(id coin.ID) replica.State {
	return computeIdleState(id, 1+coin.Generation(id%7))
}

// computeCurrentState is one generation ahead of computeStaleState for a pseudorandom 4% of the coins.
func computeCurrentState(id coin.ID) replica.State {
	state := computeStaleState(id)
	if mixed := uint64(id) * 0x9e3779b97f4a7c15; (mixed^mixed>>29)*0xbf58476d1ce4e5b9>>32%25 == 0 {
		return computeIdleState(id, state.Record.Generation+1)
	}
	return state
}
