package mint

import (
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// rangeCheck asks every server for the used IDs of some ranges, one page at a time.
type rangeCheck struct {
	*engine.Operation
	caller *rpc.Caller
	ranges []coin.ValueRange
	// isUsed has an element for each decided range. next is the lowest ID that no page has decided.
	isUsed     []bool
	next       uint64
	page       *rpc.Exchange
	retryTimer *engine.Timer
}

// FindUsedRanges passes to done whether each of ranges, which ascend, has an ID with a record or a vote. It needs a
// fast quorum, which includes two servers with any coin. After the timeout or an error done receives nil.
func FindUsedRanges(c *rpc.Caller, ranges []coin.ValueRange, timeout time.Duration, done func([]bool, error),
) engine.Cancel {
	k := &rangeCheck{caller: c, ranges: ranges, isUsed: make([]bool, 0, len(ranges))}
	k.Operation = c.Engine.StartOperation(timeout, func(err error) {
		k.page.Close()
		k.retryTimer.Stop()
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
	e, start := k.caller.Engine, max(k.next, uint64(k.ranges[len(k.isUsed)].First))
	request := &wire.Request{Op: wire.OpFreeIDs}
	request.FreeIDs = wire.FreeIDsRequest{Start: coin.ID(start), Count: wire.MaxFreeIDs}
	var replies coverage
	page := &rpc.Exchange{Caller: k.caller}
	page.OnReply = func(_ *rpc.Call, reply *wire.Reply) {
		replies.addReply(start, reply.IDRuns)
		for decided := range replies.listSpans(e.Size.FastQuorum(), start) {
			k.addSpan(decided)
		}
		if k.next > start {
			page.End()
		} else if len(replies) == e.Size.FastQuorum() {
			page.EndAfter(page.Timeout)
		}
	}
	page.OnEnd = func() {
		page.Close()
		if k.next > start {
			k.requestPage()
		} else {
			k.retryTimer = e.StartTimer(retryDelay, k.requestPage)
		}
	}
	for server := range e.Size.All().Members() {
		page.Add(server, request)
	}
	k.page = page
	page.Start(rpc.Path{})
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
