package frontend

import (
	"example.com/lodestone/internal/wire"
)

// Counters are totals since the process started.
type Counters struct {
	// Requests counts authenticated requests, indexed by wire.Op.
	Requests [wire.OpCount]uint64

	TicketsIssued, UnknownKeyFrames          uint64
	MalformedRequests, MalformedPeerMessages uint64
	RateLimitedFrames, BusyReplies           uint64
	// Referrals counts the polls that were answered with the address of a separate relay.
	Referrals uint64
}

func (c *Counters) add(other *Counters) {
	for op, count := range other.Requests {
		c.Requests[op] += count
	}
	c.TicketsIssued += other.TicketsIssued
	c.UnknownKeyFrames += other.UnknownKeyFrames
	c.MalformedRequests += other.MalformedRequests
	c.MalformedPeerMessages += other.MalformedPeerMessages
	c.RateLimitedFrames += other.RateLimitedFrames
	c.Referrals += other.Referrals
	c.BusyReplies += other.BusyReplies
}
