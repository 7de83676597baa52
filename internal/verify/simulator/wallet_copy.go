package simulator

import (
	"math/rand/v2"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
)

// getPort returns the port of a's packets.
func (a *wallet) getPort() uint16 {
	if a.isCopy {
		return firstWalletPort + maxWalletCount + uint16(a.index)
	}
	return firstWalletPort + uint16(a.index)
}

// findWallet returns the wallet or copy that has port.
func (w *world) findWallet(port uint16) *wallet {
	if index := port - firstWalletPort; index >= maxWalletCount {
		return w.wallets[index-maxWalletCount].copy
	}
	return w.wallets[port-firstWalletPort]
}

// startCopy returns the copy of a, which it first restores from a's backup if there is none. The copy runs beside a.
func (a *wallet) startCopy() *wallet {
	if a.copy == nil {
		a.copy = &wallet{world: a.world, fleet: a.fleet, index: a.index, isCopy: true, credited: a.credited, savers: a.savers}
		a.copy.offeredAt = a.offeredAt
		source := a.openClient(a.backup)
		entries := append(source.GetEntries(), source.BuildRecreationEntries()...)
		entries = append(entries, ledger.BuildGapEntry(1, ledger.CauseRestore))
		a.copy.batches, a.copy.syncedCount = [][]client.Entry{entries}, 1
		a.world.requireManualRepair()
	}
	a.copy.start()
	a.copy.lastOffer = a.lastOffer
	return a.copy
}

// stopCopy ends a's copy, if one is running.
func (a *wallet) stopCopy() {
	if a.copy != nil && a.copy.run != nil {
		a.copy.crash()
	}
}

// openClient returns a client that only reads batches.
func (a *wallet) openClient(batches [][]client.Entry) *client.Client {
	config := client.Config{Fleet: &client.Fleet{Size: a.world.layout.Size}, Seed: a.index.getSeed(), Random: rand.NewChaCha8(a.world.drawSeed())}
	return client.New(config, slices.Values(slices.Concat(batches...)))
}

// forgetPendingCredits allows a second OutcomeSaved for each transfer that is pending in a's
// backup. A directory that was copied at that moment shares the memo, and cannot tell.
func (a *wallet) forgetPendingCredits() {
	for _, entry := range a.openClient(a.backup).GetEntries() {
		if entry.Kind == client.EntryIntent {
			delete(a.credited, entry.Version.Next())
		}
	}
}

func (w *world) requireManualRepair() {
	for index := range w.needsManualRepair {
		w.needsManualRepair[index] = true
	}
}

// checkSingleSaver requires that a and its copy do not both store a version as their own transfer.
func (c *checker) checkSingleSaver(a *wallet, entries []client.Entry) {
	for _, entry := range entries {
		if entry.Kind == client.EntryAdopted && entry.Version.Generation > 1 && a.hasSyncedEntry(client.EntryIntent, getSpentVersion(entry.Version)) {
			c.world.coverage[pathSavedByCopy]++
		}
		if entry.Kind != client.EntrySaved {
			continue
		}
		if saver := a.savers[entry.Version]; saver != nil && saver != a {
			c.world.fail(ErrSafety, "both %v and its copy saved %v", a.index, entry.Version)
		}
		a.savers[entry.Version] = a
	}
}

// checkGapIsReal requires that a begins a gap only after a return to a backup, the run of a copy, or a leak.
func (c *checker) checkGapIsReal(a *wallet, entries []client.Entry) {
	hasGap := slices.ContainsFunc(entries, func(entry client.Entry) bool { return entry.Kind == ledger.EntryGap })
	if hasGap && !slices.Contains(c.world.needsManualRepair[:], true) {
		c.world.fail(ErrSafety, "%v begins a gap, but has forgotten nothing", a.index)
	}
}

func getSpentVersion(created coin.Version) coin.Version {
	return coin.Version{Coin: created.Coin, Generation: created.Generation - 1}
}

// listSavedVersions returns the newest saved version of each coin that wallet owns.
func (c *checker) listSavedVersions(wallet WalletIndex) (versions []coin.Version) {
	for _, id := range c.world.layout.getCoins() {
		for _, saved := range c.coins[getCoinIndex(id)].saved {
			version := coin.Version{Coin: id, Generation: saved.record.Generation}
			if _, isSpent := c.findSavedSuccessor(version); !isSpent && deriveOwnership(c.world.layout.Size, wallet, version).owns(saved.record) {
				versions = append(versions, version)
			}
		}
	}
	return versions
}

// checkScanIsComplete requires that a has each of expected, which it owned when a scan started, unless that is spent by now.
func (c *checker) checkScanIsComplete(a *wallet, expected []coin.Version) {
	for _, version := range expected {
		_, isSpent := c.findSavedSuccessor(version)
		holding, isHeld := a.run.client.GetHolding(version.Coin)
		isKnown := isHeld && (holding.Version == version || holding.Next() == version && holding.State == client.StateRotating)
		if !isSpent && !isKnown && !a.hasIncoming(version.Coin) {
			c.world.fail(ErrSafety, "the scan of %v succeeded without its saved coin %v", a.index, version)
		}
	}
}
