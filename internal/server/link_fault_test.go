package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// Some wallets have both subscriptions at peers that are cut off. A target that has never heard from an issuer cannot derive its key shares either.
func TestRepairAvoidsPeersThatCannotReachTheTarget(t *testing.T) {
	for name, cutPeers := range map[string]quorum.Set{"consecutive peers": 0xff << 17, "every third peer": 0o111111110} {
		for _, isCutBeforeWipe := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/isCutBeforeWipe=%t", name, isCutBeforeWipe), func(t *testing.T) {
				t.Parallel()
				f := newWalletFleet(t, 200, time.Millisecond)
				f.startWallets(1)
				if !slices.ContainsFunc(f.wallets, func(w *testWallet) bool { return w.polledServers&^cutPeers == 0 }) {
					t.Fatal("every wallet has polled a connected peer")
				}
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
				healTime := f.awaitHeal(6 * time.Second)
				if t.Logf("healed in %v", healTime); healTime == 0 || droppedCount == 0 {
					t.Errorf("the heal took %v and the cut links dropped %d messages, expected both above 0", healTime, droppedCount)
				}
			})
		}
	}
}
