package repairrelay

import (
	"slices"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/wire"
)

const (
	// An issuer is late after lateDelay, which allows for a sync, plus twice its link's delay.
	lateDelay = 150 * time.Millisecond
	// An issuer is avoided if its delay is over twice that of the fastest quorum, plus minSlowDelay.
	minSlowDelay = 2 * time.Millisecond
	// finalTimeout ends a collection that has no further issuer to ask.
	finalTimeout = 3 * time.Second
)

// ticketSource is what a repair must remember of its collection.
type ticketSource struct {
	id     uint64
	view   *membership.View
	sentAt time.Duration
}

// collection asks one set of issuers for the tickets of many repairs, with one message each way.
type collection struct {
	source  *ticketSource
	request wire.IssueRequest
	// members has an element for each list of request.
	members                  []entry
	asked, waiting, answered quorum.Set
	// isFinal means that every available issuer was asked, and isLate that one of them is late.
	isFinal, isLate bool
	replies         [coin.MaxServers]*wire.IssueReply
	// refusals holds the issuers that have refused each coin of request.
	refusals []quorum.Set
}

// collector holds the collections of a Service.
type collector struct {
	lastID       uint64
	unsent, sent []*collection
	sentAt       time.Duration
	// delays holds each issuer's queueing and lateness, averaged up to measuredAt.
	delays     [coin.MaxServers]time.Duration
	measuredAt time.Duration
	slow       quorum.Set
}

// findSlowIssuers updates slow. A repair waits for its slowest issuer twice: for the ticket, and for the check.
func (c *collector) findSlowIssuers(links *flowcontrol.Links, serving quorum.Set, now time.Duration) {
	weight, sorted := min(float64(now-c.measuredAt)/float64(timeConstant), 1), make([]time.Duration, 0, coin.MaxServers)
	for issuer := range serving.Members() {
		c.delays[issuer] += time.Duration(weight * float64(links[issuer].Queueing-c.delays[issuer]))
		sorted = append(sorted, c.delays[issuer])
	}
	slices.Sort(sorted)
	c.slow, c.measuredAt = 0, now
	for issuer := range serving.Members() {
		if c.delays[issuer] > 2*sorted[len(sorted)/2]+minSlowDelay {
			c.slow = c.slow.With(issuer)
		}
	}
}

// chooseIssuers returns a quorum of the holders of r that starts at this server, so that all issuers have the same
// load and most repairs share a collection. It returns every available issuer if the holders are too few, or if asksAll.
func (s *Service) chooseIssuers(r *repair, asksAll bool) quorum.Set {
	available := s.targets[r.target].issuers
	for _, candidates := range [...]quorum.Set{available & r.holders &^ s.collector.slow, available & r.holders} {
		if !asksAll && candidates.Len() >= s.size.Quorum() {
			return candidates.Select(s.size.Quorum(), (candidates & (1<<s.self - 1)).Len())
		}
	}
	return available
}

// collect adds r to the next collection from its issuers.
func (s *Service) collect(r *repair, asksAll bool, now time.Duration) {
	issuers, unsent := s.chooseIssuers(r, asksAll), &s.collector.unsent
	index := slices.IndexFunc(*unsent, func(c *collection) bool {
		return c.asked == issuers && c.request.Target == r.target && len(c.request.Coins)+len(r.coins) <= wire.MaxCheckedCoins
	})
	if index < 0 {
		index = len(*unsent)
		*unsent = append(*unsent, &collection{request: wire.IssueRequest{Target: r.target}, asked: issuers, isFinal: issuers == s.targets[r.target].issuers})
	}
	c := (*unsent)[index]
	c.members = append(c.members, s.setState(r, stateCollecting, now))
	c.request.Coins, c.request.Lengths = append(c.request.Coins, r.coins...), append(c.request.Lengths, uint16(len(r.coins)))
}

func (s *Service) sendCollections(out *Output, now time.Duration) {
	collector := &s.collector
	if len(collector.unsent) == 0 || now-collector.sentAt < relay.FlushInterval*3/4 {
		return
	}
	for _, c := range collector.unsent {
		collector.lastID++
		c.source, c.request.Exchange = &ticketSource{collector.lastID, s.view, now}, wire.Exchange{ID: collector.lastID, Epoch: s.view.Epoch}
		c.waiting, c.refusals = c.asked, make([]quorum.Set, len(c.request.Coins))
		collector.sent, out.Orders = append(collector.sent, c), append(out.Orders, Order{c.asked, &c.request})
	}
	collector.unsent, collector.sentAt = fifo.Truncate(collector.unsent), now
}

// HandleIssueReply counts the reply of issuer from, and sends the tickets that it completes.
func (s *Service) HandleIssueReply(out *Output, from coin.ServerIndex, reply *wire.IssueReply, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.collector.sent, func(c *collection) bool { return c.request.ID == reply.ID })
	if index < 0 || !s.collector.sent[index].waiting.Has(from) {
		return
	}
	c := s.collector.sent[index]
	c.waiting = c.waiting.Without(from)
	if reply.Epoch == c.request.Epoch && len(reply.Boxes) == len(c.members) && (len(reply.Refused) == 0 || int(slices.Max(reply.Refused)) < len(c.refusals)) {
		c.answered, c.replies[from] = c.answered.With(from), reply
		for _, coinIndex := range reply.Refused {
			c.refusals[coinIndex] = c.refusals[coinIndex].With(from)
		}
	}
	if c.answered.Len() >= s.size.Quorum() || c.waiting == 0 {
		s.advanceMembers(out, c, now)
	}
}

// endLateCollections stops waiting for issuers that are late or do not serve.
func (s *Service) endLateCollections(out *Output, links *flowcontrol.Links, now time.Duration) {
	collector := &s.collector
	collector.sent = slices.DeleteFunc(collector.sent, func(c *collection) bool {
		waiting, wasLate, elapsed := c.waiting&s.view.Serving, c.isLate, now-c.source.sentAt
		for issuer := range waiting.Members() {
			if elapsed > lateDelay+2*(max(links[issuer].RoundTrip, s.load.RoundTrip)+s.load.Queueing) {
				c.isLate, collector.delays[issuer] = true, max(collector.delays[issuer], elapsed)
			}
		}
		//safeguard:false relay-late-issuer-replaced
		if c.isLate && (!c.isFinal || elapsed > finalTimeout) {
			waiting = 0
		}
		if waiting != c.waiting || c.isLate != wasLate || c.asked == 0 {
			c.waiting = waiting
			s.advanceMembers(out, c, now)
		}
		return c.waiting == 0
	})
}

// advanceMembers sends the tickets of each repair that c covers. Once c has ended, it asks all issuers for the others, or sends what there is.
func (s *Service) advanceMembers(out *Output, c *collection, now time.Duration) {
	remaining := c.refusals
	for index, member := range c.members {
		r := member.repair
		refusals := remaining[:len(r.coins)]
		if remaining = remaining[len(r.coins):]; member.IsObsolete() {
			continue
		}
		isCovered := !slices.ContainsFunc(refusals, func(refused quorum.Set) bool { return (c.answered &^ refused).Len() < s.size.Quorum() })
		switch {
		case c.waiting != 0 && (!isCovered || r.asksAll && !c.isLate):
		case isCovered || c.isFinal && c.answered.Len() >= s.size.Quorum():
			s.ticketed.Push(s.setState(r, stateTicketed, now), 1, now)
			r.source, r.issuers, r.tickets = c.source, c.answered, c.buildTickets(r.id, index, refusals)
			s.sendTickets(out, r)
		case c.isFinal:
			s.queueRepair(r, now)
		default:
			s.counts.Recollections++
			s.pacer.Spend(1, len(r.coins))
			s.collect(r, true, now)
		}
	}
}

// buildTickets returns the tickets of list index, whose coins have refusals, for repair id.
func (c *collection) buildTickets(id uint64, index int, refusals []quorum.Set) *wire.CollectReply {
	tickets := make([]wire.BoxedTicket, 0, c.answered.Len())
	for issuer := range c.answered.Members() {
		var omitted []uint16
		for coinIndex, refused := range refusals {
			if refused.Has(issuer) {
				omitted = append(omitted, uint16(coinIndex))
			}
		}
		if reply := c.replies[issuer]; len(omitted) < len(refusals) {
			tickets = append(tickets, wire.BoxedTicket{Issuer: issuer, Process: uint32(reply.Process), Expiry: reply.Expiry, Box: reply.Boxes[index], Omitted: omitted})
		}
	}
	return &wire.CollectReply{State: wire.CollectTicketed, Repair: id, Collection: uint32(c.source.id), Epoch: c.request.Epoch, Answered: c.answered, Tickets: tickets}
}
