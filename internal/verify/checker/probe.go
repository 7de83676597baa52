package checker

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// Probe asks the servers about up to maxCoinCount fractured coins of online
// wallets, since a coin can pass without a reply that shows it: the
// acknowledgement of its vote or fix was lost. A reply counts like one to a
// wallet, at the time at which it arrives. Successive calls, which must not be
// concurrent, go through all fractured coins.
func (c *Checker) Probe(ctx context.Context, ask Ask, maxCoinCount int) {
	coins := c.listNextFractures(min(maxCoinCount, wire.MaxRequestCoins))
	var group sync.WaitGroup
	for server := range coin.ServerIndex(serverCount) {
		// Generation 0 is not ahead of any server, which therefore only reads its state.
		request := &wire.Request{Op: wire.OpCheck}
		for _, fractured := range coins {
			if fractured.missing&newServerSet(server) != 0 {
				request.Coins = append(request.Coins, coin.Version{Coin: fractured.id})
			}
		}
		if len(request.Coins) > 0 && c.servers[server].outageCount.Load() == 0 {
			group.Go(func() { c.probeServer(ctx, ask, server, request) })
		}
	}
	group.Wait()
}

func (c *Checker) probeServer(ctx context.Context, ask Ask, server coin.ServerIndex, request *wire.Request) {
	sentAt := c.config.Now()
	reply := ask(ctx, server, request)
	if reply == nil || len(reply.Reports) != len(request.Coins) {
		return
	}
	e := c.newExchange(server, wire.OpCheck, reply, sentAt)
	for position, version := range request.Coins {
		c.observeReport(e, version.Coin, newReport(reply, position))
	}
}

type fracturedCoin struct {
	id      coin.ID
	missing ServerSet
}

// listNextFractures returns, ascending, up to maxCount fractured coins of online
// wallets from probeCursor on, and advances probeCursor.
func (c *Checker) listNextFractures(maxCount int) (coins []fracturedCoin) {
	for range c.fracturedBits {
		word := c.fracturedBits[c.probeCursor].Load()
		if len(coins) > 0 && len(coins)+bits.OnesCount64(word) > maxCount {
			break
		}
		for ; word != 0 && len(coins) < maxCount; word &= word - 1 {
			index := c.probeCursor*64 + bits.TrailingZeros64(word)
			if state := c.getCoin(index); !c.presence[state.owner].isOffline.Load() {
				coins = append(coins, fracturedCoin{c.config.Coins.GetCoinID(index), state.missing})
			}
		}
		c.probeCursor = (c.probeCursor + 1) % len(c.fracturedBits)
	}
	slices.SortFunc(coins, func(a, b fracturedCoin) int { return cmp.Compare(a.id, b.id) })
	return coins
}
