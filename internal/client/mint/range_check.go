package mint

import (
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// rangeCheck looks for a used ID in each of some ranges.
type rangeCheck struct {
	pager
	ranges []coin.ValueRange
	// isUsed has an element for each decided range.
	isUsed []bool
}

// FindUsedRanges passes to done whether each of ranges, which ascend, has an ID with a record or a vote. It needs a
// fast quorum, which includes two servers with any coin. After the timeout or an error done receives nil.
func FindUsedRanges(c *rpc.Caller, ranges []coin.ValueRange, timeout time.Duration, done func([]bool, error),
) engine.Cancel {
	k := &rangeCheck{pager: pager{caller: c}, ranges: ranges, isUsed: make([]bool, 0, len(ranges))}
	k.Operation = c.Engine.StartOperation(timeout, func(err error) {
		k.stopPages()
		if len(k.isUsed) < len(ranges) {
			k.isUsed = nil
		}
		c.Engine.QueueCallback(func() { done(k.isUsed, err) })
	})
	if !k.IsEnded {
		k.requestPage()
	}
	return k.Cancel
}

func (k *rangeCheck) requestPage() {
	if len(k.isUsed) == len(k.ranges) {
		k.End(nil)
		return
	}
	quorumSize := k.caller.Engine.Size.FastQuorum()
	k.next = max(k.next, uint64(k.ranges[len(k.isUsed)].First))
	k.startPage(wire.MaxFreeIDs, quorumSize, func(replies coverage) {
		for decided := range replies.listSpans(quorumSize, k.next) {
			k.addSpan(decided)
		}
		if len(k.isUsed) == len(k.ranges) {
			k.End(nil)
		}
	}, k.requestPage)
}

// addSpan decides the ranges that decided, which follows the earlier spans, ends or shows as used.
func (k *rangeCheck) addSpan(decided span) {
	k.next = decided.end
	for _, item := range k.ranges[len(k.isUsed):] {
		if uint64(item.First) >= decided.end || decided.isFree && uint64(item.Last) >= decided.end {
			return
		}
		k.isUsed = append(k.isUsed, !decided.isFree)
	}
}
