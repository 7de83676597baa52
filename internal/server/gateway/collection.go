package gateway

import (
	"math"
	"slices"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/wire"
)

const (
	// An issuer is late after lateDelay, which allows for a sync, plus twice its link's delay.
	lateDelay = 150 * time.Millisecond
	// While repairs wait for the pacer, a collection leaves after pacedInterval or with fullCoinCount coins. Its 26
	// messages cost more than a few hundred tickets, so smaller ones would load the fleet whatever the rate.
	pacedInterval, fullCoinCount = 75 * time.Millisecond, 512
	// finalTimeout, beyond the round trip, ends the wait for a collection that has no further issuer to ask.
	finalTimeout = 3 * time.Second
	// maxReplyDelay is how long a late reply still counts.
	maxReplyDelay = wire.MaxRepairWait
	// A large repair gets its tickets if all but one in maxUncoveredShare of its coins have a quorum.
	// Its wallet asks again for those few.
	maxUncoveredShare = 8
	// The tickets of a small repair get as many roots as keep them within the amplification limit of one request.
	// Pushed ones leave room for their notice.
	maxRequestedTicketsSize, maxPushedTicketsSize = wire.MaxAmplification * wire.MinCollectSize, 1024
)

// ticketSource is what a repair must remember of its collection.
type ticketSource struct {
	id     uint64
	view   *View
	sentAt time.Duration
}

// member is a repair of a collection. Its entry is obsolete once the repair has moved on, but it takes a late reply
// as long as its attempt lasts.
type member struct {
	entry
	attempt uint32
}

// collection asks one set of issuers for the tickets of many repairs, with one message each way.
type collection struct {
	source  *ticketSource
	request wire.IssueRequest
	// members has an element for each list of request.
	members                  []member
	asked, waiting, answered quorum.Set
	// isFinal means that every available issuer was asked, and isLate that one of them is late.
	// isOver means that its members no longer wait for it.
	isFinal, isLate, isOver bool
	replies                 [coin.MaxServers]*wire.IssueReply
	// refusals holds the issuers that have refused each coin of request.
	refusals []quorum.Set
	// roots is nil, or has the root of each coin of request.
	roots []coin.Root
}

func (c *collection) isFull() bool { return len(c.request.Coins) >= fullCoinCount }

// collector holds the collections of a Service.
type collector struct {
	lastID       uint64
	unsent, sent []*collection
	sentAt       time.Duration
	// delays holds each issuer's queueing and lateness, averaged up to measuredAt.
	delays     [coin.MaxServers]time.Duration
	measuredAt time.Duration
	slow       quorum.Set
	// syncDelay is the median that the issuers announce. If most are slow, asking the others would only add work.
	syncDelay  time.Duration
	roundTrips [coin.MaxServers]time.Duration
}

// collect adds r to the next collection from its issuers.
func (g *Gateway) collect(r *repair, asksAll bool, now time.Duration) {
	issuers, unsent := g.chooseIssuers(r, asksAll), &g.collector.unsent
	index := slices.IndexFunc(*unsent, func(c *collection) bool {
		return c.asked == issuers && c.request.Target == r.target &&
			len(c.request.Coins)+len(r.coins) <= wire.MaxCheckedCoins
	})
	if index < 0 {
		index = len(*unsent)
		request := wire.IssueRequest{Target: r.target, RootIssuer: g.self}
		if !issuers.Has(g.self) && issuers != 0 {
			request.RootIssuer = issuers.First()
		}
		*unsent = append(*unsent, &collection{
			request: request, asked: issuers,
			isFinal: issuers == g.targets[r.target].issuers,
		})
	}
	c := (*unsent)[index]
	c.members = append(c.members, member{g.setState(r, stateCollecting, now), r.attempt})
	c.request.Coins = append(c.request.Coins, r.coins...)
	c.request.Lengths = append(c.request.Lengths, uint16(len(r.coins)))
}

func (g *Gateway) sendCollections(out *Output, now time.Duration) {
	collector := &g.collector
	if len(collector.unsent) == 0 {
		return
	}
	interval := relay.FlushInterval * 3 / 4
	if g.isPaced && !slices.ContainsFunc(collector.unsent, (*collection).isFull) {
		interval = pacedInterval
	}
	if now-collector.sentAt < interval {
		return
	}
	for _, c := range collector.unsent {
		collector.lastID++
		c.source = &ticketSource{collector.lastID, g.view, now}
		c.request.Exchange = wire.Exchange{ID: collector.lastID, Epoch: g.view.Epoch}
		c.waiting, c.refusals = c.asked, make([]quorum.Set, len(c.request.Coins))
		collector.sent, out.Orders = append(collector.sent, c), append(out.Orders, Order{c.asked, &c.request})
	}
	collector.unsent, collector.sentAt = fifo.Truncate(collector.unsent), now
}

// HandleIssueReply counts the reply of issuer from, and sends the tickets that it completes.
func (g *Gateway) HandleIssueReply(out *Output, from coin.ServerIndex, reply *wire.IssueReply, now time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index := slices.IndexFunc(g.collector.sent, func(c *collection) bool { return c.request.ID == reply.ID })
	if index < 0 || !g.collector.sent[index].waiting.Has(from) {
		return
	}
	c := g.collector.sent[index]
	c.waiting = c.waiting.Without(from)
	c.isOver = c.isOver || c.waiting == 0
	if reply.Epoch == c.request.Epoch && len(reply.Boxes) == len(c.members) &&
		(len(reply.Refused) == 0 || int(slices.Max(reply.Refused)) < len(c.refusals)) {
		c.answered, c.replies[from] = c.answered.With(from), reply
		for _, coinIndex := range reply.Refused {
			c.refusals[coinIndex] = c.refusals[coinIndex].With(from)
		}
		if from == c.request.RootIssuer && len(reply.Roots) == len(c.request.Coins) {
			c.roots = reply.Roots
		}
	}
	if c.answered.Len() >= g.size.Quorum() || c.waiting == 0 {
		g.advanceMembers(out, c, now)
	}
}

// endLateCollections stops waiting for issuers that are late or do not serve.
func (g *Gateway) endLateCollections(out *Output, links *flowcontrol.Links, now time.Duration) {
	collector := &g.collector
	collector.sent = slices.DeleteFunc(collector.sent, func(c *collection) bool {
		elapsed := now - c.source.sentAt
		if c.isOver {
			//safeguard:replace relay-late-tickets-count maxReplyDelay => 0
			return c.waiting == 0 || elapsed > maxReplyDelay
		}
		waiting, wasLate := c.waiting&g.view.Serving, c.isLate
		for issuer := range waiting.Members() {
			roundTrip := max(links[issuer].RoundTrip, g.load.RoundTrip)
			if elapsed > lateDelay+2*(roundTrip+g.load.Queueing+collector.syncDelay) {
				c.isLate, collector.delays[issuer] = true, max(collector.delays[issuer], elapsed)
			}
		}
		c.isOver = waiting == 0
		//safeguard:false relay-late-issuer-replaced
		if c.isLate && (!c.isFinal || elapsed > finalTimeout+g.load.RoundTrip) {
			c.isOver = true
		}
		if c.isOver || c.isLate != wasLate {
			g.advanceMembers(out, c, now)
		}
		return false
	})
}

// advanceMembers sends the tickets of each repair that c covers.
// Once c is over, it asks all issuers for the others, or sends what there is.
func (g *Gateway) advanceMembers(out *Output, c *collection, now time.Duration) {
	end, hasQuorum := 0, c.answered.Len() >= g.size.Quorum()
	for index, member := range c.members {
		start := end
		end += int(c.request.Lengths[index])
		r, refusals := member.repair, c.refusals[start:end]
		if member.attempt != r.attempt {
			continue
		}
		isCovered := hasQuorum && c.source.view.Epoch == g.view.Epoch && g.isCovered(r, c.answered, refusals)
		switch {
		case !c.isOver && (!isCovered || r.asksAll && !c.isLate):
		case isCovered:
			g.deliverTickets(out, c, index, start, now)
		case member.IsObsolete():
		case !c.isFinal:
			g.counts.Recollections++
			g.pacer.Spend(flowcontrol.ComputeCost(1, len(r.coins)))
			g.collect(r, true, now)
		case r.subscription != nil:
			g.setState(r, stateNotified, now)
			g.pushNotice(out, r, now)
		case hasQuorum:
			g.deliverTickets(out, c, index, start, now)
		default:
			g.queueRequest(r, flowcontrol.ComputeCost(1, len(r.coins)), now)
		}
	}
}

// isCovered reports whether the tickets of answered, of which refusals are for the coins of r, are worth a fix.
// A standing repair ignores a coin that all refuse, since its wallet has probably spent that.
func (g *Gateway) isCovered(r *repair, answered quorum.Set, refusals []quorum.Set) bool {
	uncoveredCount := 0
	for _, refused := range refusals {
		if (answered&^refused).Len() < g.size.Quorum() && (r.subscription == nil || refused != answered) {
			uncoveredCount++
		}
	}
	isLarge := len(refusals) > wire.MaxSmallRepairCoins
	return uncoveredCount == 0 || isLarge && !r.asksAll && uncoveredCount <= len(refusals)/maxUncoveredShare
}

// deliverTickets sends the tickets of member index of c, whose coins begin at index start of its request.
func (g *Gateway) deliverTickets(out *Output, c *collection, index, start int, now time.Duration) {
	end := start + int(c.request.Lengths[index])
	r, refusals, maxSize := c.members[index].repair, c.refusals[start:end], maxRequestedTicketsSize
	var roots []coin.Root
	if c.roots != nil {
		roots = c.roots[start:end]
	}
	if r.subscription != nil {
		refusals, maxSize = g.dropRefusedCoins(r, c.answered, refusals), maxPushedTicketsSize
	} else if len(refusals) > wire.MaxSmallRepairCoins {
		maxSize = math.MaxInt
	}
	if len(refusals) == 0 {
		g.setState(r, stateNotified, now)
		g.pushNotice(out, r, now)
		return
	}
	ticketed := g.setState(r, stateTicketed, now)
	r.source, r.issuers, r.tickets = c.source, c.answered, c.buildTickets(r.id, index, refusals)
	// After a coin was dropped, the roots belong to other indexes.
	if len(roots) == len(refusals) {
		r.tickets.SetRoots(roots, maxSize)
	}
	if r.subscription != nil {
		g.pushNotice(out, r, now)
	} else {
		g.ticketed.Push(ticketed, 1, now)
		g.sendTickets(out, r)
	}
}

// dropRefusedCoins removes from r the coins that all of answered have refused, which no box covers.
// It returns the refusals of the others.
func (g *Gateway) dropRefusedCoins(r *repair, answered quorum.Set, refusals []quorum.Set) (kept []quorum.Set) {
	if !slices.Contains(refusals, answered) {
		return refusals
	}
	var coins []coin.Version
	for index, refused := range refusals {
		if refused != answered {
			coins, kept = append(coins, r.coins[index]), append(kept, refused)
		}
	}
	g.setCoins(r, coins)
	return kept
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
			tickets = append(tickets, wire.BoxedTicket{
				Issuer: issuer, Process: uint32(reply.Process), Expiry: reply.Expiry, Box: reply.Boxes[index],
				Omitted: omitted,
			})
		}
	}
	return &wire.CollectReply{
		State: wire.CollectTicketed, Repair: id, Collection: uint32(c.source.id), Epoch: c.request.Epoch,
		Answered: c.answered, Tickets: tickets,
	}
}
