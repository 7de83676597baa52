package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestOneFixSufficesWhateverRootsTheRelaySends(t *testing.T) {
	t.Parallel()
	const coinCount = 8
	for name, edit := range map[string]func(roots []coin.Root){
		"right roots":    func([]coin.Root) {},
		"one wrong root": func(roots []coin.Root) { roots[len(roots)-1][0]++ },
		"zero roots":     func(roots []coin.Root) { clear(roots) },
	} {
		f := newWalletFleet(t, coinCount+1, time.Millisecond)
		w, rootCount := f.openFracturedWallet(coinCount, 1<<repairTarget), 0
		w.onReply = func(reply *wire.Reply) {
			if reply.Collect != nil && len(reply.Collect.Roots) > 0 {
				rootCount = len(reply.Collect.Roots)
				edit(reply.Collect.Roots)
			}
		}
		f.awaitRepair(w, time.Second)
		if rootCount != coinCount || w.requestCounts[wire.OpFix] != 1 {
			t.Errorf("%s: the repair had %d roots and took %d fixes, expected %d and 1",
				name, rootCount, w.requestCounts[wire.OpFix], coinCount)
		}
	}
}

// No box covers a coin that every issuer lacks the AN of, so none shows that its root is wrong.
func TestRootOfACoinThatNoBoxCoversIsDerived(t *testing.T) {
	t.Parallel()
	const coinCount = 8
	f := newWalletFleet(t, coinCount+1, time.Millisecond)
	w, isEdited := f.openFracturedWallet(coinCount, 1<<repairTarget), false
	for _, driver := range f.drivers {
		state := driver.node.store.Get(0)
		state.HasNumber, state.Number = false, coin.AuthenticityNumber{}
		driver.node.store.Put(0, state)
	}
	w.onReply = func(reply *wire.Reply) {
		if reply.Collect == nil || len(reply.Collect.Tickets) < f.size.Quorum() {
			return
		}
		for index, root := range reply.Collect.Roots {
			if root == (coin.Root{}) {
				reply.Collect.Roots[index][0], isEdited = 1, true
			}
		}
	}
	w.onRequest = func(request *wire.Request) {
		for index, version := range request.Coins {
			if request.Op == wire.OpFix && request.Proofs[index].Tag != f.records[version.Coin].Tag {
				t.Errorf("the fix of coin %d has a wrong tag", version.Coin)
			}
		}
	}
	f.awaitRepair(w, 10*time.Second)
	if !isEdited {
		t.Error("no reply had a root of an uncovered coin")
	}
}
