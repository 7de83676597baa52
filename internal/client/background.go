package client

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	minRepairBackoff = 250 * time.Millisecond
	maxRepairBackoff = 16 * time.Second
	// A parked repair waits for a notice that lists its server, or else for parkedDelay.
	// Servers pace their notices, so they, not timers, set the fleet's retry rate.
	parkedDelay = 2 * time.Minute
	// The retry budget lets retryBurst sweeps that timed out be retried at once,
	// then one per retryInterval. Beyond it they are parked.
	retryInterval = 30 * time.Second
	retryBurst    = 2

	// A sent coin is checked for its claim after minClaimDelay, then at four times the last delay.
	minClaimDelay = 5 * time.Second
	maxClaimDelay = 10 * time.Minute
	// auditInterval is the time between checks of every coin on every server.
	auditInterval = 6 * time.Hour
)

// background is the work that a started Client does by itself.
type background struct {
	isStarted bool
	// serving and cookies come from the latest notice.
	serving quorum.Set
	cookies [coin.MaxServers]uint32
	// replied and announced hold each server's highest incarnation count in its own replies, and in notices.
	replied, announced [coin.MaxServers]uint32
	// unchecked holds the servers on which every coin must be checked, and
	// deferred those whose check waits for a notice. They are disjoint.
	unchecked, deferred quorum.Set
	// recentlyChecked holds the servers of the latest series of checks, which ended at lastCheckAt.
	recentlyChecked quorum.Set
	lastCheckAt     time.Duration

	// deliveries holds the incarnation count at which an unchecked server stored an AN.
	deliveries map[delivery]uint32

	repairers map[coin.ServerIndex]*repairer
	// retryBudgetAt is the time at which the retry budget is full again.
	retryBudgetAt time.Duration

	claimTimer      *timer
	claimCheckCount int
	auditAt         time.Duration
	// subscriptions holds the latest poll to each of two servers, open for pushed notices.
	subscriptions [2]*call
	pollTimer     *timer
	pollCount     int
	pollFailures  int
	// earlyPollCount counts the early polls since a server was last checked.
	earlyPollTimer *timer
	earlyPollCount int
}

// repairer runs one sweep at a time on one server, while that server has work.
type repairer struct {
	timer        *timer
	isSweeping   bool
	isParked     bool
	failureCount int
	// wasDeferred means that the server's peers probably recovered with it, and cannot answer a lookup.
	wasDeferred bool
}

// Start begins background work: finishing stored intents, repairing suspect
// coins, and noticing claims of sent coins. With discover, the Client also
// subscribes to notices and audits; without, its host calls HandleNotice.
func (c *Client) Start(discover bool) {
	c.mutex.Lock()
	defer c.unlock()
	b := &c.background
	if b.isStarted || c.closeError != nil {
		return
	}
	b.isStarted, b.auditAt = true, c.now()+c.addJitter(auditInterval)
	startTransfers(c.planTransfers(slices.DeleteFunc(c.ledger.listIntents(), func(pending *intent) bool { return pending.transfer != nil })))
	targets := b.unchecked
	for _, unconfirmedServers := range c.ledger.unconfirmedServers {
		targets |= unconfirmedServers
	}
	for server := range (targets & c.size.All()).Members() {
		c.scheduleRepair(server, confirmDelay)
	}
	c.scheduleClaimCheck(0)
	if discover {
		b.pollTimer = c.startTimer(c.drawSubscriptionDelay(), c.poll)
	}
}

// IsRepairing reports whether background work is waiting for a server's answer.
// A host of many wallets uses it to pace HandleNotice.
func (c *Client) IsRepairing() bool {
	c.mutex.Lock()
	defer c.unlock()
	for _, r := range c.background.repairers {
		if r.isSweeping {
			return true
		}
	}
	return false
}

// Stop ends background work. Operations keep running.
func (c *Client) Stop() {
	c.mutex.Lock()
	defer c.unlock()
	c.stopBackground()
}

func (c *Client) stopBackground() {
	b := &c.background
	b.isStarted = false
	b.claimTimer.stop()
	b.pollTimer.stop()
	b.earlyPollTimer.stop()
	for index := range b.subscriptions {
		c.closeCall(b.subscriptions[index])
		b.subscriptions[index] = nil
	}
	for server := range c.size.All().Members() {
		if r := b.repairers[server]; r != nil {
			r.timer.stop()
		}
	}
	b.repairers = nil
}

func (c *Client) isBackgroundStopped() bool { return !c.background.isStarted }

// scheduleRepair sweeps server after about delay, unless a sweep is already scheduled or running.
func (c *Client) scheduleRepair(server coin.ServerIndex, delay time.Duration) {
	b := &c.background
	if !b.isStarted || b.repairers[server] != nil {
		return
	}
	r := &repairer{}
	putInMap(&b.repairers, server, r)
	c.scheduleSweep(server, r, delay)
}

func (c *Client) scheduleSweep(server coin.ServerIndex, r *repairer, delay time.Duration) {
	if r.isParked = !c.background.serving.Has(server); r.isParked {
		delay = parkedDelay
		if c.background.unchecked.Has(server) {
			c.scheduleEarlyPoll()
		}
	}
	r.timer = c.startTimer(c.addJitter(delay), func() {
		c.deferChecks()
		c.runSweep(server, r)
	})
}

// repairNow sweeps server at once, unless a sweep is running.
func (c *Client) repairNow(server coin.ServerIndex, wasDeferred bool) {
	b := &c.background
	r := b.repairers[server]
	if !b.isStarted || r != nil && r.isSweeping {
		return
	}
	if r != nil {
		r.timer.stop()
	}
	r = &repairer{wasDeferred: wasDeferred}
	putInMap(&b.repairers, server, r)
	c.runSweep(server, r)
}

// listSuspectCoins returns the coins that have server as a suspect.
func (c *Client) listSuspectCoins(server coin.ServerIndex) []coin.ID {
	var ids []coin.ID
	for id, unconfirmedServers := range c.ledger.unconfirmedServers {
		if unconfirmedServers.Has(server) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (c *Client) runSweep(server coin.ServerIndex, r *repairer) {
	b := &c.background
	isFull, announcedBefore, savedBefore := b.unchecked.Has(server), b.announced[server], c.ledger.savedCount
	var versions []coin.Version
	if isFull {
		versions = c.ledger.listHeldVersions()
	} else {
		versions = c.ledger.listVersions(c.listSuspectCoins(server))
	}
	r.isSweeping = true
	s := &sweep{client: c, target: server, coins: versions, isRetry: r.failureCount > 1, usesRelay: b.serving.Has(server)}
	s.usesLookup = isFull && r.failureCount == 0 && !r.wasDeferred && b.getKnownIncarnations(server) > c.ledger.checked[server]
	s.isStopped = func() bool { return b.repairers[server] != r }
	s.onDone = func() {
		if s.isStopped() {
			return
		}
		r.isSweeping = false
		if isFull && !s.isUnreachable {
			if len(versions) == 0 {
				s.minIncarnations = b.replied[server]
			}
			if c.ledger.savedCount != savedBefore {
				c.suspectUnswept(server, versions, s.minIncarnations)
			}
			c.markChecked(server, s.minIncarnations, announcedBefore)
		}
		c.checkInBackground(s.doubtful, c.size.All(), path{}, nil)
		c.continueRepair(server, r, s)
	}
	s.start()
}

// suspectUnswept makes server a suspect of every held coin that is not among the
// ascending swept ones, unless server stored its AN at incarnations. Such a coin was
// saved during the sweep, possibly before the recovery at which the sweep ended.
func (c *Client) suspectUnswept(server coin.ServerIndex, swept []coin.Version, incarnations uint32) {
	var entries []Entry
	for _, version := range c.ledger.listHeldVersions() {
		for len(swept) > 0 && swept[0].Coin < version.Coin {
			swept = swept[1:]
		}
		if isSwept := len(swept) > 0 && swept[0] == version; !isSwept && !c.background.isDeliveredAt(version, server, incarnations) {
			entries = c.ledger.appendUnconfirmedChange(entries, version, server, true)
		}
	}
	c.commit(entries, nil)
}

// markChecked records that every coin was checked on server at its count of incarnations.
func (c *Client) markChecked(server coin.ServerIndex, incarnations, announcedBefore uint32) {
	b := &c.background
	c.commit([]Entry{{Kind: EntryChecked, Server: server, Incarnations: incarnations}}, nil)
	b.recentlyChecked, b.lastCheckAt = b.getRecentlyChecked(c.now()).With(server), c.now()
	if incarnations >= b.replied[server] && b.announced[server] <= max(incarnations, announcedBefore) {
		b.unchecked, b.announced[server] = b.unchecked.Without(server), 0
	}
	if b.unchecked == 0 {
		b.deliveries, b.earlyPollCount = nil, 0
	}
}

// continueRepair ends r if server has no work left, and otherwise schedules the
// next sweep: with backoff if a coin of the last one is still suspect.
func (c *Client) continueRepair(server coin.ServerIndex, r *repairer, last *sweep) {
	b := &c.background
	if !b.unchecked.Has(server) && len(c.listSuspectCoins(server)) == 0 {
		delete(b.repairers, server)
		return
	}
	if !b.unchecked.Has(server) && !slices.ContainsFunc(last.coins, func(v coin.Version) bool { return c.ledger.unconfirmedServers[v.Coin].Has(server) }) {
		r.failureCount = 0
		c.scheduleSweep(server, r, confirmDelay)
		return
	}
	if last.isUnreachable || last.hasIssuerTimeout {
		if refilledAt := max(b.retryBudgetAt, c.now()) + retryInterval; refilledAt <= c.now()+retryBurst*retryInterval {
			b.retryBudgetAt = refilledAt
		} else {
			b.serving = b.serving.Without(server)
		}
	}
	backoff := min(minRepairBackoff<<min(r.failureCount, 16), maxRepairBackoff)
	r.failureCount++
	c.scheduleSweep(server, r, backoff)
}

// checkInBackground checks ids on servers and stores the result. then may be nil.
func (c *Client) checkInBackground(ids []coin.ID, servers quorum.Set, via path, then func()) {
	if len(ids) == 0 {
		return
	}
	k := c.newCheck(c.ledger.listVersions(ids), c.isBackgroundStopped, func(statuses []CoinStatus) {
		c.storeStatuses(statuses, nil)
		if then != nil {
			then()
		}
	})
	k.servers, k.via = servers, via
	k.advance()
}

// scheduleClaimCheck checks the sent coins after the delay for the given number of earlier checks.
func (c *Client) scheduleClaimCheck(checkCount int) {
	b := &c.background
	if !b.isStarted || len(c.ledger.sent) == 0 || b.claimTimer.isPending() && b.claimCheckCount <= checkCount {
		return
	}
	b.claimTimer.stop()
	b.claimCheckCount = checkCount
	b.claimTimer = c.startTimer(c.computeBackoff(minClaimDelay, maxClaimDelay, 2*checkCount), func() {
		servers := c.size.All()
		if checkCount == 0 && b.serving.Len() > c.size.Quorum() {
			servers = c.chooseServers(b.serving, c.size.Quorum()+1)
		}
		c.checkInBackground(listKeys(c.ledger.sent), servers, c.chooseRelay(0), func() { c.scheduleClaimCheck(checkCount + 1) })
	})
}
