package walletapi

import (
	"example.com/lodestone/wallet"
)

// readCoins returns the field coins of the request's body, or nil for every coin.
func (c *call) readCoins() ([]wallet.CoinID, error) {
	var body struct {
		Coins coinList `json:"coins"`
	}
	err := c.readCoinRequest(&body)
	return body.Coins, err
}

func (c *call) readAndReserveCoins() ([]wallet.CoinID, error) {
	ids, err := c.readCoins()
	if err != nil {
		return nil, err
	}
	return ids, c.reserveWork(ids, countCoins(c.wallet.CountCoins()))
}

func countCoins(balance wallet.Balance) int {
	return balance.Owned + balance.Sent + balance.Incoming + balance.Rotating
}

func (c *call) checkCoins() (wallet.CheckReport, error) {
	ids, err := c.readAndReserveCoins()
	if err != nil {
		return wallet.CheckReport{}, err
	}
	return callWithTimeout(c, c.wallet.Check, wallet.CheckRequest{Coins: ids})
}

func (c *call) repairCoins() (wallet.RepairReport, error) {
	ids, err := c.readAndReserveCoins()
	if err != nil {
		return wallet.RepairReport{}, err
	}
	return callWithTimeout(c, c.wallet.Repair, wallet.RepairRequest{Coins: ids})
}

func (c *call) rotateCoins() (wallet.TransferResult, error) {
	var body struct {
		Coins    coinList `json:"coins"`
		Restored bool     `json:"restored"`
	}
	if err := c.readCoinRequest(&body); err != nil {
		return wallet.TransferResult{}, err
	}
	if err := c.reserveWork(body.Coins, countCoins(c.wallet.CountCoins())); err != nil {
		return wallet.TransferResult{}, err
	}
	request := wallet.RotateRequest{Coins: body.Coins, Restored: body.Restored, IdempotencyKey: c.getKey()}
	return callWithTimeout(c, c.wallet.Rotate, request)
}
