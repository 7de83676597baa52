package client

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// maxPollJitter shortens each interval at random, so that wallets that started together drift apart.
	maxPollJitter = 2 * time.Second
	// maxSubscriptionDelay spreads each of a wallet's first two polls, so that many
	// wallets that start at once do not flood the servers.
	maxSubscriptionDelay = 8 * time.Second
	// minPollTimeout doubles with each unanswered poll in a row, up to wire.PollInterval.
	minPollTimeout = 500 * time.Millisecond
	// The first early poll follows after minEarlyPollDelay, which doubles for each further one.
	minEarlyPollDelay = 1500 * time.Millisecond
	maxEarlyPollCount = 3
)

// drawSubscriptionDelay returns the delay of a new subscription. A gateway has none, since it polls for many wallets.
func (c *Client) drawSubscriptionDelay() time.Duration {
	if c.config.IsGateway || c.config.DisablePollSpread {
		return 0
	}
	return time.Duration(c.random.Uint64() % uint64(maxSubscriptionDelay))
}

// poll renews the older subscription, at another server if the last poll failed.
func (c *Client) poll() {
	b := &c.background
	if c.now() >= b.auditAt {
		b.auditAt, b.unchecked, b.deferred = c.now()+c.addJitter(auditInterval), c.size.All(), 0
		for server := range b.unchecked.Members() {
			c.scheduleRepair(server, wire.PollInterval)
		}
	}
	if len(c.ledger.holdings) == 0 && !c.config.IsGateway {
		b.pollTimer = c.startTimer(c.addJitter(wire.PollInterval/2), c.poll)
		return
	}
	current, other := &b.subscriptions[b.pollCount%2], b.subscriptions[(b.pollCount+1)%2]
	c.closeCall(*current)
	candidates := b.serving
	if b.pollFailures > 0 || candidates.Len() < 2 {
		candidates = c.size.All()
	}
	if other != nil {
		candidates = candidates.Without(other.server)
	}
	server := c.chooseServers(candidates, 1).First()
	if *current != nil && b.pollFailures == 0 && candidates.Has((*current).server) {
		server = (*current).server
	}
	request := &wire.Request{Op: wire.OpPoll, Target: server}
	if other != nil {
		request.Target = other.server
	}
	for known := range c.size.All().Members() {
		request.KnownIncarnations += max(c.ledger.checked[known], b.getKnownIncarnations(known))
	}
	// A notice that starts work counts against the server's notice rate.
	startsWork := b.deferred != 0
	for _, r := range b.repairers {
		startsWork = startsWork || r.isParked
	}
	if startsWork {
		request.KnownIncarnations = 0
	}
	isRenewed := false
	*current = c.newCall(server, request, func(_ *call, reply *wire.Reply) {
		if reply.Status != wire.StatusOK {
			return
		}
		if !isRenewed {
			isRenewed, b.pollFailures = true, 0
			b.pollCount++
			b.pollTimer.stop()
			delay := wire.PollInterval - time.Duration(c.random.Uint64()%uint64(maxPollJitter))
			if other == nil {
				delay = c.drawSubscriptionDelay() // A lone subscription misses the recovery of its own server.
			}
			b.pollTimer = c.startTimer(delay, c.poll)
		}
		c.applyNotice(reply.Notice)
	})
	c.transmit([]*call{*current}, path{useStream: b.pollFailures%defaultSendCount == defaultSendCount-1})
	b.pollTimer = c.startTimer(c.computeBackoff(minPollTimeout+2*c.roundTrip, wire.PollInterval/2, b.pollFailures), func() {
		b.pollFailures++
		c.poll()
	})
}

// scheduleEarlyPoll asks for the next notice soon, because the check of a recovered
// server waits for one. A short overload then costs seconds instead of a poll interval.
// The reply is paced like any news, and maxEarlyPollCount bounds the servers' subscriptions.
func (c *Client) scheduleEarlyPoll() {
	b := &c.background
	if !b.pollTimer.isPending() || b.earlyPollTimer.isPending() || b.earlyPollCount >= maxEarlyPollCount {
		return
	}
	b.earlyPollTimer = c.startTimer(c.computeBackoff(minEarlyPollDelay, wire.PollInterval, b.earlyPollCount), func() {
		b.pollTimer.stop()
		c.poll()
	})
	b.earlyPollCount++
}

// HandleNotice applies a notice that another Client of the same host received.
func (c *Client) HandleNotice(notice *wire.Notice) {
	c.mutex.Lock()
	defer c.unlock()
	if c.closeError == nil {
		c.applyNotice(notice)
	}
}

// applyNotice checks all coins on each server that has recovered since they were
// last checked there, and resumes the repairs that waited for a server to return.
func (c *Client) applyNotice(notice *wire.Notice) {
	b := &c.background
	if notice.IsWithheld() {
		return
	}
	b.serving = notice.Serving & c.size.All()
	for server := range (c.size.All() &^ b.serving &^ b.deferred).Members() {
		if r := b.repairers[server]; notice.Incarnations[server] > c.ledger.checked[server] && (r == nil || r.isParked) {
			c.scheduleEarlyPoll()
		}
	}
	var due quorum.Set
	for server := range b.serving.Members() {
		b.cookies[server] = notice.Cookies[server]
		if count := notice.Incarnations[server]; count > max(c.ledger.checked[server], b.announced[server]) {
			if !b.isDeferredAt(server, count) {
				b.markUnchecked(server)
				due = due.With(server)
			}
			b.announced[server] = count
		}
		if r := b.repairers[server]; r != nil && r.isParked {
			due = due.With(server)
		}
	}
	c.deferChecks()
	released := c.releaseDeferredChecks()
	for server := range (due | released).Members() {
		c.repairNow(server, released.Has(server))
	}
}

// noteIncarnations handles the incarnation count in a reply of server, which is therefore serving.
func (c *Client) noteIncarnations(server coin.ServerIndex, count uint32) {
	b := &c.background
	isNew := count > c.ledger.checked[server] && !b.unchecked.Has(server) && !b.isDeferredAt(server, count)
	b.serving, b.replied[server] = b.serving.With(server), max(b.replied[server], count)
	if isNew {
		b.markUnchecked(server)
		// A repair that was parked while server was down must not make this wallet wait for a notice.
		if r := b.repairers[server]; r != nil && !r.isSweeping {
			r.timer.stop()
			delete(b.repairers, server)
		}
		c.scheduleRepair(server, confirmDelay)
	}
}

// isLatestIncarnation reports whether a reply of server with count is not from before a known recovery.
func (c *Client) isLatestIncarnation(server coin.ServerIndex, count uint32) bool {
	return count >= max(c.background.replied[server], c.ledger.checked[server])
}
