// Package mint chooses the IDs of new coins, and says when a mint has lost one for certain.
//
// The choice is only a guess: two mints may take one ID, and the servers' vote then gives it to one of them.
package mint

import (
	"errors"
	"slices"
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// retryDelay precedes the repetition of a request whose replies decided no ID.
const retryDelay = 200 * time.Millisecond

// ErrNoFreeID means that the fleet has fewer free IDs than the mint needs.
var ErrNoFreeID = errors.New("too few coin IDs are free")

// search asks every server for its free IDs, one page at a time.
type search struct {
	*engine.Operation
	caller       *rpc.Caller
	reservations *Reservations
	// ids holds the reserved IDs. Its capacity is the number that the caller needs.
	ids []coin.ID
	// ranges holds those that are left. next is the lowest ID of the first that no page has decided.
	ranges     []coin.ValueRange
	next       uint64
	page       *rpc.Exchange
	retryTimer *engine.Timer
}

// FindIDs passes to done the lowest count free IDs with value, ascending, which it has added to reservations. The caller
// releases them. After the timeout or an error done receives none. The only error of its own is [ErrNoFreeID].
func FindIDs(c *rpc.Caller, reservations *Reservations, value coin.Value, count int, timeout time.Duration,
	done func([]coin.ID, error),
) engine.Cancel {
	s := &search{caller: c, reservations: reservations, ids: make([]coin.ID, 0, count)}
	s.ranges = listRanges(c.Engine.Config.Fleet.GetValueTable(), value)
	s.Operation = c.Engine.StartOperation(timeout, func(err error) {
		s.page.Close()
		s.retryTimer.Stop()
		ids := s.ids
		if len(ids) < count {
			reservations.Release(ids)
			ids = nil
		}
		c.Engine.QueueCallback(func() { done(ids, err) })
	})
	if !s.IsEnded {
		s.requestPage()
	}
	return s.Cancel
}

// listRanges returns the IDs that a mint of value may take.
func listRanges(table coin.ValueTable, value coin.Value) []coin.ValueRange {
	if value == 0 {
		return []coin.ValueRange{{Last: coin.FirstRangeID - 1}, {First: coin.LastRangeID + 1, Last: idLimit - 1}}
	}
	return slices.DeleteFunc(slices.Clone(table), func(item coin.ValueRange) bool { return item.Value != value })
}

// requestPage asks for the IDs from s.next on.
func (s *search) requestPage() {
	s.ranges = slices.DeleteFunc(s.ranges, func(item coin.ValueRange) bool { return uint64(item.Last) < s.next })
	if len(s.ranges) == 0 {
		s.End(ErrNoFreeID)
		return
	}
	s.next = max(s.next, uint64(s.ranges[0].First))
	e, start := s.caller.Engine, s.next
	count := min(cap(s.ids)-len(s.ids)+s.reservations.countIDs(), wire.MaxFreeIDs)
	request := &wire.Request{Op: wire.OpFreeIDs}
	request.FreeIDs = wire.FreeIDsRequest{Start: coin.ID(start), Count: uint32(count)}
	var replies coverage
	page := &rpc.Exchange{Caller: s.caller}
	page.OnReply = func(_ *rpc.Call, reply *wire.Reply) {
		replies.addReply(start, reply.IDRuns)
		if len(replies) < e.Size.Quorum() {
			return
		}
		s.takeIDs(replies)
		switch {
		case len(replies) == e.Size.Quorum():
			page.EndAfter(page.Timeout) // One short reply may be all that limits the page.
		case s.next > start:
			page.End()
		}
	}
	page.OnEnd = func() {
		page.Close()
		if s.next > start {
			s.requestPage()
		} else {
			s.retryTimer = e.StartTimer(retryDelay, s.requestPage)
		}
	}
	for server := range e.Size.All().Members() {
		page.Add(server, request)
	}
	s.page = page
	page.Start(rpc.Path{})
}

// takeIDs reserves the free IDs that replies decide, up to the end of the range, and ends s if they suffice.
func (s *search) takeIDs(replies coverage) {
	end := uint64(s.ranges[0].Last) + 1
	for decided := range replies.listSpans(s.caller.Engine.Size.Quorum(), s.next) {
		decided.end = min(decided.end, end)
		s.next = decided.end
		if decided.isFree {
			s.ids = s.reservations.reserveSpan(s.ids, decided, s.isOwn)
		}
		if len(s.ids) == cap(s.ids) {
			s.End(nil)
			return
		}
		if s.next == end {
			return
		}
	}
}

// isOwn reports whether the wallet has, or has had lately, the coin id or a pending mint of it.
func (s *search) isOwn(id coin.ID) bool {
	ledger, unminted := &s.caller.Engine.Ledger, coin.Version{Coin: id}
	_, isHeld := ledger.GetHolding(id)
	return isHeld || ledger.FindIntent(unminted) != nil || ledger.IsCredited(unminted.Next())
}
