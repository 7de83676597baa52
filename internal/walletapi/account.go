package walletapi

import "example.com/lodestone/wallet"

// ClosedAccount is the result of closing an account, in the API and the CLI.
type ClosedAccount struct {
	ID string `json:"id"`
}

func (c *call) closeAccount() (ClosedAccount, error) {
	var body struct {
		AllowCoins bool `json:"allow_coins"`
	}
	if err := c.readJSON(maxBodySize, &body); err != nil {
		return ClosedAccount{}, err
	}
	id := c.request.PathValue(walletParameter)
	return ClosedAccount{id}, convertMissingWallet(id, c.tokens.CloseAccount(c.request.Context(), c.host, id, wallet.CloseAccountOptions{AllowCoins: body.AllowCoins}))
}

func (c *call) getHostBalance() (wallet.HostBalance, error) { return c.host.Balance(), nil }
