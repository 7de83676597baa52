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

// machine is one server's disk and process. It implements server.Host.
type machine struct {
	world     *world
	index     coin.ServerIndex
	fs        *memfs.FS
	bootCount int
	journal   []byte
	store     *store.Store
	// node is nil while the server is down.
	node *server.Node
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
	identityKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	node, err := server.NewNode(server.Config{
		Self: m.index, Size: fleetSize, ChannelKey: w.channelKey, Store: m.store, Host: m, Random: rand.NewChaCha8(seed), Logger: newServerLogger(m),
		IdentityKey: identityKey, ListIdentityKeys: func(coin.ServerIndex) []ed25519.PublicKey {
			return []ed25519.PublicKey{identityKey.Public().(ed25519.PublicKey)}
		},
	})
	w.requireNoError(err)
	m.node = node
	node.RestoreSubscriptions(m.journal)
	m.repeatCall(server.TickInterval, node.Tick)
	m.repeatCall(journalInterval, func() { m.journal = node.TakeSubscriptionRecords(m.journal) })
}

func (m *machine) kill() {
	m.node, m.postponed = nil, nil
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
	case m.world.findFaults(workload.Pause, m) != 0:
		m.postponed = append(m.postponed, callback)
	default:
		callback()
	}
}

func (m *machine) resume() {
	postponed := m.postponed
	m.postponed = nil
	for _, callback := range postponed {
		m.callNode(callback)
	}
}

func (m *machine) Now() time.Duration { return m.world.now }

func (m *machine) RequestFlush() {
	if m.isFlushScheduled {
		return
	}
	m.isFlushScheduled = true
	m.world.startTimer(0, func() {
		m.callNode(func() {
			m.isFlushScheduled = false
			m.world.requireNoError(m.node.Flush())
		})
	})
}

func (m *machine) SendPackets(packets []wire.Packet) {
	w := m.world
	for _, packet := range packets {
		w.carryPacket(m, packet.Endpoint.Stream != 0, w.workload.Network.ReplyLoss, func() {
			for envelope := range wire.ParseEnvelopes(packet.Data) {
				receiver := w.wallets[envelope.Client]
				if receiver.client != nil && (packet.Endpoint.Stream != 0 || receiver.passesNAT(m.index)) {
					receiver.client.HandleEnvelope(envelope)
				}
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
	w.startTimer(w.workload.GetPeerDelay(m.index, peer), func() {
		receiver.callNode(func() { receiver.node.HandlePeerMessages(m.index, [][]byte{message}) })
	})
}
