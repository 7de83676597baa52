package gateway

import (
	"math/rand/v2"
	"sync"
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

// Forwarder sends fixes to a target. It does not retain them.
type Forwarder interface {
	ForwardFixes(target coin.ServerIndex, fixes []wire.RelayedFrame)
}

// Clock reads the fleet's logical time.
type Clock interface {
	GetStamp(now time.Duration) replica.Stamp
}

// Config describes a Gateway.
type Config struct {
	// Self is the server for which the Gateway works.
	Self      coin.ServerIndex
	Size      quorum.Size
	Clock     Clock
	Forwarder Forwarder
	// Seed is secret and fresh for each process. It makes the IDs and cookies unpredictable.
	Seed [32]byte
}

// Order is a request for each of Issuers, which may include this server.
type Order struct {
	Issuers quorum.Set
	Request *wire.IssueRequest
}

// Output collects what the caller of a Gateway must send.
type Output struct {
	Orders []Order
	Pushes []route.Push
	// Packets carry the replies of targets.
	Packets []wire.Packet
}

// Summary is what a Gateway has measured, and what its peers must hear.
type Summary struct {
	Load flowcontrol.Load
	// Targets holds the servers for which it relays, and HeldCoins counts the coins of its unanswered fixes for each.
	Targets   quorum.Set
	HeldCoins [coin.MaxServers]uint32
	// IsBacklogged and LaggingGroups are those of wire.RepairStatus, and ClaimedGroups holds that for each peer.
	IsBacklogged  bool
	LaggingGroups uint8
	ClaimedGroups [coin.MaxServers]uint8
}

// Counts describes a Gateway.
type Counts struct {
	// WaitingWallets counts the standing repairs in the queues.
	Subscribers, WaitingWallets int
	// ActiveCoins counts the coins of the repairs that have left the queue and that the target has not answered,
	// and HeldCoins those of them in fixes.
	ActiveCoins, HeldCoins int
	// Totals of standing repairs since the process started: those that left the queue, and of them those that the
	// wallet answered or never answered. TicketsPushed counts the NoticesPushed that had tickets.
	NoticesIssued, NoticesAnswered, NoticesLapsed, NoticesPushed, TicketsPushed, DeferredResults uint64
	// A repair is voided if its tickets can no longer be accepted, and abandoned if its wallet is silent.
	RepeatedTickets, RepeatedRequests, Recollections, VoidedRepairs, AbandonedRepairs uint64
	// Rate is the pacer's, in repairs a second, and LoadRatio the queueing over its limit.
	Rate, LoadRatio float64
}

// Gateway holds the subscriptions and the repairs that pass through one relay. It is safe for concurrent use.
type Gateway struct {
	self      coin.ServerIndex
	size      quorum.Size
	clock     Clock
	forwarder Forwarder
	cookieKey [2]uint64

	mutex  sync.Mutex
	random *rand.Rand
	view   *View
	// The next four are those of the latest Tick. isPaced means that repairs have lately waited for pacer.
	load               flowcontrol.Load
	reach              reach
	isPaced, isPulling bool
	signal             flowcontrol.Signal
	pacer              *flowcontrol.Pacer
	// fixDelay runs from the tickets to the wallet's fix.
	fixDelay flowcontrol.WalletDelay

	subscriptions subscriptionTable
	// unswept is the part of the table that awaits the sweep after a change of view. Nothing expires meanwhile.
	unswept []*subscription
	// hasGainedPeers means that a server has begun to serve since the last complete sweep.
	hasGainedPeers bool
	// disruptedAt is when the relay last heard so few peers that its wallets may be cut off too.
	disruptedAt time.Duration
	// restartedAt holds when each server was last seen to have a new process.
	restartedAt [coin.MaxServers]time.Duration
	assistance  assistance
	relays      relayTracker
	// unjournaled holds the subscriptions for the next TakeRecords.
	unjournaled []*subscription

	repairs   map[uint64]*repair
	coinCount int
	senders   map[sender]senderState
	// keylessOpenCount is the sum of the openCount of the senders without a key coin.
	keylessOpenCount int
	targets          [coin.MaxServers]target
	// turn selects the target of the next repair.
	turn      int
	collector collector
	// notified holds the standing repairs that await their wallet. ticketed holds the requested ones that await their
	// fix, until they have timed out for the last time and move to silent.
	notified, ticketed flow.RetryQueue[entry]
	silent, answered   queue
	// keyless holds the repairs without a key coin that await their fix,
	// and keylessWeight is the sum of their weights.
	keyless       queue
	keylessWeight int
	// repeatCount is the used part of the budget of repetitions.
	repeatCount int
	counts      Counts
}

// New returns the Gateway for config.
func New(config Config) *Gateway {
	random := rand.New(rand.NewChaCha8(config.Seed))
	return &Gateway{
		self: config.Self, size: config.Size, clock: config.Clock, forwarder: config.Forwarder,
		cookieKey: [2]uint64{random.Uint64(), random.Uint64()}, collector: collector{lastID: random.Uint64()},
		random: random, view: &View{}, pacer: flowcontrol.NewPacer(),
		subscriptions: subscriptionTable{bySender: map[sender]*subscription{}},
		repairs:       map[uint64]*repair{}, senders: map[sender]senderState{},
	}
}

// SetSocketQueue tells the pacer whether the wallets' socket has a standing queue, which no link shows.
func (g *Gateway) SetSocketQueue(hasQueue bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.signal.HasSocketQueue = hasQueue
}

// Tick measures the load, and advances every subscription and repair as far as view, links and the pacer allow.
// isPulling means that the server's own allowance has lately held fixes back. Calls must not overlap.
func (g *Gateway) Tick(out *Output, view *View, links *flowcontrol.Links, isPulling bool, now time.Duration) Summary {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.signal.IsCatchingUp = !view.Serving.Has(g.self)
	g.load = g.signal.Measure(links, view.Serving.Without(g.self), g.fixDelay, now)
	// Beyond this share of the hold, the rate falls to the target's. A full hold would admit repairs in bursts.
	const steadyFill = 2.0 / 3
	demand := min((1-g.reach.fill)/(1-steadyFill), 1)
	g.isPaced, g.isPulling = g.pacer.Update(g.load, demand, now), isPulling
	g.signal.IsBacklogged = g.isPaced || isPulling || g.signal.HasSocketQueue
	g.advance(out, view, links, now)
	summary := Summary{
		Load: g.load, Targets: g.reach.own, IsBacklogged: g.signal.IsBacklogged,
		LaggingGroups: g.countLaggingGroups(), ClaimedGroups: g.assistance.ownClaims,
	}
	for server := range g.size.All().Members() {
		summary.HeldCoins[server] = uint32(g.targets[server].countHeldCoins())
	}
	return summary
}

// advance does the work of Tick with the pacer's current credits.
func (g *Gateway) advance(out *Output, view *View, links *flowcontrol.Links, now time.Duration) {
	g.applyView(view, now)
	g.updateReach(links, now)
	g.sweepSubscriptions(now)
	g.assistLaggingPeers(links, now)
	g.collector.findSlowIssuers(links, g.view.Serving, now)
	for server := range g.size.All().Members() {
		g.targets[server].measureRate(g.view.Serving.Has(server), now)
		g.targets[server].resumePostponed(now)
		g.forwardFixes(server, links[server].Queueing, now)
	}
	g.repeatTickets(out, now)
	g.repeatNotices(out, maxTicketPushCount-1, now)
	g.admitRepairs(out, now)
	g.measureDrainRate(now)
	g.repeatNotices(out, flow.MaxSendCount, now)
	g.endLateCollections(out, links, now)
	g.sendCollections(out, now)
	g.expireRequests(now)
}

// admitRepairs takes repairs from the queues while the pacer has credit. The targets take turns.
func (g *Gateway) admitRepairs(out *Output, now time.Duration) {
	open := g.getOpenTargets()
	for targets := g.size.All(); targets != 0 && g.pacer.HasCredit(); g.turn++ {
		server := targets.Select(1, g.turn).First()
		t := &g.targets[server]
		switch r, s := t.queue.peek(g.hasRoom(t), open.Has(server)); {
		case r != nil:
			t.queue.chargeRequest(r, len(g.senders))
			g.pacer.Spend(r.cost)
			g.collect(r, r.asksAll, now)
		case s == nil:
			targets = targets.Without(server)
		case g.postponeClaimed(s, server, now):
		default:
			cost := g.startStanding(out, s, server, now)
			t.queue.chargeStanding(cost)
			g.pacer.Spend(cost)
		}
	}
}

// GetCounts returns the current Counts.
func (g *Gateway) GetCounts() Counts {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	counts := g.counts
	counts.Subscribers = len(g.subscriptions.all)
	counts.Rate, counts.LoadRatio = g.pacer.GetRate(), g.load.Ratio
	for index := range g.targets {
		t := &g.targets[index]
		counts.WaitingWallets += t.queue.standing.countUpTo(priorityUncertain)
		counts.ActiveCoins += t.countActiveCoins()
		counts.HeldCoins += t.countHeldCoins()
	}
	return counts
}
