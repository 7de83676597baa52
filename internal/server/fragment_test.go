package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestSmallWalletRepairsAllCoinsWithOneCollectionDespiteALostFragment(t *testing.T) {
	t.Parallel()
	f := newWalletFleet(t, wire.MaxSmallRepairCoins, stepTime)
	f.startWallets(wire.MaxSmallRepairCoins)
	w := f.wallets[0]
	collections, fragmentCount := map[*wire.Request]bool{}, 0
	w.onRequest = func(request *wire.Request) {
		if request.Op == wire.OpCollect {
			collections[request] = true
		}
	}
	isFragment := false
	w.onSend = func(packet []byte) {
		for envelope := range wire.ParseEnvelopes(packet) {
			isFragment = wire.IsFragment(envelope.Frame)
		}
	}
	w.carryPacket = func(_ coin.ServerIndex, _ int, deliver func()) {
		if isFragment {
			isFragment, fragmentCount = false, fragmentCount+1
			if fragmentCount == 2 {
				return
			}
		}
		deliver()
	}
	f.wipeTarget()
	f.awaitHeal(2 * time.Second)
	// The fix takes 3 datagrams, and is sent twice.
	if len(collections) != 1 || fragmentCount != 6 {
		t.Errorf("the repair took %d collections and %d fragments, expected 1 and 6", len(collections), fragmentCount)
	}
}
