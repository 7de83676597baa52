package checker

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// probeDelay is how long no coin must have healed before Probe asks the servers.
const probeDelay = 500 * time.Millisecond

// Probe asks the servers about the last coins of online wallets that a fault
// fractured, since a coin can pass without a reply to its wallet that shows it:
// an acknowledgement is lost, and a peer's lookup then ends the wallet's repair.
// A reply counts like one to a wallet, at the time at which it arrives.
//
// Probe does nothing while coins are healing or more than maxCoinCount are
// left, so that it adds no load to a storm.
func (c *Checker) Probe(ctx context.Context, ask Ask, maxCoinCount int) {
	if c.config.Now() < time.Duration(c.lastHealedAt.Load())+probeDelay {
		return
	}
	coins := c.listFaultFractures(min(maxCoinCount, wire.MaxRequestCoins))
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

// listFaultFractures returns, ascending, the coins of online wallets that a fault
// fractured, or nil if there are more than maxCount.
func (c *Checker) listFaultFractures(maxCount int) (coins []fracturedCoin) {
	for wordIndex := range c.faultFractures {
		for word := c.faultFractures[wordIndex].Load(); word != 0; word &= word - 1 {
			index := wordIndex*64 + bits.TrailingZeros64(word)
			if state := c.getCoin(index); !c.presence[state.owner].isOffline.Load() {
				coins = append(coins, fracturedCoin{c.config.Coins.GetCoinID(index), state.missing})
			}
			if len(coins) > maxCount {
				return nil
			}
		}
	}
	slices.SortFunc(coins, func(a, b fracturedCoin) int { return cmp.Compare(a.id, b.id) })
	return coins
}
