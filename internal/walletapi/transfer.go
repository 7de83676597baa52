package walletapi

import (
	"cmp"
	"net/http"

	"example.com/lodestone/wallet"
)

// TransferPath follows the prefix of the payer's wallet, also on the control socket.
const TransferPath = "/v1/transfer"

// TransferBody is the body of a request to TransferPath.
type TransferBody struct {
	To     string `json:"to"`
	Amount int    `json:"amount"`
}

func buildTransferRoute(required access) route {
	serve := serveJSON((*call).transferCoins)
	return route{http.MethodPost, walletPrefix + TransferPath, required, []string{timeoutParameter}, true, serve}
}

func (c *call) transferCoins() (result wallet.AccountTransfer, err error) {
	var body TransferBody
	if err := c.readJSON(maxBodySize, &body); err != nil {
		return result, err
	}
	request := wallet.TransferRequest{
		From: c.request.PathValue(walletParameter), To: body.To, Amount: body.Amount, IdempotencyKey: c.getKey(),
	}
	request.RestoreID, err = c.getRestoreID()
	if err != nil {
		return result, err
	}
	release, err := c.sends.acquireSlot(c.request.Context())
	if err != nil {
		return result, err
	}
	defer release()
	if err := c.loadWallet(true); err != nil {
		return result, err
	}
	coinCount := c.wallet.CountPaymentCoins(wallet.SendRequest{Amount: body.Amount, MaxAmount: wallet.MaxAmount})
	stored, _ := c.wallet.OperationByKey(c.getKey()) // The transfer reports a failed read.
	if err := c.reservePayment(cmp.Or(stored.DistinctCoins, coinCount)); err != nil {
		return result, err
	}
	result, err = callWithTimeout(c, c.host.Transfer, request)
	return result, convertMissingWallet(request.To, err)
}
