package check

import (
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
)

// NewForHost returns a check of coins of any accounts, each against the seed at its index. It changes no holding.
func NewForHost(
	c *rpc.Caller, coins []ledger.HeldCoin, seeds []coin.Seed, isStopped func() bool, onDone func([]CoinStatus),
) *Check {
	versions := make([]coin.Version, len(coins))
	for index := range coins {
		versions[index] = coins[index].Version
	}
	k := New(c, versions, isStopped, onDone)
	k.getSeed = func(index int) *coin.Seed { return &seeds[index] }
	k.hasMemo = func(index int, memo coin.Memo) bool { return memo == coins[index].Memo }
	k.TrustsMemos, k.isWatching = true, true
	return k
}
