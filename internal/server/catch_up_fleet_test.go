package server

import (
	"encoding/binary"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestone/internal/coin"
	"example.com/lodestone/internal/quorum"
	"example.com/lodestone/internal/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
)

// catchUpFleet connects Nodes in memory. Each step advances the clock by one
// tick and delivers the messages of the previous step. Server 0 is the target.
type catchUpFleet struct {
	t     testing.TB
	size  quorum.Size
	now   time.Duration
	hosts []*catchUpHost
	// isConcurrent delivers each link's messages on a goroutine of its own.
	isConcurrent bool
	// isDropped, if not nil, selects the messages that are lost.
	isDropped func(from, to coin.ServerIndex, message []byte) bool

	mutex sync.Mutex
	// queues is indexed by receiver, then sender.
	queues [coin.MaxServers][coin.MaxServers][][]byte
}

// catchUpHost is the Host of one Node, and counts its traffic and the time spent in its calls.
type catchUpHost struct {
	Host
	fleet *catchUpFleet
	self  coin.ServerIndex
	node  *Node

	sentBytes, receivedBytes, messageCount, busyTime atomic.Int64
}

func (h *catchUpHost) Now() time.Duration { return h.fleet.now }

func (*catchUpHost) RequestFlush() {}

func (h *catchUpHost) SendPeer(peer coin.ServerIndex, message []byte, _ bool) {
	f := h.fleet
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if int(peer) < len(f.hosts) && f.hosts[peer].node != nil && (f.isDropped == nil || !f.isDropped(h.self, peer, message)) {
		f.queues[peer][h.self] = append(f.queues[peer][h.self], message)
		h.sentBytes.Add(int64(len(message)))
		h.messageCount.Add(1)
		f.hosts[peer].receivedBytes.Add(int64(len(message)))
		f.hosts[peer].messageCount.Add(1)
	}
}

func (h *catchUpHost) measureCall(call func()) {
	start := time.Now()
	call()
	h.busyTime.Add(int64(time.Since(start)))
}

// newCatchUpFleet starts servers 1 to size-1, which serve at once from getStore(server).
func newCatchUpFleet(t testing.TB, size quorum.Size, getStore func(coin.ServerIndex) *store.Store) *catchUpFleet {
	t.Helper()
	f := &catchUpFleet{t: t, size: size}
	for server := range size.All().Members() {
		f.hosts = append(f.hosts, &catchUpHost{fleet: f, self: server})
	}
	for server := range size.All().Without(0).Members() {
		node := f.startNode(server, getStore(server))
		turn := node.beginTurn()
		node.takeIncarnation(turn)
		node.beginServing(turn)
		node.endTurn(turn)
	}
	f.runSteps(5)
	return f
}

func (f *catchUpFleet) startNode(server coin.ServerIndex, coins *store.Store) *Node {
	config := Config{Self: server, Size: f.size, Store: coins, Host: f.hosts[server], RandomSeed: [32]byte{byte(server)}}
	binary.LittleEndian.PutUint64(config.RandomSeed[1:], uint64(f.now))
	node, err := NewNode(config)
	if err != nil {
		f.t.Fatal(err)
	}
	f.hosts[server].node = node
	return node
}

func (f *catchUpFleet) runSteps(stepCount int) {
	for range stepCount {
		f.now += TickInterval
		queues := f.queues
		clear(f.queues[:])
		var deliveries sync.WaitGroup
		for _, host := range f.hosts {
			for from, messages := range queues[host.self] {
				deliver := func() { host.measureCall(func() { host.node.HandlePeerMessages(coin.ServerIndex(from), messages) }) }
				if len(messages) > 0 && f.isConcurrent {
					deliveries.Go(deliver)
				} else if len(messages) > 0 {
					deliver()
				}
			}
		}
		for _, host := range f.hosts {
			if host.node != nil {
				host.measureCall(host.node.Tick)
				if err := host.node.Flush(); err != nil {
					f.t.Error(err)
				}
			}
		}
		deliveries.Wait()
	}
}

// runUntilServing fails unless the target serves within timeout on the fleet's clock.
func (f *catchUpFleet) runUntilServing(timeout time.Duration) {
	f.t.Helper()
	target := f.hosts[0].node
	for deadline := f.now + timeout; target.GetStatus().Phase != PhaseServing; f.runSteps(1) {
		if status := target.GetStatus(); f.now > deadline {
			f.t.Fatalf("the target compared %d of %d blocks in %v, expected it to serve", status.ComparedBlocks, status.TotalBlocks, timeout)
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
