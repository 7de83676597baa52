package server

import (
	"slices"

	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/repair"
	"example.com/lodestone/internal/wire"
)

// maxCoinsPerLock is the number of coins after which fixes release the Node's lock, so that payments run in between.
const maxCoinsPerLock = 64

// applyFixes installs and answers the decided fixes of b.
func (n *Node) applyFixes(b *requestBatch) {
	for fixes := b.decided; len(fixes) > 0; {
		var coinCounts [maxCoinsPerLock]int
		fixCount := 0
		for b.ids = b.ids[:0]; fixCount < len(fixes) && len(b.ids) < maxCoinsPerLock; fixCount++ {
			previousCount := len(b.ids)
			b.ids = fixes[fixCount].AppendCoins(b.ids)
			coinCounts[fixCount] = len(b.ids) - previousCount
		}
		n.store.Prefetch(b.ids)
		if reply, isServing := n.installCoins(b, fixes[:fixCount]); isServing {
			results := b.results
			b.sealer.expectedCount = fixCount
			for index, fix := range fixes[:fixCount] {
				reply.Results, results = results[:coinCounts[index]], results[coinCounts[index]:]
				b.sealer.addReply(&fix.Route, &fix.Session, &reply)
			}
		}
		fixes = fixes[fixCount:]
	}
	b.decided = truncate(b.decided)
	n.sendOutput(b)
}

// installCoins applies fixes under the Node's lock, sets b.results to their results in turn, and returns the header of their replies.
func (n *Node) installCoins(b *requestBatch, fixes []*repair.Fix) (reply wire.Reply, isServing bool) {
	t := n.beginTurn()
	defer n.endTurn(t)
	if n.phase != PhaseServing {
		return reply, false
	}
	b.results = b.results[:0]
	for _, fix := range fixes {
		var outcome repair.Outcome
		b.results, outcome = fix.Apply(b.results, n.store, n.config.Size, n.epoch, t.now)
		n.counters.TicketsExpired += uint64(outcome.ExpiredTicketCount)
		if observe := n.config.Observer.TicketAge; observe != nil && outcome.TicketAge != 0 {
			observe(outcome.TicketAge)
		}
	}
	for _, result := range b.results {
		n.counters.FixResults[result]++
	}
	return n.buildReply(wire.OpFix, n.view.Load(), t.now), true
}

// isFixed reports whether reply answers a fix that made a coin pass.
func isFixed(reply *wire.Reply) bool {
	return reply.Op == wire.OpFix && slices.Contains(reply.Results, replica.ResultPass)
}
