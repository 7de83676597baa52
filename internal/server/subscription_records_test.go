package server

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/gateway"
	"example.com/lodestone/internal/wire"
)

const (
	restartWalletCount = 200
	restartDelay       = 5 * time.Millisecond
	// restartHealTimeout is the general target for restartDelay.
	restartHealTimeout = 4*time.Second + 40*restartDelay
)

// journals holds the stored subscription records of each server.
type journals [coin.MaxServers][]byte

func newSubscribedFleet(t *testing.T) (*walletFleet, *journals) {
	f, stored := newWalletFleet(t, restartWalletCount, restartDelay), new(journals)
	f.startWallets(1)
	for _, driver := range f.drivers {
		stored[driver.self] = driver.node.TakeSubscriptionRecords(nil)
	}
	return f, stored
}

// restartServers gives servers new processes on their disks, and returns the number of restored subscriptions.
func (f *walletFleet) restartServers(servers quorum.Set, stored *journals) (restoredCount int) {
	for server := range servers.Members() {
		node := f.startProcess(Config{Self: server, Store: f.drivers[server].node.store, ChannelKey: f.channelKey})
		restoredCount += node.RestoreSubscriptions(stored[server])
	}
	return restoredCount
}

func (f *walletFleet) countWalletPolls() (count int) {
	for _, w := range f.wallets {
		count += w.requestCounts[wire.OpPoll]
	}
	return count
}

func TestWipeAfterFleetRestartHealsBeforeTheNextPoll(t *testing.T) {
	t.Parallel()
	for name, hasJournal := range map[string]bool{"journal": true, "no journal": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, stored := newSubscribedFleet(t)
			if !hasJournal {
				stored = new(journals)
			}
			f.restartServers(f.size.All(), stored)
			f.runFor(time.Second)
			f.wipeTarget()
			f.runFor(restartHealTimeout)
			if missingCount := f.countMissingNumbers(f.size.All()); (missingCount == 0) != hasJournal {
				t.Errorf("%d coins are fractured, expected 0 only with a journal", missingCount)
			}
		})
	}
}

func TestRestartReachesWalletsWhoseLastPollWasNotStored(t *testing.T) {
	t.Parallel()
	f, stored := newSubscribedFleet(t)
	if f.runFor(wire.PollInterval); f.countWalletPolls() != 6*restartWalletCount {
		t.Fatalf("%d polls, expected the echo of its cookie and one renewal of each subscription", f.countWalletPolls())
	}
	f.restartServers(f.size.All().Without(repairTarget), stored)
	f.wipeTarget()
	if f.awaitHeal(restartHealTimeout) == 0 {
		t.Error("the wipe fractured no coin")
	}
}

func TestRestoredSubscriptionIsSilentUntilItsPartnerRestarts(t *testing.T) {
	t.Parallel()
	const restarted coin.ServerIndex = 3
	f, stored := newSubscribedFleet(t)
	pollCount := f.countWalletPolls()
	restoredCount := f.restartServers(quorum.Set(0).With(restarted), stored)
	if f.runFor(time.Second); restoredCount == 0 || f.countWalletPolls() != pollCount {
		t.Fatalf("%d restored subscriptions caused %d polls, expected some and 0", restoredCount, f.countWalletPolls()-pollCount)
	}
	f.restartServers(f.size.All().Without(restarted), new(journals))
	if f.runFor(time.Second); f.countWalletPolls()-pollCount != 4*restoredCount {
		t.Errorf("%d restored subscriptions caused %d polls, expected 2 and their echoes each", restoredCount, f.countWalletPolls()-pollCount)
	}
}

func TestRestoredSubscriptionLimitsPushesToASilentAddress(t *testing.T) {
	t.Parallel()
	f, stored := newSubscribedFleet(t)
	noticeCounts := make([]int, len(f.wallets))
	for index, w := range f.wallets {
		w.isOffline, w.onReply = true, func(*wire.Reply) { noticeCounts[index]++ }
	}
	f.restartServers(f.size.All(), stored)
	f.runFor(15 * time.Second)
	// A notice has at most 110 bytes, and each wallet has two subscriptions.
	if limit := 2 * (wire.MaxAmplification * wire.MinPollSize / 110); slices.Min(noticeCounts) == 0 || slices.Max(noticeCounts) > limit {
		t.Errorf("wallets got %d to %d notices, expected 1 to %d", slices.Min(noticeCounts), slices.Max(noticeCounts), limit)
	}
}

func TestDamageCostsOnlyItsSubscriptionRecord(t *testing.T) {
	t.Parallel()
	f, stored := newSubscribedFleet(t)
	records := stored[0]
	recordCount := len(records) / gateway.RecordSize
	for offset := range gateway.RecordSize {
		stored[0] = append(slices.Clone(records), records[:offset]...)
		stored[0][gateway.RecordSize+offset] ^= 1
		if restoredCount := f.restartServers(quorum.Set(0).With(0), stored); restoredCount != recordCount-1 {
			t.Fatalf("damage at byte %d: restored %d of %d records, expected all but one", offset, restoredCount, recordCount)
		}
	}
}

func TestRestartAfterLostKeepalivesReachesTheWallets(t *testing.T) {
	t.Parallel()
	f, stored := newSubscribedFleet(t)
	pollCount := f.countWalletPolls()
	// A wallet that asks for a reply notices the outage, and goes on polling.
	for _, w := range f.wallets {
		w.isOffline = true
	}
	if f.runFor(2 * wire.PollInterval); f.countWalletPolls()-pollCount < 4*restartWalletCount {
		t.Fatalf("%d polls were lost, expected 4 of each wallet", f.countWalletPolls()-pollCount)
	}
	for _, w := range f.wallets {
		w.isOffline = false
	}
	f.restartServers(f.size.All().Without(repairTarget), stored)
	f.wipeTarget()
	f.awaitHeal(restartHealTimeout)
}
