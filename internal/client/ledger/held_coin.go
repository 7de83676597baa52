package ledger

import (
	"iter"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// HeldCoin is what a repair needs to know of an owned, sent or rotating coin, without its Ledger.
type HeldCoin struct {
	coin.Version
	Memo coin.Memo
	// Account is the number of the coin's wallet in its host. A Ledger leaves it 0.
	Account            uint32
	Stamps             wire.Stamps
	UnconfirmedServers quorum.Set
	IsSent             bool
}

// GetNewestStamp returns the later of the coin's two stamps.
func (c *HeldCoin) GetNewestStamp() replica.Stamp { return max(c.Stamps.Vote, c.Stamps.Repair) }

// FindHeldCoin returns the held version of coin id. It ignores a provisional version.
func (l *Ledger) FindHeldCoin(id coin.ID) (HeldCoin, bool) {
	held, isHeld := l.holdings[id]
	if !isHeld {
		return HeldCoin{}, false
	}
	return l.buildHeldCoin(id, held), true
}

// ListHeldCoins yields every held coin, in no order.
func (l *Ledger) ListHeldCoins() iter.Seq[HeldCoin] {
	return func(yield func(HeldCoin) bool) {
		for id, held := range l.holdings {
			if !yield(l.buildHeldCoin(id, held)) {
				return
			}
		}
	}
}

func (l *Ledger) buildHeldCoin(id coin.ID, held holding) HeldCoin {
	return HeldCoin{
		Version: coin.Version{Coin: id, Generation: held.generation}, Memo: held.memo, Stamps: held.stamps,
		UnconfirmedServers: l.unconfirmedServers[id], IsSent: held.isSent,
	}
}

// CountIntents returns the number of transfers that have no outcome.
func (l *Ledger) CountIntents() int { return len(l.intents) }
