package flowcontrol

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	// An unanswered grant is repeated at once until it was sent immediateSendCount times, and
	// from the end of the queue until maxSendCount. The wallet's next poll is the last resort.
	immediateSendCount, maxSendCount = 2, 8
	// timerSlack is added to measured timeouts, for ticks and batching at both ends.
	timerSlack = 30 * time.Millisecond
	// maxAcceptTimeout keeps an estimate from an overload from slowing the grants after it.
	maxAcceptTimeout = time.Second
	// firstLargeGrantCoins is the first grant of a large wallet that has let none lapse: one fix over TCP.
	firstLargeGrantCoins = 512
	// maxGrantWindows is how many windows one grant may cost. It holds credits only for the parts in flight.
	maxGrantWindows = 16
	// coinLimitGrowth is how many times the coins of a completed grant the wallet's next one may cover.
	coinLimitGrowth = 64
	// timeoutPerCoin is the wallet's and the servers' time for one coin of an accepted grant.
	timeoutPerCoin = 100 * time.Microsecond
)

// issueGrant charges a credit for the grant of s, which it creates if there is none that s could still accept.
func (c *Controller) issueGrant(s *subscription, target coin.ServerIndex, now time.Duration) *grant {
	g := s.findGrant(target)
	if g == nil || g.isAccepted {
		if g = c.addGrant(s, target, wire.MinGrantCoins); s.isLarge && !s.hasFailed {
			g.coinLimit = firstLargeGrantCoins
		}
	}
	if g.sendCount++; g.sendCount == 1 {
		c.counts.GrantsIssued++
	}
	if g.isResent = g.hasLapsed; g.sendCount == 1 || g.isResent {
		g.sentAt = now
	}
	t := &c.targets[target]
	g.lastActiveAt, t.lastActiveAt = now, now
	t.setCharge(g, 1)
	return g
}

// addGrant replaces any grant of s for target with one that has not been sent.
func (c *Controller) addGrant(s *subscription, target coin.ServerIndex, coinLimit int) *grant {
	if previous := s.findGrant(target); previous != nil {
		c.removeGrant(previous)
	}
	g := &grant{subscription: s, target: target, next: s.grants, coinLimit: coinLimit}
	for g.id == 0 || c.grants[g.id] != nil {
		g.id = c.random.Uint32()
	}
	s.grants, c.grants[g.id] = g, g
	return g
}

// removeGrant reclaims and forgets g. It leaves g.next, so that a caller may continue along the list.
func (c *Controller) removeGrant(g *grant) {
	c.targets[g.target].setCharge(g, 0)
	delete(c.grants, g.id)
	link := &g.subscription.grants
	for *link != g {
		link = &(*link).next
	}
	*link = g.next
}

func (c *Controller) describeGrant(g *grant) wire.Grant {
	return wire.Grant{
		ID: g.id, Target: g.target, CoinLimit: uint16(g.coinLimit), Issuers: c.links.issuers,
		RelayDelay: c.targets[g.target].fixDelay.GetTimeout(c.links.estimateFixDelay()) + timerSlack,
	}
}

// pushGrant appends a grant for s to pushes, unless the amplification limit forbids it.
func (c *Controller) pushGrant(pushes []Push, s *subscription, target coin.ServerIndex, now time.Duration) []Push {
	if !s.isAddressProven {
		if s.remainingBytes < maxNoticeSize {
			return pushes
		}
		s.remainingBytes -= maxNoticeSize
	}
	c.counts.NoticesPushed++
	notice := wire.Notice{
		Serving: c.view.Serving, IsSubscribed: true, NeedsPoll: s.isRestored, Sequence: s.sequence,
		Recoveries: []wire.Recovery{c.targets[target].recovery}, Grants: []wire.Grant{c.describeGrant(c.issueGrant(s, target, now))},
	}
	route := route.NewDirect(s.endpoint, s.client, maxNoticeSize-wire.PacketHeaderSize-wire.MaxEnvelopeOverhead)
	return append(pushes, Push{route, s.session, notice})
}

func (c *Controller) grantWaitingWallets(pushes []Push, target coin.ServerIndex, now time.Duration) []Push {
	t := &c.targets[target]
	for level := range t.queues {
		for queue := &t.queues[level]; queue.Len() > 0 && t.window.hasCredit(windowShares[level]); {
			s := queue.Pop()
			s.queued = s.queued.Without(target)
			if g := s.findGrant(target); s.pending.Has(target) && c.isActive(s) && (g == nil || g.charge == 0) {
				pushes = c.pushGrant(pushes, s, target, now)
			}
		}
	}
	return pushes
}

// reclaimLapsedGrants takes back the credits of wallets that have gone silent, and repeats unanswered grants.
func (c *Controller) reclaimLapsedGrants(pushes []Push, t *targetState, now time.Duration) []Push {
	acceptTimeout := min(t.acceptDelay.GetTimeout(c.estimateCycle()), maxAcceptTimeout) + timerSlack
	progressTimeout := 2 * (acceptTimeout + t.fixDelay.GetTimeout(c.links.estimateFixDelay()))
	for _, g := range t.charged {
		timeout := acceptTimeout << (max(g.sendCount, 1) / 3)
		if g.isAccepted {
			timeout = progressTimeout + time.Duration(g.header.CoinCount)*timeoutPerCoin
		}
		if g.charge == 0 || now-g.lastActiveAt < timeout {
			continue
		}
		t.window.lapse(g.charge)
		t.setCharge(g, 0)
		switch s := g.subscription; {
		case !g.isAccepted && g.sendCount < immediateSendCount && !s.hasFailed && c.getGrantableTargets().Has(g.target):
			pushes = c.pushGrant(pushes, s, g.target, now)
		case !g.isAccepted && g.sendCount < maxSendCount:
			s.hasFailed, g.hasLapsed = true, true
			c.enqueue(s, g.target, priorityUnanswered, now)
		default:
			s.hasFailed, g.hasLapsed = true, true
			c.counts.GrantsLapsed++
		}
	}
	t.charged = slices.DeleteFunc(t.charged, func(g *grant) bool {
		g.isListed = g.charge > 0
		return !g.isListed
	})
	return pushes
}

// ObserveBundle implements relay.GrantObserver. The first bundle accepts or declines its grant.
func (c *Controller) ObserveBundle(header wire.BundleHeader, size int, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	g := c.grants[header.Grant]
	if g == nil {
		return
	}
	s, t := g.subscription, &c.targets[g.target]
	if !header.IsFix {
		g.ticketBytes += size
	}
	if g.isAccepted {
		if g.charge > 0 {
			t.setCharge(g, g.getCharge())
		}
		// Only the next step renews the grant, so that repeated bundles cannot hold its credits.
		if header.IsFix && !g.header.IsFix {
			g.header.IsFix, g.lastActiveAt = true, now
		}
		return
	}
	if s.pending = s.pending.Without(g.target); !s.isAddressProven {
		// The amplification limit may have held back the grants for other targets.
		s.isAddressProven = true
		c.enqueuePending(s, s.getPriority(), now)
	}
	// The answer to a resent grant may belong to any of its transmissions.
	if !g.isResent {
		t.walletQueueing.addSample(now-g.sentAt, now)
	}
	g.acceptDelay = now - g.sentAt
	if header.FixCount == 0 {
		c.completeGrant(g, now)
		return
	}
	header.CoinCount = min(header.CoinCount, uint16(g.coinLimit))
	g.header, g.isAccepted, g.lastActiveAt = header, true, now
	s.stamps = s.stamps.Merge(wire.Stamps{Repair: c.clock.GetStamp(now + wire.SubscriptionTTL), Repaired: s.stamps.Repaired.With(g.target)})
	t.setCharge(g, g.getCharge())
}

// getCost returns the credits of the work that the wallet has sent so far. A claim of many coins alone costs nothing more.
func (g *grant) getCost() int {
	return 1 + min(int(g.header.CoinCount)/coinsPerCredit, g.ticketBytes/bytesPerCredit)
}

// getCharge returns getCost without the share of the fixes that have completed.
func (g *grant) getCharge() int {
	return max(g.getCost()-int(g.header.CoinCount)/coinsPerCredit*int(g.fixCount)/int(g.header.FixCount), 1)
}

// ObserveFixes implements relay.GrantObserver.
func (c *Controller) ObserveFixes(fixes []relay.CompletedFix, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, fix := range fixes {
		g := c.grants[fix.Grant]
		if g == nil || !g.isAccepted {
			continue
		}
		t := &c.targets[g.target]
		t.fixDelay.AddSample(fix.Delay)
		g.lastActiveAt, t.lastActiveAt = now, now
		if g.fixCount++; g.fixCount >= g.header.FixCount {
			c.completeGrant(g, now)
		} else if g.charge > 0 {
			t.setCharge(g, g.getCharge())
		}
	}
}

// completeGrant returns the credits of a grant that was declined, or whose fixes have all succeeded.
func (c *Controller) completeGrant(g *grant, now time.Duration) {
	s, t := g.subscription, &c.targets[g.target]
	c.removeGrant(g)
	c.counts.GrantsCompleted++
	s.hasFailed = false
	// As in Karn's algorithm, the answer to a repeated grant gives no sample once there is an estimate.
	if g.sendCount == 1 || t.acceptDelay.GetSmoothed() == 0 {
		t.acceptDelay.AddSample(g.acceptDelay)
	}
	if !g.hasLapsed {
		t.window.cycle.AddSample(now - g.sentAt)
	}
	t.window.complete(g.getCost(), g.header.HasMore || t.countWaiting() > 0)
	if g.header.HasMore {
		coinLimit := min(coinLimitGrowth*int(g.header.CoinCount), maxGrantWindows*coinsPerCredit*int(t.window.size), wire.MaxGrantCoins)
		c.addGrant(s, g.target, max(coinLimit, wire.MinGrantCoins))
		s.pending = s.pending.With(g.target)
		c.enqueue(s, g.target, priorityLarge, now)
	}
}
