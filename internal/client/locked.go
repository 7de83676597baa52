package client

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

// Locked is a Client whose lock is held. It lets a caller read the ledger and start
// a transfer with no outcome in between. It is valid only within RunLocked.
type Locked struct{ client *Client }

// RunLocked calls run, which must neither block nor call a method of c.
func (c *Client) RunLocked(run func(Locked)) {
	c.engine.Lock()
	defer c.engine.Unlock()
	run(Locked{c})
}

// IsHeld reports whether the wallet holds exactly version. An incoming coin is not held.
func (l Locked) IsHeld(version coin.Version) bool {
	holding, isHeld := l.client.engine.Ledger.GetHolding(version.Coin)
	return isHeld && holding.Version == version
}

// GetHolding is Client.GetHolding.
func (l Locked) GetHolding(id coin.ID) (Holding, bool) { return l.client.engine.Ledger.GetHolding(id) }

// IsCredited reports whether version is held or was recently retired.
func (l Locked) IsCredited(version coin.Version) bool {
	return l.client.engine.Ledger.IsCredited(version)
}

// HasIntent reports whether a transfer that spends version is pending.
func (l Locked) HasIntent(version coin.Version) bool {
	return l.client.engine.Ledger.FindIntent(version) != nil
}

// HasOwnIntent reports whether a cancel or rotate, and not a receive, has started a pending transfer of version.
func (l Locked) HasOwnIntent(version coin.Version) bool {
	intent := l.client.engine.Ledger.FindIntent(version)
	return intent != nil && len(intent.Tokens) == 0
}

// HasIntents reports whether any transfer is pending.
func (l Locked) HasIntents() bool { return len(l.client.engine.Ledger.ListIntentVersions()) > 0 }

// GetBalance is Client.GetBalance.
func (l Locked) GetBalance() Balance { return l.client.engine.Ledger.GetBalance() }

// IsRestoring is Client.IsRestoring.
func (l Locked) IsRestoring() bool { return l.client.engine.Ledger.IsRestoring() }

// Close is Client.Close with err instead of ErrClosed.
func (l Locked) Close(err error) { l.client.engine.Close(err) }

// CheckOffer returns the ErrInvalidOffer with which Receive would refuse offer, or nil.
// An offer with only a version stands for the wallet's own coin.
func (l Locked) CheckOffer(offer Offer) error {
	if e := &l.client.engine; offer.Tokens == nil && offer.MintSignature == nil {
		offer.Tokens = e.Config.Seed.DeriveTokens(offer.Version, int(e.Size))
	}
	return l.client.transfers.CheckOffer(&offer)
}

// Send is Client.Send.
func (l Locked) Send(ids []coin.ID, count int, done func([]Offer, error)) {
	l.client.transfers.Send(ids, count, 0, done)
}

// Receive is Client.Receive. The memos derive from the idempotency key, unless that is empty.
func (l Locked) Receive(offers []Offer, key string, timeout time.Duration, done func([]TransferResult, error)) Cancel {
	return l.client.transfers.Receive(offers, 0, key, timeout, done)
}

// Rotate is Client.Rotate. key is as for Receive.
func (l Locked) Rotate(ids []coin.ID, key string, timeout time.Duration, done func([]TransferResult, error)) Cancel {
	return l.client.transfers.Rotate(ids, 0, key, timeout, done)
}

// ReassignIntents makes the pending intents that spend versions belong to the Key of requester, or to none.
// It does not wait for the sync. The only error is that of a closed wallet.
func (l Locked) ReassignIntents(versions []coin.Version, requester Requester) error {
	if err := l.client.engine.GetCloseError(); err != nil {
		return err
	}
	l.client.transfers.ReassignIntents(versions, requester)
	return nil
}

// BuildMemoMatcher returns a function that reports whether a transfer under the idempotency key gave version its memo.
func (c *Client) BuildMemoMatcher(key string) func(version coin.Version, memo coin.Memo) bool {
	if key == "" {
		return func(coin.Version, coin.Memo) bool { return false }
	}
	return c.engine.Config.Seed.DeriveMemoKey(key).IsMemoOf
}

// ListIntentVersions returns, ascending, the version that each stored intent spends.
func (c *Client) ListIntentVersions() []coin.Version {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.engine.Ledger.ListIntentVersions()
}

// RepeatBallots sends again the ballots of those of offers whose coins the wallet has credited and still holds.
// It stores nothing. done receives one result for each of them.
func (c *Client) RepeatBallots(offers []Offer, timeout time.Duration, done func([]TransferResult, error)) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.transfers.RepeatBallots(offers, timeout, done)
}

// Await is Resume for the stored intents that spend one of versions.
func (c *Client) Await(versions []coin.Version, timeout time.Duration, done func([]TransferResult, error)) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.transfers.Await(versions, timeout, done)
}
