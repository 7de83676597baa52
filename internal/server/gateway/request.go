package gateway

import (
	"slices"
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	// maxRepairCount bounds the repairs of a relay. maxOpenCount bounds the open ones of one sender.
	maxRepairCount, maxOpenCount = 1 << 19, 256
	// Above half of maxRepairCount, and above maxKeylessOpenCount open repairs without a key coin,
	// a sender may have only one. A flood thus leaves room for others.
	maxKeylessOpenCount = 16 * maxOpenCount
	// Above maxCoinCount coins in all, a relay accepts only repairs of up to wire.MaxSmallRepairCoins.
	// Above half of it, a larger one must be its sender's only open one.
	maxCoinCount = 1 << 22
	// maxKeylessWeight bounds the sum of getKeylessWeight. Beyond it, the oldest of those repairs are removed.
	maxKeylessWeight = maxOpenCount * wire.MaxRequestCoins
	// Each fix pays for one repetition of tickets, and so does each Tick. maxRepeatBudget are kept.
	maxRepeatBudget = 1024
	// A waiting wallet doubles the interval of its requests, up to maxRequestBackoff.
	maxRequestBackoff = time.Second
	// resultLifetime is how long a target's reply is kept for a wallet that has lost it.
	resultLifetime = 5 * time.Second
	// requestedBit is in the ID of every requested repair, and of no standing one.
	requestedBit = 1 << 63
)

// HandleRequest queues the repair that request describes, or repeats the last message of the one that it has
// started. id is unique to the request's frame. It does not retain request.
func (g *Gateway) HandleRequest(
	out *Output, id uint64, request *wire.Request, origin *route.Origin, now time.Duration,
) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	r, isKnown := g.repairs[id|requestedBit]
	if isKnown {
		g.counts.RepeatedRequests++
	} else {
		r = newRequestedRepair(id|requestedBit, request, origin)
	}
	//safeguard:false relay-repair-belongs-to-one-session r.session != origin.Session
	if r.session != origin.Session {
		return
	}
	isNotified := g.endNotice(request.Collect.Notice, origin.Route.Endpoint, now)
	r.path.Renew(origin.Route.Endpoint, origin.Route.Client, origin.Size)
	r.path.IsProven, r.heardAt = r.path.IsProven || isNotified, now
	if s := g.subscriptions.bySender[r.sender]; s != nil && s.path.Endpoint == origin.Route.Endpoint {
		// The wallet states one round trip for all servers, which is too short for a distant relay.
		r.path.IsProven, r.roundTrip = r.path.IsProven || s.path.IsProven, max(r.roundTrip, s.roundTrip)
	}
	switch t := &g.targets[r.target]; {
	case r.state == stateAnswered:
		out.addResult(r)
	case !t.isReachable:
		g.setState(r, stateRemoved, now)
		out.addPush(r, &wire.CollectReply{State: wire.CollectUnreachable, Relays: g.reach.relays[r.target]})
	case r.state == stateTicketed:
		g.sendTickets(out, r)
	case isKnown:
		queueDelay := g.pacer.EstimateDelay(t.queue.estimateCostAhead(r, len(g.senders)))
		out.addPush(r, &wire.CollectReply{
			Wait: g.estimateWait(t) + queueDelay + min(now-r.changedAt, maxRequestBackoff),
		})
	case !g.canAccept(r):
		out.addPush(r, &wire.CollectReply{Wait: g.estimateWait(t)})
	case isNotified:
		if r.sender.isKeyed() {
			r.class = classStanding
		}
		// The notice has paid for the repair.
		g.queueRequest(r, flowcontrol.ComputeCost(0, len(r.coins)), now)
	default:
		g.queueRequest(r, flowcontrol.ComputeCost(1, len(r.coins)), now)
	}
}

func newRequestedRepair(id uint64, request *wire.Request, origin *route.Origin) *repair {
	return &repair{
		id: id, session: origin.Session, sender: identifySender(origin), target: request.Target,
		coins: slices.Clone(request.Coins), holders: request.Collect.Holders, asksAll: request.Collect.AsksAll,
		roundTrip: request.Collect.RoundTrip, class: identifySender(origin).getClass(),
	}
}

// canAccept reports whether the bounds leave room for r.
func (g *Gateway) canAccept(r *repair) bool {
	openCount, isLarge := g.senders[r.sender].openCount, len(r.coins) > wire.MaxSmallRepairCoins
	isCrowded := len(g.repairs) >= maxRepairCount/2 || isLarge && g.coinCount >= maxCoinCount/2 ||
		!r.sender.isKeyed() && g.keylessOpenCount >= maxKeylessOpenCount
	//safeguard:false relay-key-coin-repairs-bounded openCount >= maxOpenCount
	if openCount >= maxOpenCount || isCrowded && openCount > 0 {
		return false
	}
	return len(g.repairs) < maxRepairCount && (!isLarge || g.coinCount+len(r.coins) <= maxCoinCount)
}

// queueRequest puts r, whose start takes cost credits, into the queue.
func (g *Gateway) queueRequest(r *repair, cost float64, now time.Duration) {
	t := &g.targets[r.target]
	t.waiting.Push(g.setState(r, stateQueued, now))
	r.cost = cost
	state := g.senders[r.sender]
	if state.target != r.target {
		state.target, state.finishTag = r.target, 0
	}
	//safeguard:replace relay-senders-take-turns state.finishTag) => 0)
	state.finishTag = t.queue.pushRequest(r, state.finishTag)
	g.senders[r.sender] = state
}

// sendTickets announces twice the expected wait, since an early timeout of many wallets
// costs more than a late one of few.
func (g *Gateway) sendTickets(out *Output, r *repair) {
	reply := *r.tickets
	// The amplification limit ends the repetitions to an unproven address,
	// so that wallet must ask soon whether its fix has arrived.
	if r.path.IsProven {
		reply.Wait = 2 * g.estimateWait(&g.targets[r.target])
	}
	out.addPush(r, &reply)
}

// repeatTickets sends the tickets of each overdue fix again. TCP loses none.
func (g *Gateway) repeatTickets(out *Output, now time.Duration) {
	g.repeatCount = max(g.repeatCount-1, 0)
	for timeout := g.load.GetWalletTimeout(); g.pacer.HasCredit(); {
		switch due, sendCount := g.ticketed.PopDue(flow.MaxSendCount, timeout, now); {
		case sendCount == 0:
			return
		case sendCount == flow.MaxSendCount || due.repair.path.Endpoint.Stream != 0 ||
			g.repeatCount == maxRepeatBudget:
			g.silent.Push(due)
		default:
			g.pacer.Spend(flowcontrol.ComputeCost(1, 0))
			g.counts.RepeatedTickets++
			g.repeatCount++
			g.sendTickets(out, due.repair)
			g.ticketed.Push(due, sendCount+1, now)
		}
	}
}

// expireRequests removes the requested repairs that are abandoned or long answered, or exceed maxKeylessWeight.
func (g *Gateway) expireRequests(now time.Duration) {
	g.removeAbandoned(&g.silent, now)
	for server := range g.size.All().Members() {
		g.removeAbandoned(&g.targets[server].waiting, now)
	}
	for r := g.keyless.peek(); r != nil && g.keylessWeight > maxKeylessWeight; r = g.keyless.peek() {
		g.counts.AbandonedRepairs++
		g.setState(r, stateRemoved, now)
	}
	for r := g.answered.peek(); r != nil && now-r.changedAt > resultLifetime; r = g.answered.peek() {
		g.setState(r, stateRemoved, now)
	}
}

// removeAbandoned removes the oldest repairs of repairs while their wallets have been silent for a ticket's life.
func (g *Gateway) removeAbandoned(repairs *queue, now time.Duration) {
	for r := repairs.peek(); r != nil && now-r.getActiveTime() > ticket.TTL; r = repairs.peek() {
		g.counts.AbandonedRepairs++
		g.setState(r, stateRemoved, now)
	}
}
