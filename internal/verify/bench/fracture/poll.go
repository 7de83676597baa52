package fracture

import (
	"math/bits"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/checker"
)

// TakeFixedCount returns how many coins a fix reply has shown passing since its last call.
func (t *Tracker) TakeFixedCount() int { return int(t.fixedCount.Swap(0)) }

// ListNextFractures selects up to maxCount fractured coins of online wallets, where
// maxCount is at least 64. For each server outside an outage it returns, ascending,
// those that may not pass there. Successive calls, which must not be concurrent,
// go through all fractured coins.
func (t *Tracker) ListNextFractures(maxCount int) (coins [checker.ServerCount][]coin.ID) {
	count := 0
	for range t.fracturedBits {
		word := t.fracturedBits[t.cursor].Load()
		if count+bits.OnesCount64(word) > maxCount {
			break
		}
		for ; word != 0; word &= word - 1 {
			index := t.cursor*64 + bits.TrailingZeros64(word)
			state := t.getCoin(index)
			if t.presence[state.owner].isOffline.Load() {
				continue
			}
			count++
			for server := range coins {
				if state.missing&(1<<server) != 0 && t.servers[server].outageCount.Load() == 0 {
					coins[server] = append(coins[server], t.config.Coins.GetCoinID(index))
				}
			}
		}
		t.cursor = (t.cursor + 1) % len(t.fracturedBits)
	}
	for _, ids := range coins {
		slices.Sort(ids)
	}
	return coins
}
