package server

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// findAuditStamp returns the stamp of the last EntryAuditDue in entries, or 0.
func findAuditStamp(entries []client.Entry) (stamp replica.Stamp) {
	for _, entry := range entries {
		if entry.Kind == client.EntryAuditDue {
			stamp = replica.Stamp(entry.Stamp)
		}
	}
	return stamp
}

// advanceStamp moves the fleet's logical clock to stamp.
func (f *walletFleet) advanceStamp(stamp replica.Stamp) {
	for _, driver := range f.drivers {
		driver.node.writer.members.GetShared().Clock.Advance(time.Duration(stamp)*replica.StampUnit, f.now)
	}
}

// restartWallet closes w, and starts a wallet from entries.
func (f *walletFleet) restartWallet(w *testWallet, entries []client.Entry) *testWallet {
	w.Close()
	w = f.openWallet(entries)
	w.Start()
	return w
}

func TestAuditIsDueAtItsStoredStampAcrossRestarts(t *testing.T) {
	t.Parallel()
	f := newWalletFleet(t, 2, time.Millisecond)
	f.startWallets(2)
	w := f.wallets[0]
	dueStamp := findAuditStamp(w.entries)
	f.setTargetNumber(1, false)
	f.advanceStamp(dueStamp - replica.Stamp(time.Minute/replica.StampUnit))
	for _, isCompacted := range []bool{false, true} {
		entries := w.entries
		if isCompacted {
			entries = w.GetEntries()
		}
		w = f.restartWallet(w, entries)
		if f.runFor(time.Second); w.requestCounts[wire.OpCheck] != 0 || findAuditStamp(w.entries) != dueStamp {
			t.Fatalf("a restart sent %d checks and left the audit due at %d, expected 0 and %d", w.requestCounts[wire.OpCheck], findAuditStamp(w.entries), dueStamp)
		}
	}
	f.advanceStamp(dueStamp)
	w = f.restartWallet(w, w.GetEntries())
	if f.awaitHeal(time.Second); findAuditStamp(w.entries) <= dueStamp {
		t.Errorf("the next audit is due at %d, expected after %d", findAuditStamp(w.entries), dueStamp)
	}
}

func TestAuditCoversAServerOnWhichTheWalletHasNoKeyCoin(t *testing.T) {
	t.Parallel()
	const coinCount = 10
	f := newWalletFleet(t, coinCount, time.Millisecond)
	f.startWallets(coinCount)
	for id := range coin.ID(coinCount) {
		f.setTargetNumber(id, false)
	}
	f.advanceStamp(findAuditStamp(f.wallets[0].entries))
	f.restartWallet(f.wallets[0], f.wallets[0].entries)
	f.awaitHeal(2 * wire.PollInterval)
}

func TestUnansweredAuditIsRepeated(t *testing.T) {
	t.Parallel()
	f := newWalletFleet(t, 2, time.Millisecond)
	f.startWallets(2)
	f.setTargetNumber(1, false)
	f.advanceStamp(findAuditStamp(f.wallets[0].entries))
	w := f.restartWallet(f.wallets[0], f.wallets[0].entries)
	w.onReply = func(*wire.Reply) { w.isOffline = true }
	f.runFor(wire.PollInterval / 2)
	if w.requestCounts[wire.OpCheck] == 0 || f.countMissingNumbers(f.size.All()) != 1 {
		t.Fatalf("the wallet sent %d checks, expected an audit that is lost", w.requestCounts[wire.OpCheck])
	}
	w.onReply, w.isOffline = nil, false
	f.awaitHeal(2 * wire.PollInterval)
}

// A wallet of format version 1 has coins without stamps, and counts of the recoveries after which it checked them.
func TestWalletWithoutStampsRepairsAWipedServer(t *testing.T) {
	t.Parallel()
	for _, kinds := range [][]client.EntryKind{{client.EntrySaved}, {client.EntrySaved, client.EntryChecked}} {
		f := newWalletFleet(t, 2, time.Millisecond)
		entries := slices.DeleteFunc(f.listSavedEntries(0, 1), func(entry client.Entry) bool { return !slices.Contains(kinds, entry.Kind) })
		for index := range entries {
			entries[index].Stamp = 0
		}
		f.wipeTarget()
		f.openWallet(entries).Start()
		if healTime := f.awaitHeal(2 * time.Second); healTime == 0 {
			t.Error("the wipe fractured no coin")
		}
	}
}

func TestRepairDoesNotReportACoinWithAnotherTagAsHealthy(t *testing.T) {
	t.Parallel()
	for serverCount, expected := range map[int]client.Health{coin.MaxServers: client.HealthUnknownCoin, 1: client.HealthFractured} {
		f := newWalletFleet(t, 2, time.Millisecond)
		for _, driver := range f.drivers[:serverCount] {
			driver.node.store.Put(1, replica.State{Report: quorum.Report{Record: quorum.Record{Generation: 1, Tag: coin.Tag{1}}, HasNumber: true}})
		}
		var repairResult *client.RepairResult
		f.openWallet(f.listSavedEntries(0, 1)).Repair(nil, 0, nil, func(result client.RepairResult, err error) {
			f.requireNoError(err)
			repairResult = &result
		})
		f.waitUntil("Repair reports", time.Minute, func() bool { return repairResult != nil })
		if len(repairResult.Unhealthy) != 1 || repairResult.Unhealthy[0].Coin != 1 || repairResult.Unhealthy[0].Health != expected || repairResult.FixedCount != 0 {
			t.Errorf("another tag on %d servers: report = %+v, expected only coin 1 as %v", serverCount, repairResult, expected)
		}
	}
}
