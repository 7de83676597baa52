package client

import (
	"time"

	"example.com/lodestone/internal/client/mint"
	"example.com/lodestone/internal/protocol/coin"
)

// GetRestoreID returns that of the latest gap.
func (l Locked) GetRestoreID() RestoreID { return l.client.engine.Ledger.GetGap().RestoreID }

// FindMintIDs is [mint.FindIDs].
func (c *Client) FindMintIDs(reservations *mint.Reservations, value coin.Value, count int, timeout time.Duration,
	done func([]coin.ID, error),
) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	return mint.FindIDs(&c.rpc, reservations, value, count, timeout, done)
}

// FindUsedRanges is [mint.FindUsedRanges].
func (c *Client) FindUsedRanges(ranges []coin.ValueRange, timeout time.Duration, done func([]bool, error)) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	return mint.FindUsedRanges(&c.rpc, ranges, timeout, done)
}
