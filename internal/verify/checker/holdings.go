package checker

import "example.com/lodestone/internal/protocol/coin"

// Holding is a coin whose secrets a wallet has.
type Holding struct {
	coin.Version
	// IsSpendable means that the wallet counts the coin in its balance.
	IsSpendable bool
}

// CheckHoldings compares the wallets with the record, once no transfer is in
// progress. A coin that its last saver does not hold is lost, and a spendable
// coin that the record gives to another wallet is a violation.
func (c *Checker) CheckHoldings(getHoldings func(wallet int) []Holding) {
	isHeld := make([]bool, len(c.coins))
	for wallet := range c.config.WalletCount {
		for _, holding := range getHoldings(wallet) {
			index := c.config.Coins.GetCoinIndex(holding.Coin)
			state := c.getCoin(index)
			if int(state.owner) == wallet && state.generation == holding.Generation {
				isHeld[index] = true
			} else if holding.IsSpendable {
				c.AddViolation(RuleUnrecordedHolding, "wallet %d can spend generation %d of coin %d, but wallet %d saved generation %d",
					wallet, holding.Generation, holding.Coin, state.owner, state.generation)
			}
		}
	}
	for index := range c.coins {
		if !isHeld[index] {
			state := c.getCoin(index)
			c.AddViolation(RuleCoinLost, "wallet %d saved generation %d of coin %d and no longer holds it",
				state.owner, state.generation, c.config.Coins.GetCoinID(index))
		}
	}
}

// IsSavedBy reports whether version is the last saved one of its coin, and wallet saved it.
func (c *Checker) IsSavedBy(wallet int, version coin.Version) bool {
	state := c.getCoin(c.config.Coins.GetCoinIndex(version.Coin))
	return int(state.owner) == wallet && state.generation == version.Generation
}
