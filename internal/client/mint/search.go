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

// ErrNoFreeID means that the fleet has fewer free IDs than the mint needs.
var ErrNoFreeID = errors.New("too few coin IDs are free")

// search reserves the lowest free IDs of some ranges.
type search struct {
	pager
	reservations *Reservations
	// ids holds the reserved IDs. Its capacity is the number that the caller needs.
	ids []coin.ID
	// ranges holds those that are left.
	ranges []coin.ValueRange
}

// FindIDs passes to done the lowest count free IDs with value, ascending, which it has added to reservations. The
// caller releases them. After the timeout or an error done receives none. The only error of its own is [ErrNoFreeID].
func FindIDs(c *rpc.Caller, reservations *Reservations, value coin.Value, count int, timeout time.Duration,
	done func([]coin.ID, error),
) engine.Cancel {
	s := &search{pager: pager{caller: c}, reservations: reservations, ids: make([]coin.ID, 0, count)}
	s.ranges = listRanges(c.Engine.Config.Fleet.GetValueTable(), value)
	s.Operation = c.Engine.StartOperation(timeout, func(err error) {
		s.stopPages()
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
	count := min(cap(s.ids)-len(s.ids)+s.reservations.countIDs(), wire.MaxFreeIDs)
	s.startPage(count, s.caller.Engine.Size.Quorum(), s.takeIDs, s.requestPage)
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
