package repair

import (
	"cmp"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// queuedCoin is a coin of a backlog. Only those with one partKey share a part.
type queuedCoin struct {
	id      coin.ID
	partKey uint32
}

// backlog holds the coins of a run that no part has taken. Coins that probably need proofs get
// parts of their own, so that the proofWindow delays no other coin (journal/contested-merchant.md).
type backlog struct {
	plainCoins, proofCoins []queuedCoin
}

func (b *backlog) isEmpty() bool { return len(b.plainCoins) == 0 && len(b.proofCoins) == 0 }

func (b *backlog) addCoins(expectsProofs bool, coins []queuedCoin) {
	slices.SortStableFunc(coins, func(a, b queuedCoin) int { return cmp.Compare(a.partKey, b.partKey) })
	if expectsProofs {
		b.proofCoins = append(b.proofCoins, coins...)
	} else {
		b.plainCoins = append(b.plainCoins, coins...)
	}
}

// takeCoins removes up to maxCount coins of one kind, and returns them ascending. It
// prefers proofCoins, which take more round trips, and returns none while those await window.
func (b *backlog) takeCoins(maxCount int, window *proofWindow) (ids []coin.ID, expectsProofs bool) {
	proofCount := min(maxCount, len(b.proofCoins), window.getPartSize())
	if proofCount > 0 && window.canReserve(proofCount) {
		return takeAscending(&b.proofCoins, proofCount), true
	}
	return takeAscending(&b.plainCoins, min(maxCount, len(b.plainCoins))), false
}

// releaseProofCoins follows a part of proofCoins that needed no proofs. Such parts do not grow
// the proofWindow, so the others leave it too. Those whose tickets do not suffice are deferred again.
func (b *backlog) releaseProofCoins() {
	b.plainCoins, b.proofCoins = append(b.plainCoins, b.proofCoins...), nil
}

// takeAscending removes up to maxCount coins with one partKey from the start of queue, and returns them ascending.
func takeAscending(queue *[]queuedCoin, maxCount int) []coin.ID {
	ids := make([]coin.ID, 0, maxCount)
	for _, queued := range (*queue)[:maxCount] {
		if queued.partKey != (*queue)[0].partKey {
			break
		}
		ids = append(ids, queued.id)
	}
	*queue = (*queue)[len(ids):]
	slices.Sort(ids)
	return slices.Compact(ids)
}
