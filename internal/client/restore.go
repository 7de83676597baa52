package client

import (
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/restore"
	"example.com/lodestone/internal/protocol/coin"
)

// BeginRestore starts a restore, or makes the unfinished one start over: no coin ID is
// covered, and every held coin is undecided. It does not wait for the sync.
func (c *Client) BeginRestore() {
	c.engine.Lock()
	defer c.engine.Unlock()
	c.engine.Commit([]Entry{ledger.BuildRestoringEntry(0)}, nil)
	c.engine.Ledger.MarkHeldUndecided()
}

// FinishRestore makes IsRestoring false, or returns a ScanError if a held coin is undecided. The caller must have had
// success with CheckRestoredCoins, and with Scan or AdoptMatches. It does not wait for the sync.
func (c *Client) FinishRestore() error {
	c.engine.Lock()
	defer c.engine.Unlock()
	return restore.Finish(&c.engine)
}

// CheckRestoredCoins is Check during a restore: of all held coins if includesDecided, and otherwise of the undecided ones.
// The first call makes every held coin undecided, and Send takes none that is.
func (c *Client) CheckRestoredCoins(includesDecided bool, timeout time.Duration, done func([]CoinStatus, error)) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	if !c.engine.Ledger.TracksUndecided() {
		c.engine.Ledger.MarkHeldUndecided()
	}
	var ids []coin.ID
	if !includesDecided {
		ids = append([]coin.ID{}, c.engine.Ledger.ListUndecided()...)
	}
	return check.CheckHeldCoins(&c.rpc, ids, timeout, c.repairs.StoreStatuses, done)
}

// HasUndecidedCoins reports whether FinishRestore would fail.
func (c *Client) HasUndecidedCoins() bool {
	c.engine.Lock()
	defer c.engine.Unlock()
	return len(c.engine.Ledger.ListUndecided()) > 0
}
