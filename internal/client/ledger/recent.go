package ledger

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// ListRecentCoins returns some of the owned coins that were saved last, newest first.
// It omits those without a stamp, which only a wipe puts at risk.
func (l *Ledger) ListRecentCoins() (recent []wire.RecentCoin) {
	for _, id := range slices.Backward(l.order[max(len(l.order)-2*wire.MaxRecentCoins, 0):]) {
		held, isHeld := l.holdings[id]
		listed := wire.RecentCoin{Version: coin.Version{Coin: id, Generation: held.generation}, Stamp: held.stamps.Vote}
		if isHeld && held.getState() == StateOwned && listed.Stamp != 0 && !slices.Contains(recent, listed) {
			recent = append(recent, listed)
		}
	}
	return recent[:min(len(recent), wire.MaxRecentCoins)]
}
