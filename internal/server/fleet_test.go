package server

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

// testFleet connects Nodes in memory on a manual clock. runSteps runs them all
// with a message delay of one tick, and runServer runs one without a delay.
type testFleet struct {
	tb      testing.TB
	size    quorum.Size
	now     time.Duration
	drivers []*testDriver
	// isConcurrent makes runSteps deliver each link's messages on a goroutine of its own.
	isConcurrent bool
	// isDropped, if not nil, selects the peer messages that are lost.
	isDropped func(from, to coin.ServerIndex, message []byte) bool

	// mutex serializes the sends of concurrent deliveries.
	mutex sync.Mutex
}

var identityKeys = func() (keys [coin.MaxServers]ed25519.PrivateKey) {
	for server := range keys {
		seed := [ed25519.SeedSize]byte{1, byte(server)}
		keys[server] = ed25519.NewKeyFromSeed(seed[:])
	}
	return keys
}()

func listIdentityKeys(server coin.ServerIndex) []ed25519.PublicKey {
	return []ed25519.PublicKey{identityKeys[server].Public().(ed25519.PublicKey)}
}

// messageQueues holds one Node's undelivered peer messages, indexed by sender.
type messageQueues [coin.MaxServers][][]byte

// testDriver is the Driver of one Node, and counts its peer traffic and the time spent in its calls.
type testDriver struct {
	fleet *testFleet
	self  coin.ServerIndex
	// node and its Config.Random are nil until startProcess.
	node   *Node
	random *lockedReader
	queues messageQueues
	// packets holds the undelivered packets for wallets.
	packets []wire.Packet

	sentBytes, receivedBytes, messageCount int
	busyNanoseconds                        atomic.Int64
}

func (h *testDriver) Now() time.Duration { return h.fleet.now }

func (*testDriver) RequestFlush() {}

func (h *testDriver) SendPackets(packets []wire.Packet) {
	h.fleet.mutex.Lock()
	defer h.fleet.mutex.Unlock()
	h.packets = append(h.packets, packets...)
}

func (h *testDriver) SendPeer(peer coin.ServerIndex, message []byte, _ bool) {
	f, receiver := h.fleet, h.fleet.drivers[peer]
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isDropped != nil && f.isDropped(h.self, peer, message) {
		return
	}
	receiver.queues[h.self] = append(receiver.queues[h.self], message)
	h.sentBytes += len(message)
	h.messageCount++
	receiver.receivedBytes += len(message)
	receiver.messageCount++
}

func (h *testDriver) measureCall(call func()) {
	start := time.Now()
	call()
	h.busyNanoseconds.Add(int64(time.Since(start)))
}

// getBusyTime returns the real time spent in measureCall.
func (h *testDriver) getBusyTime() time.Duration { return time.Duration(h.busyNanoseconds.Load()) }

// takeQueues removes and returns the undelivered messages. No Node may run concurrently.
func (h *testDriver) takeQueues() (queues messageQueues) {
	queues, h.queues = h.queues, queues
	return queues
}

// newTestFleet returns size hosts without Nodes.
func newTestFleet(tb testing.TB, size quorum.Size) *testFleet {
	f := &testFleet{tb: tb, size: size}
	for server := range size.All().Members() {
		f.drivers = append(f.drivers, &testDriver{fleet: f, self: server})
	}
	return f
}

func (f *testFleet) requireNoError(err error) {
	f.tb.Helper()
	if err != nil {
		f.tb.Fatal(err)
	}
}

// openEmptyStore returns a store for server on a new disk in memory.
func (f *testFleet) openEmptyStore(server coin.ServerIndex) *store.Store {
	coins, err := store.Open(store.Options{FS: memfs.New(), DataDirectory: "/data", RuntimeDirectory: "/run", Server: server})
	f.requireNoError(err)
	f.tb.Cleanup(func() { _ = coins.Close() })
	return coins
}

// startProcess starts a Node with the fleet's Size and Driver, which replaces any earlier one of config.Self.
func (f *testFleet) startProcess(config Config) *Node {
	config.Size, config.Driver = f.size, f.drivers[config.Self]
	config.IdentityKey, config.ListIdentityKeys = identityKeys[config.Self], listIdentityKeys
	random := &lockedReader{reader: rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, config.Self, f.now)))}
	config.Random, f.drivers[config.Self].random = random, random
	node, err := NewNode(config)
	f.requireNoError(err)
	f.drivers[config.Self].node = node
	return node
}

// runSteps runs a fleet without wallets. Each step advances the clock by one tick, delivers the
// messages of the previous step, then ticks and flushes every Node. The flushes are not measured.
func (f *testFleet) runSteps(stepCount int) {
	for range stepCount {
		f.now += TickInterval
		var queues [coin.MaxServers]messageQueues
		for _, driver := range f.drivers {
			if queues[driver.self] = driver.takeQueues(); len(driver.packets) > 0 {
				f.tb.Fatalf("server %d sent %d packets to wallets, expected 0", driver.self, len(driver.packets))
			}
		}
		var deliveries sync.WaitGroup
		for _, driver := range f.drivers {
			for from, messages := range queues[driver.self] {
				deliver := func() {
					driver.measureCall(func() { driver.node.HandlePeerMessages(coin.ServerIndex(from), messages) })
				}
				if len(messages) > 0 && f.isConcurrent {
					deliveries.Go(deliver)
				} else if len(messages) > 0 {
					deliver()
				}
			}
		}
		for _, driver := range f.drivers {
			if driver.node != nil {
				driver.measureCall(driver.node.Tick)
				if err := driver.node.Flush(); err != nil {
					f.tb.Error(err)
				}
			}
		}
		deliveries.Wait()
	}
}

// runServer delivers requests and all queued messages to server, ticks and flushes it, and returns
// its packets for wallets. It measures all but the store's flush, and does not advance the clock.
func (f *testFleet) runServer(server coin.ServerIndex, requests []wire.Packet) (replies []wire.Packet) {
	driver := f.drivers[server]
	queues := driver.takeQueues()
	driver.measureCall(func() {
		for packets := range slices.Chunk(requests, 16) {
			driver.node.HandlePackets(packets)
		}
		for from, messages := range queues {
			if len(messages) > 0 {
				driver.node.HandlePeerMessages(coin.ServerIndex(from), messages)
			}
		}
		driver.node.Tick()
	})
	_, err := driver.node.store.Flush()
	f.requireNoError(err)
	driver.measureCall(func() { f.requireNoError(driver.node.Flush()) })
	replies, driver.packets = driver.packets, nil
	return replies
}

// lockedReader makes a seeded generator safe for concurrent deliveries.
type lockedReader struct {
	mutex  sync.Mutex
	reader io.Reader
}

func (r *lockedReader) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reader.Read(buffer)
}
