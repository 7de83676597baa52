package subscription

import (
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

// promptSendCount is how often a grant is sent before other wallets' first grants take precedence. Its wallet is then probably asleep.
const promptSendCount = 3

// After maxGrantInterval one grant needs no credit, so that requests without a grant cannot take it all.
const maxGrantInterval = 50 * time.Millisecond

// grant is one wallet's invitation to repair on one target, until the wallet answers.
type grant struct {
	subscription *subscription
	// next is the subscription's next grant.
	next      *grant
	id        uint32
	target    coin.ServerIndex
	sendCount uint8
	// isInAnswer means that the grant was first sent in the answer to a poll.
	isInAnswer, isRemoved bool
}

// IsObsolete implements flow.Message.
func (g *grant) IsObsolete() bool { return g.isRemoved }

// isBackingOff reports whether g has been pushed more than once without an answer.
func (g *grant) isBackingOff() bool { return g.sendCount > 1 && !g.isInAnswer }

// queueGrants gives s a grant for each pending target.
func (v *Service) queueGrants(s *subscription, highest priority) {
	if s.pending == 0 || !v.isActive(s) {
		return
	}
	for target := range s.pending.Members() {
		if s.findGrant(target) == nil {
			s.grants = &grant{subscription: s, target: target, next: s.grants}
			v.unsent[target].levels[s.getPriority(highest)].Push(s.grants)
		}
	}
}

// removeGrant forgets g. It leaves g.next, so that a caller may continue along the list.
func (v *Service) removeGrant(g *grant) {
	g.isRemoved = true
	delete(v.sent, g.id)
	link := &g.subscription.grants
	for *link != g {
		link = &(*link).next
	}
	*link = g.next
}

// getOpenTargets returns the targets whose grants may be sent. While a quorum serves, they include this server, whose
// grants also ask restored subscriptions for a poll.
func (v *Service) getOpenTargets() quorum.Set {
	if v.view.Serving.Len() < v.size.Quorum() || !v.view.Serving.Has(v.self) {
		return 0
	}
	return v.reach.Open.With(v.self)
}

// noteTransmission pays for transmission number sendCount of g, and schedules the next.
func (v *Service) noteTransmission(g *grant, sendCount uint8, now time.Duration) {
	if g.sendCount == 0 {
		for g.id == 0 || v.sent[g.id] != nil {
			g.id = v.random.Uint32()
		}
		v.sent[g.id] = g
		v.counts.GrantsIssued++
	}
	g.sendCount, g.subscription.grantedAt = sendCount, now
	v.pacer.Spend(1, 0)
	//safeguard:drop lost-grant-repeated
	v.unanswered.Push(g, int(g.sendCount), now)
}

func (v *Service) describeGrant(g *grant) wire.Grant {
	return wire.Grant{ID: g.id, Target: g.target, Relays: v.reach.Relays[g.target], Wait: 2 * v.walletQueueing}
}

// addGrants adds to notice the grants that s has not answered, and those for which nobody else waits.
func (v *Service) addGrants(notice *wire.Notice, s *subscription, now time.Duration) {
	for g := s.grants; g != nil; g = g.next {
		queue, isOpen := &v.unsent[g.target], v.getOpenTargets().Has(g.target) && v.isActive(s)
		if isOpen && queue.peek() == g && v.pacer.HasCredit() {
			// The wallet repeats its poll until it has the answer, and then its request, so no push follows.
			g.isInAnswer = true
			v.noteTransmission(g, flow.MaxSendCount, now)
		}
		if isOpen && g.sendCount > 0 {
			notice.Grants = append(notice.Grants, v.describeGrant(g))
		} else {
			notice.QueueDelay = max(notice.QueueDelay, v.pacer.EstimateDelay(queue.countWaiting(s.getPriority(priorityNormal))))
		}
	}
}

// pushGrants appends first grants and repetitions to pushes while the Pacer has credit.
func (v *Service) pushGrants(pushes []route.Push, timeout, now time.Duration) []route.Push {
	pushes = v.repeatGrants(pushes, promptSendCount-1, timeout, now)
	targets := v.getOpenTargets()
	for target := range (v.size.All() &^ targets).Members() {
		v.unsent[target].dropObsolete()
	}
	for hasCredit := v.pacer.HasCredit() || now-v.pushedAt > maxGrantInterval; hasCredit && targets != 0; v.turn++ {
		target := targets.Select(1, v.turn).First()
		if g := v.unsent[target].peek(); g != nil {
			pushes = v.pushGrant(pushes, g, now)
			hasCredit, v.pushedAt = v.pacer.HasCredit(), now
		} else {
			targets = targets.Without(target)
		}
	}
	return v.repeatGrants(pushes, flow.MaxSendCount, timeout, now)
}

// repeatGrants handles the grants that have timed out after at most maxSendCount transmissions.
func (v *Service) repeatGrants(pushes []route.Push, maxSendCount int, timeout, now time.Duration) []route.Push {
	for v.pacer.HasCredit() {
		switch g, sendCount := v.unanswered.PopDue(maxSendCount, timeout, now); {
		case sendCount == 0:
			return pushes
		case !v.getOpenTargets().Has(g.target):
			v.removeGrant(g)
			v.queueGrants(g.subscription, priorityNormal)
		default:
			pushes = v.pushGrant(pushes, g, now)
		}
	}
	return pushes
}

// pushGrant appends g to pushes. After the last transmission, or at the amplification limit, it leaves the grant to the wallet's next poll.
func (v *Service) pushGrant(pushes []route.Push, g *grant, now time.Duration) []route.Push {
	s := g.subscription
	if !v.isActive(s) {
		v.removeGrant(g)
		return pushes
	}
	// A repetition leaves room for one more first transmission.
	if !s.path.Allows(maxNoticeSize*min(int(g.sendCount)+1, 2)) || g.sendCount == flow.MaxSendCount {
		v.removeGrant(g)
		v.counts.GrantsLapsed++
		return pushes
	}
	v.noteTransmission(g, g.sendCount+1, now)
	v.counts.NoticesPushed++
	path, _ := s.path.Spend(maxNoticeSize)
	return append(pushes, route.Push{Route: path, Session: s.session, Notice: &wire.Notice{
		Serving: v.view.Serving, IsSubscribed: true, NeedsPoll: s.isRestored, Sequence: s.sequence,
		Recoveries: []wire.Recovery{v.unsent[g.target].recovery}, Grants: []wire.Grant{v.describeGrant(g)},
	}})
}

// AnswerGrant ends grant id, which the wallet at endpoint has used or declined. It reports whether the grant went there.
func (v *Service) AnswerGrant(id uint32, endpoint wire.Endpoint, now time.Duration) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	g := v.sent[id]
	if g == nil {
		return false
	}
	s := g.subscription
	v.removeGrant(g)
	v.counts.GrantsCompleted++
	s.pending, s.path.IsProven = s.pending.Without(g.target), true
	v.coverRepairs(s, quorum.Set(0).With(g.target), now)
	// The amplification limit may have ended the grants for other targets.
	v.queueGrants(s, priorityNormal)
	return s.path.Endpoint == endpoint || endpoint.Stream != 0
}

// IsProven reports whether a wallet that subscribes under keyCoin is known to receive at endpoint.
func (v *Service) IsProven(keyCoin coin.ID, endpoint wire.Endpoint) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	s := v.subscriptions.byKeyCoin[keyCoin]
	return s != nil && s.path.IsProven && s.path.Endpoint == endpoint
}
