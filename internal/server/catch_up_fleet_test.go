package server

import (
	"encoding/binary"
	"path/filepath"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
)

// newCatchUpFleet starts servers 1 to size-1, which serve at once from getStore(server).
// The caller must start server 0, the target, before the next step.
func newCatchUpFleet(t testing.TB, size quorum.Size, getStore func(coin.ServerIndex) *store.Store) *testFleet {
	t.Helper()
	f := newTestFleet(t, size)
	f.isDropped = func(_, to coin.ServerIndex, _ []byte) bool { return f.hosts[to].node == nil }
	for server := range size.All().Without(0).Members() {
		node := f.startNode(server, getStore(server))
		turn := node.beginTurn()
		node.takeIncarnation(turn)
		node.beginServing(turn)
		node.endTurn(turn)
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

// runUntilServing fails unless the target serves within timeout on the fleet's clock.
func (f *testFleet) runUntilServing(timeout time.Duration) {
	f.tb.Helper()
	target := f.hosts[0].node
	for deadline := f.now + timeout; target.GetStatus().Phase != PhaseServing; f.runSteps(1) {
		if status := target.GetStatus(); f.now > deadline {
			f.tb.Fatalf("the target compared %d of %d blocks in %v, expected it to serve", status.ComparedBlocks, status.TotalBlocks, timeout)
		}
	}
}

// openBuiltStore returns a store in directory whose first coinCount coins have the states of fill.
func openBuiltStore(t testing.TB, fileSystem vfs.FS, directory string, coinCount int, fill func(coin.ID) replica.State) *store.Store {
	t.Helper()
	options := store.Options{
		FS: fileSystem, DataDirectory: filepath.Join(directory, "data"), RuntimeDirectory: filepath.Join(directory, "run"), Parallelism: 4,
	}
	if err := store.Build(options, coinCount, fill); err != nil {
		t.Fatal(err)
	}
	coins, err := store.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = coins.Close() })
	return coins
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
