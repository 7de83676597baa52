// Package repairrelay is a server's role as the relay of repairs. It collects the tickets for a wallet's
// request, holds the sealed fix until the target pulls it, and repeats what the wallet has not answered.
// It can read neither tickets nor fixes, and all of its state may be lost. Start with [New].
package repairrelay

import (
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	// maxRepairCount bounds the repairs of a relay. maxOpenCount bounds the open ones of one sender.
	maxRepairCount, maxOpenCount = 1 << 19, 256
	// Above maxCoinCount coins in all, a relay accepts only repairs of up to wire.MaxSmallRepairCoins.
	maxCoinCount = 1 << 22
	// maxKeylessWeight bounds the sum of getKeylessWeight. Beyond it, the oldest of those repairs are removed.
	maxKeylessWeight = maxOpenCount * wire.MaxRequestCoins
	// Each fix pays for one repetition of tickets, and so does each Tick. maxRepeatBudget are kept.
	maxRepeatBudget = 1024
	// A waiting wallet doubles the interval of its requests, up to maxRequestBackoff.
	maxRequestBackoff = time.Second
	// resultLifetime is how long a target's reply is kept for a wallet that has lost it.
	resultLifetime = 5 * time.Second
)

// Forwarder sends fixes to a target. It does not retain them.
type Forwarder interface {
	ForwardFixes(target coin.ServerIndex, fixes []wire.RelayedFrame)
}

// Order is a request for each of Issuers, which may include this server.
type Order struct {
	Issuers quorum.Set
	Request *wire.IssueRequest
}

// Output collects what the caller of a Service must send.
type Output struct {
	Orders []Order
	Pushes []route.Push
	// Packets carry the replies of targets.
	Packets []wire.Packet
}

// Counts describes a Service.
type Counts struct {
	// ActiveCoins counts the coins of the admitted repairs that the target has not answered, and HeldCoins those of them in fixes.
	ActiveCoins, HeldCoins int
	// Totals since the process started. A repair is voided if its tickets can no longer be accepted, and abandoned if its wallet is silent.
	RepeatedTickets, RepeatedRequests, Recollections, VoidedRepairs, AbandonedRepairs uint64
}

// Service holds the repairs that pass through one server. It is safe for concurrent use.
type Service struct {
	self      coin.ServerIndex
	size      quorum.Size
	pacer     *flowcontrol.Pacer
	forwarder Forwarder

	mutex sync.Mutex
	// view, load and reach are those of the latest Tick.
	view       *membership.View
	load       flowcontrol.Load
	reach      Reach
	repairs    map[uint64]*repair
	coinCount  int
	openCounts map[sender]int
	targets    [coin.MaxServers]target
	collector  collector
	// ticketed holds the repairs that await their fix, until they have timed out for the last time and move to silent.
	ticketed         flow.RetryQueue[entry]
	silent, answered queue
	// keyless holds the repairs without a key coin that await their fix, and keylessWeight is the sum of their weights.
	keyless       queue
	keylessWeight int
	// repeatCount is the used part of the budget of repetitions.
	repeatCount int
	// fixDelay runs from the tickets to the wallet's fix.
	fixDelay flowcontrol.WalletDelay
	counts   Counts
}

// New returns the Service of server self. firstID is random, so that messages for an earlier process match no collection.
func New(self coin.ServerIndex, size quorum.Size, pacer *flowcontrol.Pacer, forwarder Forwarder, firstID uint64) *Service {
	return &Service{
		self: self, size: size, pacer: pacer, forwarder: forwarder, view: &membership.View{},
		repairs: map[uint64]*repair{}, openCounts: map[sender]int{}, collector: collector{lastID: firstID},
	}
}

// HandleRequest starts the repair that request describes, or repeats the last message of the one that it has started. id is unique to the
// request's frame. If isGranted, the request has proved its address and been paid for. It does not retain request.
func (s *Service) HandleRequest(out *Output, id uint64, request *wire.Request, origin *route.Origin, isGranted bool, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r, isKnown := s.repairs[id]
	//safeguard:false relay-repair-belongs-to-one-session r.session != origin.Session
	if !isKnown {
		r = &repair{
			id: id, session: origin.Session, sender: sender{origin.KeyCoin, origin.IsKeyed}, target: request.Target,
			coins: slices.Clone(request.Coins), holders: request.Collect.Holders, asksAll: request.Collect.AsksAll, roundTrip: request.Collect.RoundTrip,
		}
	} else if s.counts.RepeatedRequests++; r.session != origin.Session {
		return
	}
	r.path.Renew(origin.Route.Endpoint, origin.Route.Client, origin.Size)
	r.path.IsProven, r.heardAt = r.path.IsProven || isGranted || origin.IsProven, now
	switch t := &s.targets[r.target]; {
	case r.state == stateAnswered:
		out.addResult(r)
	case !t.isReachable:
		s.setState(r, stateRemoved, now)
		out.addPush(r, &wire.CollectReply{State: wire.CollectUnreachable, Relays: s.reach.Relays[r.target]})
	case r.state == stateTicketed:
		s.sendTickets(out, r)
	case isKnown:
		out.addPush(r, &wire.CollectReply{Wait: s.estimateWait(t) + s.pacer.EstimateDelay(t.queued.countAhead(r)) + min(now-r.changedAt, maxRequestBackoff)})
	//safeguard:false relay-key-coin-repairs-bounded s.openCounts[r.sender] >= maxOpenCount
	case len(s.repairs) >= maxRepairCount || s.openCounts[r.sender] >= maxOpenCount ||
		len(r.coins) > wire.MaxSmallRepairCoins && s.coinCount+len(r.coins) > maxCoinCount:
		out.addPush(r, &wire.CollectReply{Wait: s.estimateWait(t)})
	case isGranted && t.isReady:
		s.pacer.Spend(0, len(r.coins))
		s.collect(r, r.asksAll, now)
	default:
		s.queueRepair(r, now)
	}
}

func (s *Service) queueRepair(r *repair, now time.Duration) {
	s.targets[r.target].queued.getQueue(r.sender.isKeyed).Push(s.setState(r, stateQueued, now))
}

// sendTickets announces twice the expected wait, since an early timeout of many wallets costs more than a late one of few.
func (s *Service) sendTickets(out *Output, r *repair) {
	reply := *r.tickets
	// The amplification limit ends the repetitions to an unproven address, so that wallet must ask soon whether its fix has arrived.
	if r.path.IsProven {
		reply.Wait = 2 * s.estimateWait(&s.targets[r.target])
	}
	out.addPush(r, &reply)
}

// Tick advances every repair as far as view, links and the Pacer allow. It returns the Reach,
// and the coins of the unanswered fixes for each target. Calls must not overlap.
func (s *Service) Tick(out *Output, view *membership.View, links *flowcontrol.Links, load flowcontrol.Load, now time.Duration) (Reach, [coin.MaxServers]uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.view, s.load = view, load
	s.updateReach(links, now)
	s.collector.findSlowIssuers(links, view.Serving, now)
	var heldCounts [coin.MaxServers]uint32
	for server := range s.size.All().Members() {
		s.targets[server].measureRate(view.Serving.Has(server), now)
		s.forwardFixes(server, links[server].Queueing, now)
		heldCounts[server] = uint32(s.targets[server].countHeldCoins())
	}
	s.repeatTickets(out, now)
	s.admitRepairs(now)
	s.endLateCollections(out, links, now)
	s.sendCollections(out, now)
	for r := s.keyless.peek(); r != nil && s.keylessWeight > maxKeylessWeight; r = s.keyless.peek() {
		s.counts.AbandonedRepairs++
		s.setState(r, stateRemoved, now)
	}
	for r := s.answered.peek(); r != nil && now-r.changedAt > resultLifetime; r = s.answered.peek() {
		s.setState(r, stateRemoved, now)
	}
	return s.reach, heldCounts
}

// admitRepairs starts queued repairs while the Pacer has credit. The targets take turns.
func (s *Service) admitRepairs(now time.Duration) {
	for targets := s.size.All(); targets != 0; {
		hasCredit := s.pacer.HasCredit()
		for server := range targets.Members() {
			t := &s.targets[server]
			s.removeAbandoned(&t.queued.keyed, now)
			s.removeAbandoned(&t.queued.keyless, now)
			if r := t.queued.peek(); r != nil && hasCredit && s.hasRoom(t) {
				t.queued.isKeyedNext = !r.sender.isKeyed
				s.pacer.Spend(1, len(r.coins))
				s.collect(r, r.asksAll, now)
			} else {
				targets = targets.Without(server)
			}
		}
	}
}

// repeatTickets sends the tickets of each overdue fix again. TCP loses none.
func (s *Service) repeatTickets(out *Output, now time.Duration) {
	s.removeAbandoned(&s.silent, now)
	s.repeatCount = max(s.repeatCount-1, 0)
	for timeout := s.load.GetWalletTimeout(); s.pacer.HasCredit(); {
		switch due, sendCount := s.ticketed.PopDue(flow.MaxSendCount, timeout, now); {
		case sendCount == 0:
			return
		case sendCount == flow.MaxSendCount || due.repair.path.Endpoint.Stream != 0 || s.repeatCount == maxRepeatBudget:
			s.silent.Push(due)
		default:
			s.pacer.Spend(1, 0)
			s.counts.RepeatedTickets++
			s.repeatCount++
			s.sendTickets(out, due.repair)
			s.ticketed.Push(due, sendCount+1, now)
		}
	}
}

// removeAbandoned removes the oldest repairs of repairs while their wallets have been silent for a ticket's life.
func (s *Service) removeAbandoned(repairs *queue, now time.Duration) {
	for r := repairs.peek(); r != nil && now-r.getActiveTime() > ticket.TTL; r = repairs.peek() {
		s.counts.AbandonedRepairs++
		s.setState(r, stateRemoved, now)
	}
}

// GetWalletDelay returns the measurement of the wallets' answers.
func (s *Service) GetWalletDelay() flowcontrol.WalletDelay {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fixDelay
}

// HasOpenRepair reports whether a repair under keyCoin has no fix yet.
func (s *Service) HasOpenRepair(keyCoin coin.ID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.openCounts[sender{keyCoin, true}] > 0
}

// GetCounts returns the current Counts.
func (s *Service) GetCounts() Counts {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counts := s.counts
	for index := range s.targets {
		counts.ActiveCoins += s.targets[index].countActiveCoins()
		counts.HeldCoins += s.targets[index].countHeldCoins()
	}
	return counts
}
