package transfer

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// coverage counts, for each element of a list, the distinct issuers that cover it.
type coverage struct {
	issuers quorum.Set
	// omittedCounts is nil while no issuer has omitted anything.
	omittedCounts []uint8
}

// add counts issuer for each of length elements except the omitted indexes. A repeated issuer is ignored.
func (c *coverage) add(issuer coin.ServerIndex, omitted []uint16, length int) {
	if c.issuers.Has(issuer) || len(omitted) > 0 && int(omitted[len(omitted)-1]) >= length {
		return
	}
	c.issuers = c.issuers.With(issuer)
	if len(omitted) > 0 && c.omittedCounts == nil {
		c.omittedCounts = make([]uint8, length)
	}
	for _, index := range omitted {
		c.omittedCounts[index]++
	}
}

// countIssuers returns the number of issuers that cover element index.
func (c coverage) countIssuers(index int) int {
	count := c.issuers.Len()
	if c.omittedCounts != nil {
		count -= int(c.omittedCounts[index])
	}
	return count
}

// countFewestIssuers returns the least result of countIssuers.
func (c coverage) countFewestIssuers() int {
	if c.omittedCounts == nil {
		return c.issuers.Len()
	}
	return c.issuers.Len() - int(slices.Max(c.omittedCounts))
}
