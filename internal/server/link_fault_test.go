package server

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// Any 13 consecutive issuers include a peer that is cut off, and some wallets have subscribed at one.
func TestRepairAvoidsPeersThatCannotReachTheTarget(t *testing.T) {
	t.Parallel()
	const walletCount, cutPeers = 200, quorum.Set(1<<5 | 1<<17)
	// A target that has never heard from an issuer cannot derive its key shares either.
	for _, isCutBeforeWipe := range []bool{true, false} {
		f := newWalletFleet(t, walletCount, time.Millisecond)
		f.startWallets(1)
		droppedCount, isCut := 0, isCutBeforeWipe
		f.isDropped = func(from, to coin.ServerIndex, _ []byte) bool {
			isDropped := isCut && min(from, to) == repairTarget && cutPeers.Has(max(from, to))
			if isDropped {
				droppedCount++
			}
			return isDropped
		}
		f.wipeTarget()
		isCut = true
		// A wallet whose primary is cut off may hear of the wipe only when its backup answers, at every third poll.
		healTime := f.waitUntil("every wallet that has polled a connected peer is healed", 5*wire.PollInterval, func() bool {
			return !slices.ContainsFunc(f.wallets, func(w *testWallet) bool {
				return w.polledServers&^cutPeers != 0 && !f.hosts[repairTarget].node.store.Get(coin.ID(w.id)).HasNumber
			})
		})
		if t.Logf("healed in %v but for %d coins", healTime, f.countMissingNumbers(f.size.All())); droppedCount == 0 {
			t.Error("the cut links dropped no message")
		}
	}
}
