package walletapi

import (
	"crypto/ed25519"
	"net/http"

	"example.com/lodestone/wallet"
)

// BuildMintPath returns the route that mints in the hosted wallet id, also on the control socket.
func BuildMintPath(id string) string { return "/v1/wallets/" + id + "/mint" }

// MintBody is the body of a request to [BuildMintPath].
type MintBody struct {
	Amount       int `json:"amount"`
	Denomination int `json:"denomination,omitempty"`
	// Key is accepted only on the control socket, so that the mint key crosses no network.
	Key ed25519.PrivateKey `json:"key,omitempty"`
}

func buildMintRoute(required access) route {
	mint := func(c *call) (wallet.TransferResult, error) { return c.mintCoins(required == accessPublic) }
	path, serve := BuildMintPath("{"+walletParameter+"}"), selectWallet(true, serveTransfer(mint))
	return route{http.MethodPost, path, required, []string{timeoutParameter}, true, serve}
}

func (c *call) mintCoins(acceptsKey bool) (result wallet.TransferResult, err error) {
	var body MintBody
	if err := c.readJSON(maxBodySize, &body); err != nil {
		return result, err
	}
	switch {
	case body.Key != nil && !acceptsKey:
		return result, buildRequestError("field key is unknown; the daemon takes the mint key from --mint-key")
	case body.Key == nil && c.options.MintKeyPath == "":
		return result, buildRequestError("the daemon has no mint key; start it with --mint-key, " +
			"or run 'lodestone mint --account' on its machine")
	}
	request := wallet.MintRequest{
		KeyPath: c.options.MintKeyPath, Key: body.Key, Amount: body.Amount, Denomination: body.Denomination,
		IdempotencyKey: c.getKey(),
	}
	request.RestoreID, err = c.getRestoreID()
	if err == nil {
		err = c.reserveWork(nil, min(max(body.Amount/max(body.Denomination, 1), 0), wallet.MaxPaymentCoins))
	}
	if err != nil {
		return result, err
	}
	return callWithTimeout(c, c.wallet.Mint, request)
}
