package client

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

const (
	// A sent coin is checked for its claim after minClaimDelay, then at four times the last delay.
	minClaimDelay = 5 * time.Second
	maxClaimDelay = 10 * time.Minute
	// auditInterval is the shortest time between checks of every coin on every server.
	auditInterval = 6 * time.Hour
)

// claimChecker notices that sent coins were claimed.
type claimChecker struct {
	timer      *timer
	checkCount int
}

// Start begins background work: finishing stored intents, subscribing to grants,
// repairing unconfirmed coins, noticing claims of sent coins, and auditing.
func (c *Client) Start() {
	c.mutex.Lock()
	defer c.unlock()
	if c.isStarted || c.closeError != nil {
		return
	}
	c.isStarted = true
	firstPollDelay := c.drawDuration(maxFirstPollDelay)
	if c.config.DisablePollSpread {
		firstPollDelay = 0
	}
	c.updateRepairScheduler(firstPollDelay)
	startTransfers(c.planTransfers(slices.DeleteFunc(c.ledger.listIntents(), func(pending *intent) bool { return pending.transfer != nil })))
	c.scheduleClaimCheck(0)
}

// Stop ends background work. Operations keep running.
func (c *Client) Stop() {
	c.mutex.Lock()
	defer c.unlock()
	c.stopBackground()
}

func (c *Client) stopBackground() {
	c.isStarted = false
	c.claims.timer.stop()
	c.updateRepairScheduler(0)
}

// checkInBackground checks ids on servers and stores the result. then may be nil.
func (c *Client) checkInBackground(ids []coin.ID, servers quorum.Set, via path, then func()) {
	if len(ids) > 0 {
		c.newBackgroundCheck(ids, servers, via, then).advance()
	}
}

func (c *Client) newBackgroundCheck(ids []coin.ID, servers quorum.Set, via path, then func()) *check {
	k := c.newCheck(c.ledger.listVersions(ids), func() bool { return !c.repairs.isRunning }, func(statuses []CoinStatus) {
		c.storeStatuses(statuses, nil)
		if then != nil {
			then()
		}
	})
	k.servers, k.via = servers, via
	return k
}

// scheduleClaimCheck checks the sent coins after the delay for the given number of earlier checks.
func (c *Client) scheduleClaimCheck(checkCount int) {
	claims := &c.claims
	if !c.isStarted || len(c.ledger.sent) == 0 || claims.timer.isPending() && claims.checkCount <= checkCount {
		return
	}
	claims.timer.stop()
	claims.checkCount = checkCount
	claims.timer = c.startTimer(c.computeBackoff(minClaimDelay, maxClaimDelay, 2*checkCount), func() {
		servers := c.size.All()
		if checkCount == 0 && c.serving.Len() > c.size.Quorum() {
			servers = c.chooseServers(c.serving, c.size.Quorum()+1)
		}
		c.checkInBackground(listKeys(c.ledger.sent), servers, c.chooseRelay(0), func() { c.scheduleClaimCheck(checkCount + 1) })
	})
}

// auditIfDue checks every coin on every server once the fleet's stamp has reached the stored
// due stamp. A horizon is only a hint, and the audit finds whatever a wrong one has hidden.
func (c *Client) auditIfDue(stamp replica.Stamp) {
	if !c.isStarted || c.isAuditing || stamp < c.ledger.auditStamp && c.ledger.auditStamp-stamp < replica.Stamp(2*auditInterval/replica.StampUnit) {
		return
	}
	scheduleAudit := func() {
		if c.isStarted {
			c.commit([]Entry{{Kind: EntryAuditDue, Stamp: uint32(stamp) + uint32(c.addJitter(auditInterval)/replica.StampUnit)}}, nil)
		}
	}
	if c.ledger.auditStamp == 0 || len(c.ledger.holdings) == 0 {
		scheduleAudit()
		return
	}
	c.isAuditing = true
	// An audit that fewer than a quorum answered stays due, and is repeated after the next poll.
	var audit *check
	audit = c.newBackgroundCheck(listKeys(c.ledger.holdings), c.size.All(), c.chooseRelay(0), func() {
		if c.isAuditing = false; audit.servers.Len() >= c.size.Quorum() {
			scheduleAudit()
		}
	})
	audit.advance()
}
