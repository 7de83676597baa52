package client

import (
	"time"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/transfer"
	"example.com/lodestone/internal/protocol/coin"
)

// The types of values and selections. Package ledger documents them.
type (
	Amounts        = ledger.Amounts
	Order          = ledger.Order
	InexactError   = ledger.InexactError
	CoinCountError = ledger.CoinCountError
)

// Requester describes the request to which new intents belong. Package transfer documents it.
type Requester = transfer.Requester

// Errors of a selection by amount.
var (
	ErrNoExactCoins = ledger.ErrNoExactCoins
	ErrTooManyCoins = ledger.ErrTooManyCoins
)

// GetAmounts returns the current Amounts, and the Balance of the same moment.
func (c *Client) GetAmounts() (Amounts, Balance) {
	c.engine.Lock()
	defer c.engine.Unlock()
	balance := c.engine.Ledger.GetBalance()
	balance.Suspect = c.engine.Ledger.CountSuspect()
	return c.engine.Ledger.GetAmounts(), balance
}

// HasReservations reports whether a held or incoming coin is reserved.
func (c *Client) HasReservations() bool {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.engine.Ledger.HasReservations()
}

// CountSelection returns the number of coins that a send of order would take now, or 0 if it would fail.
func (c *Client) CountSelection(order Order) int {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.engine.Ledger.CountSelection(order)
}

// GetAmounts returns the Amounts of Client.GetAmounts.
func (l Locked) GetAmounts() Amounts { return l.client.engine.Ledger.GetAmounts() }

// HasReservations is Client.HasReservations.
func (l Locked) HasReservations() bool { return l.client.engine.Ledger.HasReservations() }

// GetValue returns what coin id is worth.
func (l Locked) GetValue(id coin.ID) coin.Value { return l.client.engine.GetValue(id) }

// SelectAmount returns, ascending, the coins for order. It neither sends nor reserves them.
func (l Locked) SelectAmount(order Order) ([]coin.Version, error) {
	return l.client.engine.Ledger.SelectAmount(order)
}

// IsReserved reports whether the wallet holds exactly version as reserved, and has no transfer that can spend it.
func (l Locked) IsReserved(version coin.Version) bool {
	holding, _ := l.client.engine.Ledger.GetHolding(version.Coin)
	return holding.Version == version && holding.IsReserved && !l.isBeingSpent(version)
}

// isBeingSpent reports whether a pending transfer has the spend tokens of the wallet's own version.
// Anyone can offer it with other spend tokens, which the servers refuse.
func (l Locked) isBeingSpent(version coin.Version) bool {
	return l.HasIntent(version) && l.CheckOffer(Offer{Version: version}) == nil
}

// ReceiveReserving is Receive that reserves the held versions, atomically with its new intents if it has any.
func (l Locked) ReceiveReserving(offers []Offer, held []coin.Version, requester Requester, timeout time.Duration,
	done func([]TransferResult, error),
) Cancel {
	return l.client.transfers.ReceiveReserving(offers, held, requester, timeout, done)
}

// EndReservations marks the reserved versions sent as sent, and makes those of released spendable, in one write.
// It does not wait for the sync. The only error is that of a closed wallet.
func (l Locked) EndReservations(sent, released []coin.Version) error {
	return l.client.transfers.EndReservations(sent, released)
}
