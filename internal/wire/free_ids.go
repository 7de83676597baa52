package wire

import "example.com/lodestone/internal/protocol/coin"

const (
	// MaxFreeIDs is the most free IDs that one OpFreeIDs request may ask for.
	MaxFreeIDs = 1 << 17
	// MaxIDRuns is the most elements of Reply.IDRuns.
	MaxIDRuns = 64
	// minFreeIDsSize pads a request, which anyone can seal, to the size of the longest reply.
	minFreeIDsSize = 320
)

// FreeIDsRequest asks for the lowest Count coin IDs from Start on that have neither a record nor a vote.
// The reply may cover fewer, and may end with more.
type FreeIDsRequest struct {
	Start coin.ID
	// Count is from 1 to MaxFreeIDs.
	Count uint32
}

func (r *FreeIDsRequest) code(c *codec) {
	codeVarint(c, &r.Start)
	codeVarint(c, &r.Count)
	c.require(r.Count >= 1 && r.Count <= MaxFreeIDs)
}

func (c *codec) codeIDRuns(runs *[]uint32) {
	codeLength(c, runs, MaxIDRuns)
	for index := range *runs {
		codeVarint(c, &(*runs)[index])
	}
}
