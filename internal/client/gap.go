package client

import (
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
)

// The description of a gap. Package ledger documents these types.
type (
	Gap       = ledger.Gap
	GapCause  = ledger.GapCause
	RestoreID = ledger.RestoreID
)

// GetGap returns the wallet's latest gap, or the zero value.
func (c *Client) GetGap() Gap {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.engine.Ledger.GetGap()
}

// AcceptsUnknownKey reports whether an idempotency key that the wallet has not stored may pay or mint.
// named is the RestoreID that was current when the caller created the key, or 0 if the request has none.
func (c *Client) AcceptsUnknownKey(named RestoreID) bool {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.engine.Ledger.AcceptsUnknownKey(named)
}

// AcceptsUnknownKey is Client.AcceptsUnknownKey.
func (l Locked) AcceptsUnknownKey(named RestoreID) bool {
	return l.client.engine.Ledger.AcceptsUnknownKey(named)
}

// BeginGap begins the gap id, unless that is the current one: every coin that is not
// sent becomes restored, and a restore starts. It does not wait for the sync.
func (c *Client) BeginGap(id RestoreID, cause GapCause) {
	_ = c.commitIfOpen(func(l *ledger.Ledger) (entries []Entry, err error) { // A closed wallet pays nothing.
		if l.GetGap().RestoreID != id {
			entries = append(entries, ledger.BuildGapEntry(id, cause))
		}
		return entries, nil
	})
}

// IsGapMissing reports whether the wallet has an unfinished restore from a backup or an older copy, but no gap for it.
func (c *Client) IsGapMissing() bool {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.engine.Ledger.IsGapMissing()
}

// AcknowledgeGap closes the gap id, or returns ledger.ErrOtherGap. It does not wait for the sync.
func (c *Client) AcknowledgeGap(id RestoreID) error {
	return c.commitIfOpen(func(l *ledger.Ledger) ([]Entry, error) { return l.BuildAcknowledgement(id) })
}

// ConfirmMove takes back a gap with ledger.CauseCopy, and leaves any other. It does not wait for the sync.
func (c *Client) ConfirmMove() {
	_ = c.commitIfOpen(func(l *ledger.Ledger) ([]Entry, error) { return l.BuildMoveConfirmation(), nil })
}

// SelectRotation is ledger.Ledger.SelectRotation.
func (c *Client) SelectRotation(versions []coin.Version, namesCoins, hasConsent bool) ([]coin.Version, error) {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.engine.Ledger.SelectRotation(versions, namesCoins, hasConsent)
}

// SelectRotation is Client.SelectRotation.
func (l Locked) SelectRotation(versions []coin.Version, namesCoins, hasConsent bool) ([]coin.Version, error) {
	return l.client.engine.Ledger.SelectRotation(versions, namesCoins, hasConsent)
}

// commitIfOpen commits the result of buildEntries, unless c is closed.
func (c *Client) commitIfOpen(buildEntries func(*ledger.Ledger) ([]Entry, error)) error {
	c.engine.Lock()
	defer c.engine.Unlock()
	if err := c.engine.GetCloseError(); err != nil {
		return err
	}
	entries, err := buildEntries(&c.engine.Ledger)
	c.engine.Commit(entries, nil)
	return err
}
