package server

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// verdictTally is the issuers' answers on one fix.
type verdictTally struct {
	waiting, approved quorum.Set
	// shortest is the approval with the least remaining lifetime.
	shortest     wire.Verdict
	expiredCount uint8
	hasRefusal   bool
}

func (v *verdictTally) add(issuer coin.ServerIndex, verdict wire.Verdict) {
	v.waiting = v.waiting.Without(issuer)
	switch verdict {
	case wire.VerdictRefused:
		v.hasRefusal = true
	case wire.VerdictExpired:
		v.expiredCount++
	default:
		if v.approved == 0 || verdict < v.shortest {
			v.shortest = verdict
		}
		v.approved = v.approved.With(issuer)
	}
}

// isFinal reports whether every issuer has answered, or a quorum has approved every coin of fix.
func (v *verdictTally) isFinal(size quorum.Size, fix *pendingFix) bool {
	return v.waiting == 0 || v.approved.Len() >= size.Quorum() && fix.computeCoverage(v.approved).isComplete(size)
}

// decidedFix is a fix that waits for no further verdict, with its reply prepared outside the lock.
type decidedFix struct {
	*pendingFix
	tally   verdictTally
	askedAt time.Duration
	call    *call
}

func decideFix(fix *pendingFix, tally verdictTally, askedAt time.Duration) decidedFix {
	c := newCall()
	c.route, c.session, c.request.Op, c.reply.Results = fix.route, fix.session, wire.OpFix, make([]replica.Result, len(fix.coins))
	return decidedFix{fix, tally, askedAt, c}
}

// serveFix refuses c at once if it has too few valid tickets, and queues it for a batch otherwise.
func (n *Node) serveFix(t *turn, c *call) {
	if n.fixes.pendingCount >= maxPendingFixes {
		n.refuse(t, c, wire.StatusBusy)
		return
	}
	n.counters.TicketsInvalid += uint64(len(c.request.Tickets) - len(c.fix.tickets))
	n.fixes.pendingCount++
	n.pacer.requestCount++
	if len(c.fix.tickets) < n.config.Size.Quorum() {
		n.finishFix(t, new(decideFix(c.fix, verdictTally{}, t.now)))
	} else {
		n.fixes.queued = append(n.fixes.queued, c.fix)
	}
	t.finished = append(t.finished, c)
}

// finishFixes applies and answers decided fixes.
func (n *Node) finishFixes(t *turn, decided []decidedFix) {
	t.ids = t.ids[:0]
	for index := range decided {
		decided[index].visitCovered(nil, func(claimed *claimedCoin) { t.ids = append(t.ids, claimed.id) })
	}
	n.store.Prefetch(t.ids)
	for index := range decided {
		if n.phase == PhaseServing {
			n.finishFix(t, &decided[index])
		} else {
			n.fixes.pendingCount--
		}
	}
}

// finishFix applies the fix to each coin that a quorum has approved, and replies. The approvals count
// only in the current epoch, and inside the shortest lifetime that they returned, measured from when they were asked.
func (n *Node) finishFix(t *turn, fix *decidedFix) {
	tally := &fix.tally
	lifetime := fix.askedAt + ticket.GetLifetime(tally.shortest) - t.now
	switch {
	case tally.approved == 0:
	case fix.epoch != n.epoch:
		tally.approved, tally.hasRefusal = 0, true
	case lifetime <= 0:
		tally.approved, tally.expiredCount = 0, tally.expiredCount+uint8(tally.approved.Len())
	}
	refusal := replica.ResultTooFewTickets
	switch {
	case tally.expiredCount > 0:
		refusal = replica.ResultTicketExpired
	case tally.hasRefusal:
		refusal = replica.ResultTicketRefused
	case tally.waiting != 0:
		refusal = replica.ResultIssuerTimeout
	}
	covered := fix.computeCoverage(tally.approved)
	for index := range fix.coins {
		claimed, result := &fix.coins[index], refusal
		if covered.hasQuorum(n.config.Size, index) {
			previous := n.store.Get(claimed.id)
			state := previous
			result = state.ApplyFix(claimed.record, claimed.number)
			if state.Report != previous.Report {
				n.putCoin(t, claimed.id, &state)
			}
		}
		fix.call.reply.Results[index] = result
		n.counters.FixResults[result]++
	}
	if tally.approved.Len() >= n.config.Size.Quorum() {
		n.admission.completionCount++
		if observe := n.config.Observer.TicketAge; observe != nil {
			observe(ticket.TTL - lifetime)
		}
	}
	n.counters.TicketsExpired += uint64(tally.expiredCount)
	delete(n.admission.slots, fix.slotKey)
	n.fixes.pendingCount--
	n.reply(t, fix.call)
}
