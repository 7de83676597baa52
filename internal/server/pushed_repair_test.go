package server

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

// restorableFleet is a walletFleet whose repairTarget can lose its newest ANs.
// Each wallet has an old even coin and a recent odd one.
type restorableFleet struct {
	*walletFleet
	options store.Options
}

func newRestorableFleet(t *testing.T, walletCount int) *restorableFleet {
	f := newRestorableServers(t, walletCount)
	f.startRestorableWallets(walletCount)
	return f
}

func newRestorableServers(t *testing.T, walletCount int) *restorableFleet {
	f := &restorableFleet{walletFleet: newWalletFleet(t, 2*walletCount, time.Millisecond)}
	f.options = store.Options{FS: memfs.New(), DataDirectory: "/data", RuntimeDirectory: "/run", Server: repairTarget}
	coins := f.openTargetStore()
	for id := range coin.ID(2 * walletCount) {
		coins.Put(id, f.drivers[repairTarget].node.store.Get(id))
	}
	f.startProcess(Config{Self: repairTarget, Store: coins, ChannelKey: f.channelKey})
	f.waitUntil("all servers serve", time.Minute, f.isServing)
	f.runFor(time.Second)
	return f
}

func (f *restorableFleet) startRestorableWallets(walletCount int) {
	for index := range coin.ID(walletCount) {
		entries := f.listSavedEntries(2*index, 2*index+1)
		old, recent := &entries[len(entries)-2], &entries[len(entries)-1]
		old.Stamp, recent.Stamp = 0, recent.Stamp+uint32(time.Minute/replica.StampUnit)
		f.openWallet(entries).Start()
	}
	f.runFor(time.Second)
}

func (f *restorableFleet) openTargetStore() *store.Store {
	coins, err := store.Open(f.options)
	f.requireNoError(err)
	f.tb.Cleanup(func() { _ = coins.Close() })
	return coins
}

// restoreTarget restarts repairTarget without its witness and without the ANs of the recent coins.
func (f *restorableFleet) restoreTarget() {
	for index := range coin.ID(len(f.wallets)) {
		f.setTargetNumber(2*index+1, false)
	}
	f.requireNoError(f.drivers[repairTarget].node.Flush())
	f.requireNoError(f.drivers[repairTarget].node.store.Close())
	f.options.RuntimeDirectory += "-next"
	f.startProcess(Config{Self: repairTarget, Store: f.openTargetStore(), ChannelKey: f.channelKey})
	if missingCount := f.countMissingNumbers(f.size.All()); missingCount != len(f.wallets) {
		f.tb.Fatalf("the restore fractured %d coins, expected %d", missingCount, len(f.wallets))
	}
}

func (f *restorableFleet) countUnconfirmedWallets() (count int) {
	for _, w := range f.wallets {
		if !w.isConfirmed() {
			count++
		}
	}
	return count
}

// startPushedStorm restores the target of a fleet whose relays have more repairs than credit, and awaits the heal.
func startPushedStorm(t *testing.T) (f *restorableFleet, packetCount int) {
	f = newRestorableFleet(t, 3000)
	for _, w := range f.wallets {
		w.carryPacket = func(_ coin.ServerIndex, _ int, deliver func()) {
			packetCount++
			deliver()
		}
	}
	f.restoreTarget()
	f.awaitHeal(2 * time.Second)
	f.runFor(time.Second)
	return f, packetCount
}

func TestStormTakesTwoDatagramsForEachFixAndIsConfirmedByTheNextPoll(t *testing.T) {
	t.Parallel()
	f, packetCount := startPushedStorm(t)
	// The first results precede the backlog, and are pushed.
	if limit := len(f.wallets) * 22 / 10; packetCount > limit {
		t.Errorf("%d wallets exchanged %d packets, expected at most %d", len(f.wallets), packetCount, limit)
	}
	index := slices.IndexFunc(f.wallets, func(w *testWallet) bool { return !w.isConfirmed() })
	if index < 0 {
		t.Fatal("no result was deferred")
	}
	hasRepaired := false
	f.wallets[index].Repair(nil, 0, nil, func(result client.RepairResult, err error) {
		hasRepaired = err == nil && len(result.Unhealthy) == 0
	})
	f.waitUntil("a caller of Repair has its answer", time.Second, func() bool { return hasRepaired })
	f.runFor(wire.PollInterval)
	for _, w := range f.wallets {
		if !w.isConfirmed() || w.requestCounts[wire.OpFix] != 1 || w.requestCounts[wire.OpCollect] != 0 {
			t.Fatalf("wallet %d has the request counts %v, expected one confirmed fix and no collection", w.id,
				w.requestCounts)
		}
	}
}

func TestSecondRestoreBeforeTheResultsIsRepairedAtOnce(t *testing.T) {
	t.Parallel()
	f, _ := startPushedStorm(t)
	if f.countUnconfirmedWallets() == 0 {
		t.Fatal("no result was deferred")
	}
	f.restoreTarget()
	f.awaitHeal(2 * time.Second)
}

// The packets are the tickets, the fix and the result. A burst also loses their repetitions.
func TestPushedRepairSurvivesTheLossOfEachPacket(t *testing.T) {
	t.Parallel()
	f := newRestorableFleet(t, 1)
	w := f.wallets[0]
	for name, isLost := range map[string]func(index int) bool{
		"first tickets":      func(index int) bool { return index == 0 },
		"first fix":          func(index int) bool { return index == 1 },
		"all pushed tickets": func(index int) bool { return index < 3 },
		"all pushed fixes":   func(index int) bool { return index < 6 && index%2 == 1 },
	} {
		index, lostCount := -1, 0
		w.carryPacket = func(_ coin.ServerIndex, _ int, deliver func()) {
			index++
			if isLost(index) {
				lostCount++
			} else {
				deliver()
			}
		}
		f.restoreTarget()
		if f.awaitHeal(2 * time.Second); lostCount == 0 {
			t.Errorf("%s: no packet was lost", name)
		}
		f.waitUntil("the wallet has its result", time.Second, w.isConfirmed)
		f.runFor(3 * time.Second)
	}
}

func TestPushedRepairSurvivesTheLossOfItsRelay(t *testing.T) {
	t.Parallel()
	f := newRestorableFleet(t, 1)
	w, hasRestarted := f.wallets[0], false
	w.carryPacket = func(server coin.ServerIndex, _ int, deliver func()) {
		if w.requestCounts[wire.OpFix] == 1 && !hasRestarted {
			hasRestarted = true
			f.startProcess(Config{Self: server, Store: f.drivers[server].node.store, ChannelKey: f.channelKey})
		}
		deliver()
	}
	f.restoreTarget()
	if f.awaitHeal(2 * time.Second); !hasRestarted || w.requestCounts[wire.OpCollect] == 0 {
		t.Errorf("hasRestarted = %t with the request counts %v, expected a request after the restart", hasRestarted,
			w.requestCounts)
	}
}

// After the pause, the wallet runs its overdue timers either before or after it reads its socket.
func TestPausedWalletSendsNoFixForTicketsThatExpiredInItsSocket(t *testing.T) {
	t.Parallel()
	for _, readsFirst := range []bool{false, true} {
		f := newRestorableServers(t, 1)
		driver := &pausableDriver{}
		f.startRestorableWallets(1)
		w := f.wallets[0]
		w.Close()
		config := w.buildConfig()
		driver.testWallet, config.Driver = w, driver
		w.Client = client.New(config, slices.Values(w.entries))
		w.handleEnvelope = w.HandleEnvelope
		w.Start()
		f.runFor(time.Second)

		var packets []func()
		carryPacket := w.carryPacket
		driver.isPaused = true
		w.carryPacket = func(_ coin.ServerIndex, _ int, deliver func()) { packets = append(packets, deliver) }
		f.restoreTarget()
		f.runFor(ticket.TTL + 5*time.Second)
		if f.countPushedTickets() == 0 {
			t.Fatal("no relay has pushed tickets")
		}
		driver.isPaused, w.carryPacket = false, carryPacket
		events := slices.Concat(driver.overdue, packets)
		if readsFirst {
			events = slices.Concat(packets, driver.overdue)
		}
		for _, event := range events {
			event()
		}
		if fixCount := w.requestCounts[wire.OpFix]; fixCount > 0 {
			t.Errorf("readsFirst = %t: the wallet sent %d fixes with expired tickets", readsFirst, fixCount)
		}
		f.awaitHeal(2 * time.Second)
	}
}

// pausableDriver holds back the timers of a wallet while isPaused.
type pausableDriver struct {
	*testWallet
	isPaused bool
	overdue  []func()
}

func (d *pausableDriver) AfterFunc(delay time.Duration, callback func()) client.Timer {
	return d.testWallet.AfterFunc(delay, func() {
		if d.isPaused {
			d.overdue = append(d.overdue, callback)
		} else {
			callback()
		}
	})
}

func (f *restorableFleet) countPushedTickets() (count uint64) {
	for _, driver := range f.drivers {
		count += driver.node.GetStatus().Gateway.TicketsPushed
	}
	return count
}
