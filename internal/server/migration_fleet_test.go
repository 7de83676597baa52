package server

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs/memfs"
)

// migrationTimeout bounds, on the fleet's clock, a migration that nothing blocks.
const migrationTimeout = 20 * time.Second

// migrationFleet is a testFleet of 25 servers whose disks outlast their processes.
type migrationFleet struct {
	*testFleet
	disks [coin.MaxServers]*memfs.FS
	logs  [coin.MaxServers]bytes.Buffer
	// isLost, if not nil, selects further peer messages that are lost.
	isLost func(from, to coin.ServerIndex, message []byte) bool
}

// storedStamp is the stamp on the disks that putEarlierStates writes.
const storedStamp = 1000

func connectMigrationFleet(tb testing.TB) *migrationFleet {
	f := &migrationFleet{testFleet: newTestFleet(tb, coin.MaxServers)}
	f.isDropped = func(from, to coin.ServerIndex, message []byte) bool {
		return f.drivers[to].node == nil || f.isLost != nil && f.isLost(from, to, message)
	}
	return f
}

// newMigrationFleet returns stopped servers that have served together, on disks that have lost nothing.
func newMigrationFleet(tb testing.TB) *migrationFleet {
	f := connectMigrationFleet(tb)
	for server := range f.disks {
		f.disks[server] = memfs.New()
	}
	f.startServers(f.size.All())
	f.requireServing(f.size.All())
	f.stopServers(f.size.All())
	return f
}

// clone returns a fleet with copies of the disks of f, whose servers must be stopped.
func (f *migrationFleet) clone(tb testing.TB) *migrationFleet {
	cloned := connectMigrationFleet(tb)
	cloned.now = f.now
	for server, disk := range f.disks {
		cloned.disks[server] = disk.Clone(true)
	}
	return cloned
}

// selectRange returns the servers from first to before end.
func selectRange(first, end int) quorum.Set { return 1<<end - 1<<first }

func (f *migrationFleet) openStore(server coin.ServerIndex) *store.Store {
	coins, err := store.Open(store.Options{
		FS: f.disks[server], DataDirectory: "/data", RuntimeDirectory: "/run", BootID: "boot", Server: server,
	})
	f.requireNoError(err)
	return coins
}

type coinStates = map[coin.ID]replica.State

// putEarlierStates stores getStates(server) on each of the stopped servers, as the data of an earlier release.
func (f *migrationFleet) putEarlierStates(servers quorum.Set, getStates func(coin.ServerIndex) coinStates) {
	for server := range servers.Members() {
		coins := f.openStore(server)
		coins.SetWitness(coins.GetIntactIncarnation())
		for id, state := range getStates(server) {
			coins.Put(id, state)
		}
		coins.PutStamp(storedStamp)
		coins.PutNeedsMigration(true)
		f.requireNoError(coins.Close())
	}
}

// putEarlierCoin is putEarlierStates for coin 0 on all servers.
func (f *migrationFleet) putEarlierCoin(states [coin.MaxServers]replica.State) {
	f.putEarlierStates(f.size.All(), func(server coin.ServerIndex) coinStates {
		return coinStates{0: states[server]}
	})
}

func (f *migrationFleet) startServers(servers quorum.Set) {
	f.now += TickInterval // It seeds each process.
	for server := range servers.Members() {
		logger := slog.New(slog.NewTextHandler(&f.logs[server], nil))
		f.startProcess(Config{Self: server, Store: f.openStore(server), Logger: logger})
	}
}

func (f *migrationFleet) stopServers(servers quorum.Set) {
	for server := range servers.Members() {
		driver := f.drivers[server]
		f.requireNoError(errors.Join(driver.node.Flush(), driver.node.store.Close()))
		driver.node, driver.queues = nil, messageQueues{}
	}
}

// crashServers lets each of servers handle its input and a tick, and then cuts its power before the sync.
func (f *migrationFleet) crashServers(servers quorum.Set) {
	for server := range servers.Members() {
		driver := f.drivers[server]
		for from, messages := range driver.takeQueues() {
			driver.node.HandlePeerMessages(coin.ServerIndex(from), messages)
		}
		driver.node.Tick()
		driver.node, driver.queues = nil, messageQueues{}
		f.restoreDisk(server, f.disks[server].Clone(false))
	}
}

// restoreDisk gives the stopped server a copy of snapshot, without a witness.
func (f *migrationFleet) restoreDisk(server coin.ServerIndex, snapshot *memfs.FS) {
	f.disks[server] = snapshot.Clone(true)
	_ = f.disks[server].Remove("/run/witness") // An empty or crashed disk has none.
}

// findServers returns the running servers that satisfy predicate.
func (f *migrationFleet) findServers(predicate func(*Node) bool) (servers quorum.Set) {
	for _, driver := range f.drivers {
		if driver.node != nil && predicate(driver.node) {
			servers = servers.With(driver.self)
		}
	}
	return servers
}

func isServing(node *Node) bool { return node.writer.members.IsServing() }

func isMigrating(node *Node) bool { return node.store.NeedsMigration() }

// runUntil fails unless condition holds within migrationTimeout.
func (f *migrationFleet) runUntil(description string, condition func() bool) {
	f.tb.Helper()
	for deadline := f.now + migrationTimeout; !condition(); f.runSteps(1) {
		if f.now > deadline {
			first := f.findServers(func(node *Node) bool { return !isServing(node) }).First() % coin.MaxServers
			f.tb.Fatalf("no end of the wait until %s; server %d has logged:\n%s", description, first, &f.logs[first])
		}
	}
}

func (f *migrationFleet) requireServing(servers quorum.Set) {
	f.tb.Helper()
	f.runUntil("the servers serve", func() bool { return servers&^f.findServers(isServing) == 0 })
}

// requireLogged fails unless one line in the log of server has every one of texts.
func (f *migrationFleet) requireLogged(server coin.ServerIndex, texts ...string) {
	f.tb.Helper()
	for line := range bytes.Lines(f.logs[server].Bytes()) {
		if !slices.ContainsFunc(texts, func(text string) bool { return !bytes.Contains(line, []byte(text)) }) {
			return
		}
	}
	f.tb.Fatalf("server %d has logged no line with %q:\n%s", server, texts, &f.logs[server])
}

// requireRecord fails unless coin id is idle at record on all servers, and has record's AN on those in withNumber.
func (f *migrationFleet) requireRecord(id coin.ID, record quorum.Record, withNumber quorum.Set) {
	f.tb.Helper()
	for _, driver := range f.drivers {
		state := driver.node.store.Get(id)
		isNumberCorrect := state.HasNumber && state.Number == deriveTestNumber(record) ||
			!state.HasNumber && !withNumber.Has(driver.self)
		if state.Record != record || !state.IsIdle() || !isNumberCorrect {
			f.tb.Fatalf("coin %d on server %d is %+v, expected it idle at %+v, and an AN on servers %b",
				id, driver.self, state, record, withNumber)
		}
	}
}

func buildRecord(generation coin.Generation, owner byte) quorum.Record {
	return quorum.Record{Generation: generation, Tag: coin.Tag{owner, byte(generation)}}
}

func deriveTestNumber(record quorum.Record) coin.AuthenticityNumber {
	return coin.AuthenticityNumber{record.Tag[0], record.Tag[1], 1}
}

// buildHolder returns the state of a server that has record and its AN.
func buildHolder(record quorum.Record) replica.State {
	if record.Generation == 0 {
		return replica.State{}
	}
	return replica.State{Report: quorum.Report{Record: record, HasNumber: true}, Number: deriveTestNumber(record)}
}

// buildVoter returns the state of a holder of spent that has voted for next in round, as an earlier release stores it.
func buildVoter(spent, next quorum.Record, round quorum.Round) replica.State {
	state := buildHolder(spent)
	state.Round, state.VoteRound, state.HasVote, state.Vote = round, round, true, next.Tag
	state.SetVoteNumber(deriveTestNumber(next))
	return state
}

// assignStates gives each of servers state.
func assignStates(states *[coin.MaxServers]replica.State, servers quorum.Set, state replica.State) {
	for server := range servers.Members() {
		states[server] = state
	}
}
