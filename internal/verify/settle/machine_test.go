package settle

import (
	"crypto/ed25519"
	"math/rand/v2"
	"strconv"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

const (
	dataDirectory   = "/data"
	journalInterval = 500 * time.Millisecond
)

// machine is one server's disk and process. It implements server.Driver.
type machine struct {
	world     *world
	index     coin.ServerIndex
	fs        *memfs.FS
	bootCount int
	journal   []byte
	store     *store.Store
	// node is nil while the server is down.
	node *server.Node
	// processor is nil while the server is down, and in a world without service times.
	processor *processor
	// flushedPosition is the store's position at the last flush.
	flushedPosition uint64
	// postponed holds the calls that wait for the end of a pause.
	postponed        []func()
	isFlushScheduled bool
}

func newMachine(w *world, index coin.ServerIndex) *machine {
	m := &machine{world: w, index: index, fs: memfs.New()}
	m.openStore()
	return m
}

func (m *machine) openStore() {
	var err error
	m.store, err = store.Open(store.Options{FS: m.fs, DataDirectory: dataDirectory, RuntimeDirectory: "/run", BootID: strconv.Itoa(m.bootCount + 1), Server: m.index})
	m.world.requireNoError(err)
}

func (m *machine) runNode() {
	w := m.world
	var seed [32]byte
	_, _ = w.secrets.Read(seed[:])
	m.isFlushScheduled = false
	if w.capacity != nil {
		m.processor = newProcessor(m)
	}
	identityKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	node, err := server.NewNode(server.Config{
		Self: m.index, Size: fleetSize, ChannelKey: w.channelKey, Store: m.store, Driver: m, Random: rand.NewChaCha8(seed), Logger: newServerLogger(m),
		IdentityKey: identityKey, ListIdentityKeys: func(coin.ServerIndex) []ed25519.PublicKey {
			return []ed25519.PublicKey{identityKey.Public().(ed25519.PublicKey)}
		},
	})
	w.requireNoError(err)
	m.node = node
	node.RestoreSubscriptions(m.journal)
	m.repeatCall(server.TickInterval, func() {
		m.processor.chargeTime("ticks", tickCost)
		node.Tick()
	})
	m.repeatCall(journalInterval, func() { m.journal = node.TakeSubscriptionRecords(m.journal) })
}

func (m *machine) kill() {
	m.node, m.processor, m.postponed = nil, nil, nil
	m.world.disruptionCount++
	m.fs.Crash(m.world.random)
}

// repeatCall calls callback at each interval until the current process ends.
func (m *machine) repeatCall(interval time.Duration, callback func()) {
	node := m.node
	m.world.startTimer(interval, func() {
		m.callNode(func() {
			if m.node == node {
				callback()
				m.repeatCall(interval, callback)
			}
		})
	})
}

// callNode runs callback if the server has a process, and once that is not paused.
func (m *machine) callNode(callback func()) {
	switch {
	case m.node == nil:
	case m.processor != nil:
		m.processor.submitTask(callback)
	case m.isPaused():
		m.postponed = append(m.postponed, callback)
	default:
		callback()
	}
}

func (m *machine) isPaused() bool { return m.world.findFaults(workload.Pause, m) != 0 }

func (m *machine) receivePacket(packet wire.Packet) {
	switch {
	case m.processor == nil:
		m.callNode(func() { m.node.HandlePackets([]wire.Packet{packet}) })
	case packet.Endpoint.Stream == 0:
		m.processor.socket.push(packet)
	default:
		m.processor.streams.push(packet)
	}
}

func (m *machine) receivePeerMessage(peer coin.ServerIndex, message []byte) {
	if m.processor == nil {
		m.callNode(func() { m.node.HandlePeerMessages(peer, [][]byte{message}) })
		return
	}
	m.processor.links[peer][wire.GetPeerClass(message)].push(message)
}

func (m *machine) resume() {
	if m.processor != nil {
		m.processor.resumeTasks()
	}
	postponed := m.postponed
	m.postponed = nil
	for _, callback := range postponed {
		m.callNode(callback)
	}
}

func (m *machine) Now() time.Duration { return m.world.now }

// getSyncTime returns the delay of the next flush. Unlike a real sync, that flush also covers the changes in between.
func (m *machine) getSyncTime() time.Duration {
	w := m.world
	if w.capacity == nil || m.store.Position() == m.flushedPosition {
		return 0
	}
	syncTime, slowDisks := w.capacity.syncTime, w.findFaults(workload.SlowDisk, m)
	for index, fault := range w.workload.Faults {
		if slowDisks&(1<<index) != 0 {
			syncTime += fault.Delay.Duration()
		}
	}
	return syncTime
}

func (m *machine) RequestFlush() {
	if m.isFlushScheduled {
		return
	}
	m.isFlushScheduled = true
	m.world.startTimer(m.getSyncTime(), func() {
		m.callNode(func() {
			m.isFlushScheduled, m.flushedPosition = false, m.store.Position()
			m.processor.chargeTime("flushes", flushCost)
			m.world.requireNoError(m.node.Flush())
		})
	})
}

func (m *machine) SendPackets(packets []wire.Packet) {
	w := m.world
	for _, packet := range packets {
		delay := m.processor.chargePacket("replies", packet.Data)
		w.carryPacket(m, delay, packet.Endpoint.Stream != 0, w.workload.Network.ReplyLoss, func() {
			for envelope := range wire.ParseEnvelopes(packet.Data) {
				w.deliverEnvelope(m, envelope, packet.Endpoint.Stream != 0)
			}
		})
	}
}

func (m *machine) SendPeer(peer coin.ServerIndex, message []byte, _ bool) {
	w, receiver := m.world, m.world.machines[peer]
	if w.findFaults(workload.Partition, m) != w.findFaults(workload.Partition, receiver) {
		w.disruptionCount++
		return
	}
	delay := m.processor.chargeMessage(message) + w.workload.GetPeerDelay(m.index, peer)
	if w.classDelays != nil {
		delay += w.classDelays[m.index][peer][wire.GetPeerClass(message)]
	}
	w.startTimer(delay, func() { receiver.receivePeerMessage(m.index, message) })
}
