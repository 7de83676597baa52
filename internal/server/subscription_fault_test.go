package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// Every wallet reaches all servers.
func TestWalletsLeaveServersThatHearNoQuorum(t *testing.T) {
	t.Parallel()
	const walletCount = 100
	const minority quorum.Set = 0xff << 17
	f := newWalletFleet(t, walletCount, time.Millisecond)
	f.startWallets(1)
	isolatedCount := 0
	for _, w := range f.wallets {
		if w.polledServers&^minority == 0 {
			isolatedCount++
		}
	}
	if isolatedCount == 0 {
		t.Fatal("no wallet has both subscriptions in the minority")
	}
	f.isDropped = func(from, to coin.ServerIndex, _ []byte) bool { return minority.Has(from) != minority.Has(to) }
	f.runFor(3 * time.Second)
	f.wipeTarget()
	f.awaitHeal(wire.PollInterval + 10*time.Second)
}
