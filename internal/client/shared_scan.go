package client

import (
	"time"

	"example.com/lodestone/internal/client/restore"
	"example.com/lodestone/internal/protocol/coin"
)

// The results of ListLabels and AdoptMatches.
type (
	LabelTable = restore.LabelTable
	Adoption   = restore.Adoption
)

// ListLabels passes to done the labels of the coin IDs from start up to end, or ErrNoQuorum. c must have no unfinished restore.
func (c *Client) ListLabels(start, end uint64, timeout time.Duration, done func(*LabelTable, error)) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	return restore.ListLabels(&c.rpc, start, end, timeout, done)
}

// AdoptMatches is Scan for a seed whose matches in the LabelTables of all coin IDs are known.
func (c *Client) AdoptMatches(matches []coin.Version, timeout time.Duration, done func(Adoption, error)) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	return restore.AdoptMatches(&c.rpc, &c.repairs, matches, timeout, done)
}
