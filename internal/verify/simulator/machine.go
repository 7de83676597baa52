package simulator

import (
	"cmp"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs/memfs"
)

const (
	dataDirectory    = "/data"
	runtimeDirectory = "/run"
	// checkpointLogBytes is small enough that a few changes start a checkpoint.
	checkpointLogBytes = 4096
	snapshotSlotCount  = 3
)

// CrashKind says what a server loses when its process ends.
type CrashKind uint8

// The crash kinds. Each loses what the one before it does.
const (
	// crashProcess loses memory.
	crashProcess CrashKind = iota
	// crashDisk also drops or tears unsynced writes.
	crashDisk
	// crashPower also loses the witness and restarts the boot clock.
	crashPower
	crashKindCount
)

// diskHistory is what the checks know about a disk. It is copied with the disk.
type diskHistory struct {
	// lineage and states are the last synced values.
	lineage replica.Lineage
	states  [maxCoinCount]replica.State
	// needsMigration is as in serverView.
	needsMigration bool
	// coveredIDs holds the incarnations that this disk has lived through, or because of which it was discarded.
	coveredIDs []uint64
}

type snapshot struct {
	fs      *memfs.FS
	history diskHistory
}

// machine is one server's disk, clock and process.
type machine struct {
	world *world
	index coin.ServerIndex
	fs    *memfs.FS
	// process is nil while the server is down.
	process   *process
	bootCount int
	// clockOffset is the boot clock minus the true time.
	clockOffset time.Duration
	// flushDelay is the longest wait between RequestFlush and Flush.
	flushDelay time.Duration
	// loadDelay is 0, or the longest time that a start without a valid witness takes to load each segment.
	loadDelay time.Duration
	// armedCrash is the kind of the crash that fs.CrashAt has scheduled.
	armedCrash CrashKind
	snapshots  [snapshotSlotCount]*snapshot
	// subscriptionRecords stands for both copies of the subscription journal.
	subscriptionRecords []byte

	// relays holds the latest process of each of the server's separate relays, or nil.
	relays [relaysPerServer]*relayProcess

	// standby is nil before the first failover.
	standby *standby
	// resumedID is the incarnation of the machine that the last failback returned to, or 0.
	// isResumedIDStale means that the other machine had served under an ID that this one lacked.
	resumedID        uint64
	isResumedIDStale bool
	// witnessID is the incarnation of the last serving process that ended on this machine, whatever disk it has now.
	witnessID uint64

	// succession is nil unless the server has been replaced.
	succession *succession
	// peerKeys holds the latest key that each peer has sent for its tickets.
	peerKeys [coin.MaxServers][32]byte

	history diskHistory
	// lastServedID is the last incarnation under which the server served, from any disk.
	lastServedID uint64
	// foreignIDs holds the current incarnation of each foreign disk that the server was given.
	// A snapshot can bring back an earlier one.
	foreignIDs []uint64
	// writtenPosition is where the server's last write to a log ended, on any disk.
	writtenPosition uint64
	// wasRolledBack means that the disk was replaced after the server last began to serve.
	wasRolledBack bool
	// isLost marks the coins that count toward the rollback bound.
	isLost [maxCoinCount]bool
}

func (m *machine) getStoreOptions() store.Options {
	return store.Options{
		FS: m.fs, DataDirectory: dataDirectory, RuntimeDirectory: runtimeDirectory, BootID: store.BindBootID(strconv.Itoa(m.bootCount), m.world.directoryID),
		Fleet: fleetID, Server: m.index, CheckpointLogBytes: checkpointLogBytes,
	}
}

func (m *machine) isServing() bool { return m.process != nil && m.process.view.isServing }

// start starts a process, or resumes the one that exists.
func (m *machine) start() {
	if m.process != nil {
		m.process.resume()
		return
	}
	w := m.world
	w.logf("S%d starts", m.index)
	opened, load, err := m.openStore()
	if err != nil {
		m.handleDiskError(err)
		return
	}
	if damage := opened.GetDamage(); damage != nil && !m.isFaulty() && !m.wasRolledBack {
		w.fail(ErrSafety, "S%d found damage on a disk that only crashed: %v", m.index, damage)
	}
	p := &process{machine: m, store: opened, load: load}
	m.process = p
	w.checker.observeLoad(p)
	m.fs.SetHook(p.observeDiskOperation)
	p.node, err = server.NewNode(server.Config{
		Self: m.index, Size: w.layout.Size, Fleet: fleetID, MintKey: mintKey.Public().(ed25519.PublicKey),
		IdentityKey: m.getSigner().Key, ListIdentityKeys: w.listIdentityKeys,
		ChannelKey: m.getChannelKey(), Store: opened, Driver: p, Random: rand.NewChaCha8(w.drawSeed()), HeartbeatInterval: heartbeatInterval,
		Logger: cmp.Or(w.serverLogger, slog.New(slog.NewTextHandler(&p.errorLog, &slog.HandlerOptions{Level: slog.LevelError}))),
	})
	if err != nil {
		m.process = nil
		w.fail(ErrSafety, "S%d cannot start: %v", m.index, err)
		return
	}
	p.node.RestoreSubscriptions(m.subscriptionRecords)
	w.checker.observeProcess(p)
	if p.view.isServing && p.view.position < m.writtenPosition {
		w.fail(ErrSafety, "S%d serves without recovery from log position %d, but has written up to %d", m.index, p.view.position, m.writtenPosition)
	}
	p.resume()
	w.queue.schedule(w.drawDuration(time.Millisecond), p.tick)
	if load != nil {
		p.scheduleLoad(0)
	}
}

// crash ends the process, if there is one, and applies kind to the machine.
func (m *machine) crash(kind CrashKind) {
	w := m.world
	w.logf("S%d crashes (kind %d)", m.index, kind)
	w.syncCount++
	if m.process != nil && m.process.hasEarlyFix && !m.isServing() {
		w.coverage[pathCrashAfterEarlyFix]++
	}
	if m.isServing() {
		m.witnessID = m.history.lineage.Current
	}
	m.process = nil
	m.fs.SetHook(nil)
	if kind == crashProcess {
		m.fs.Kill()
		return
	}
	m.fs.Crash(w.random)
	if kind == crashPower {
		m.bootCount++
		m.clockOffset = w.drawDuration(time.Minute) - w.queue.now
	}
}

// handleDiskError ends a process that reached an armed crash. The server stays down.
func (m *machine) handleDiskError(err error) {
	err = m.restartAfterDamage(err)
	if err == nil {
		return
	}
	if !m.fs.IsCrashed() {
		m.world.fail(ErrSafety, "S%d failed without an injected fault: %v", m.index, err)
	}
	m.world.coverage[pathCrashInDiskOperation]++
	m.crash(m.armedCrash)
}

func (m *machine) takeSnapshot() *snapshot { return &snapshot{m.fs.Clone(true), m.history} }

// markLost counts the server toward the rollback bound. It does nothing, and returns
// false, if that would exceed the bound and the world does not allow it.
func (m *machine) markLost() bool {
	w := m.world
	for _, id := range w.layout.getCoins() {
		lostCount := 1
		for _, other := range w.machines {
			if other != m && other.isLost[getCoinIndex(id)] {
				lostCount++
			}
		}
		if lostCount > getRollbackBound(w.layout.Size) && !w.exceedsRollbackBound {
			w.failExpectation("a rollback of S%d would make %d servers count as having lost coin %d", m.index, lostCount, id)
			return false
		}
	}
	for index := range m.isLost {
		m.isLost[index] = true
	}
	return true
}

// rollBack crashes the server and replaces its data directory with source, or
// erases it if source is nil, provided that markLost succeeds.
func (m *machine) rollBack(source *snapshot) {
	if !m.markLost() {
		return
	}
	m.crash(crashProcess)
	m.world.coverage[pathRollback]++
	m.wasRolledBack, m.history = true, diskHistory{}
	if source == nil {
		m.fs.RemoveAll(dataDirectory)
		return
	}
	m.fs.ReplaceDirectory(dataDirectory, source.fs)
	m.history = source.history
	m.noteRestoredWitness()
}

// receive hands a message to the process. A paused process gets it on resuming.
func (m *machine) receive(handle func(*process)) {
	if p := m.process; p != nil {
		p.call(handle)
	}
}
