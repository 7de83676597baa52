package server

import (
	"math"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/transfer"
	"example.com/lodestone/internal/wire"
)

const corruptPeer coin.ServerIndex = coin.MaxServers - 1

// rebootInTurn restarts each of servers on its own disk without a witness, and waits until it serves.
func (f *walletFleet) rebootInTurn(servers quorum.Set) {
	for server := range servers.Members() {
		node := f.startProcess(Config{Self: server, Store: f.drivers[server].node.store, ChannelKey: f.channelKey})
		f.waitUntil("the rebooted server serves", time.Minute, node.writer.members.IsServing)
	}
}

// requireSpendable requires that coin 0 passes on every server but corruptPeer, and that its owner can rotate it.
func (f *walletFleet) requireSpendable() {
	f.tb.Helper()
	for _, driver := range f.drivers[:corruptPeer] {
		if state := driver.node.store.Get(0); state.Record != f.records[0] || state.Classify(1) != replica.ResultPass || state.Round != 0 {
			f.tb.Fatalf("server %d has %+v, expected the owner's record to pass in round 0", driver.self, state.Report)
		}
	}
	var results []client.TransferResult
	f.openWallet(f.listSavedEntries(0, 1)).Rotate([]coin.ID{0}, 1, time.Second, func(r []client.TransferResult, _ error) { results = r })
	f.waitUntil("the rotation is saved", 2*time.Second, func() bool { return len(results) == 1 && results[0].Outcome == client.OutcomeSaved })
}

func (f *testFleet) hasConflict() bool {
	return slices.ContainsFunc(f.drivers, func(driver *testDriver) bool { return driver.node.GetStatus().HasConflict })
}

func TestCorruptRecordRaisesAnAlertAndDoesNotSpreadThroughReboots(t *testing.T) {
	for name, corrupt := range map[string]func(*quorum.Record){
		"generation": func(record *quorum.Record) { record.Generation ^= 1 << 8 },
		"root":       func(record *quorum.Record) { record.Tag[0] ^= 1 },
		"memo":       func(record *quorum.Record) { record.Tag[len(record.Tag)-1] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newWalletFleet(t, 2, time.Millisecond)
			state := f.drivers[corruptPeer].node.store.Get(0)
			corrupt(&state.Record)
			f.drivers[corruptPeer].node.store.Put(0, state)
			f.rebootInTurn(f.size.All().Select(f.size.Quorum(), 0))
			f.waitUntil("a server reports the conflict", time.Minute, f.hasConflict)
			f.requireSpendable()
		})
	}
}

func TestConflictEndsWhenTheCorruptDiskIsReplaced(t *testing.T) {
	f := newWalletFleet(t, 2, time.Millisecond)
	f.drivers[corruptPeer].node.store.Put(0, computeIdleState(0, 2))
	f.waitUntil("a server reports the conflict", time.Minute, f.hasConflict)
	f.startProcess(Config{Self: corruptPeer, Store: f.openEmptyStore(corruptPeer), ChannelKey: f.channelKey})
	f.waitUntil("no server reports a conflict", 5*time.Second, func() bool { return !f.hasConflict() })
}

func TestOnePeerNeitherRaisesARoundNorEndsItAtOnce(t *testing.T) {
	f := newWalletFleet(t, 2, time.Millisecond)
	for flags := range 4 {
		request := wire.EncodePeerMessage(&wire.Close{
			Exchange: f.drivers[corruptPeer].node.writer.members.NewExchange(), HasLeft: flags&1 != 0, IsChecked: flags&2 != 0,
			Rounds: []quorum.Proposal{{Record: f.records[0], Round: math.MaxUint32}},
		})
		for _, driver := range f.drivers[:corruptPeer] {
			driver.node.HandlePeerMessages(corruptPeer, [][]byte{request, request})
		}
	}
	f.requireSpendable()
}

func TestOnePeerCannotFillTheStoreWithRounds(t *testing.T) {
	f := newWalletFleet(t, 2, time.Millisecond)
	request := &wire.Close{Exchange: f.drivers[corruptPeer].node.writer.members.NewExchange(), IsChecked: true}
	for block := range coin.ID(wire.MaxRequestCoins) {
		request.Rounds = append(request.Rounds, quorum.Proposal{Coin: (block + 1) * wire.BlockSize})
	}
	for range 2 {
		f.runFor(time.Second / 2)
		f.drivers[0].node.HandlePeerMessages(corruptPeer, [][]byte{wire.EncodePeerMessage(request)})
	}
	if count := f.drivers[0].node.GetStatus().Counters.RoundAdvances; count != transfer.MaxCreatedBlocks {
		t.Errorf("the server closed a round in %d empty blocks, expected %d", count, transfer.MaxCreatedBlocks)
	}
}
