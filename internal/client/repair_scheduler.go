package client

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// A target whose job timed out is asked for again at once, then with backoff. So is a coin that was refused.
	minRepairBackoff, maxTargetBackoff, maxCoinBackoff = 100 * time.Millisecond, 2 * time.Second, 16 * time.Second
	// maxJobDuration limits a job to the coins that the previous one's speed allows, so that tickets do not expire on a slow link.
	maxJobDuration = 3 * time.Second
)

// repairScheduler repairs the ledger's unconfirmed coins. For each target the
// wallet is idle, awaits a grant, runs one job, or backs off after a timeout.
type repairScheduler struct {
	isRunning bool
	// pending holds the targets that may have coins to repair, and busy those in targets.
	pending, busy quorum.Set
	targets       map[coin.ServerIndex]*busyTarget
	timeoutCounts [coin.MaxServers]uint8
	// keyMissTargets holds the targets that could not open a fix of their last job.
	keyMissTargets quorum.Set
	// excluded holds the coins that a transfer still delivers, that are being checked, or that back off.
	excluded map[coin.ID]struct{}
	// refusalCounts holds how often each coin's repair was refused since one last succeeded.
	refusalCounts map[coin.ID]uint8
	// coinLimit is what the wallet's own link allows in one job, or 0 before the first.
	coinLimit int
}

// busyTarget is a target with a job, or with the backoff after one.
type busyTarget struct {
	job          *repairJob
	backoffTimer *timer
	// nextGrant arrived from nextRelay before the job ended, unless it is nil.
	nextGrant *wire.Grant
	nextRelay coin.ServerIndex
}

// getAwaited returns the targets for which the wallet needs a grant.
func (r *repairScheduler) getAwaited() quorum.Set { return r.pending &^ r.busy }

// updateRepairScheduler runs the scheduler and the subscriber while background work or a Repair needs them.
func (c *Client) updateRepairScheduler(firstPollDelay time.Duration) {
	r := &c.repairs
	if c.closeError == nil && (c.isStarted || len(c.repairOperations) > 0) {
		if !r.isRunning {
			r.isRunning = true
			for _, servers := range c.ledger.unconfirmedServers {
				r.pending |= servers & c.size.All()
			}
		}
		c.startSubscriber(firstPollDelay)
		return
	}
	for target := range r.busy.Members() {
		r.targets[target].job.close()
		r.targets[target].backoffTimer.stop()
	}
	*r = repairScheduler{excluded: r.excluded}
	c.stopSubscriber()
}

// scheduleRepair asks for grants to repair the unconfirmed coins on targets.
func (c *Client) scheduleRepair(targets quorum.Set) {
	if c.repairs.isRunning {
		c.repairs.pending |= targets
		c.updateSubscriptions()
	}
}

// excludeCoin keeps id out of repairs until includeCoins.
func (c *Client) excludeCoin(id coin.ID) { putInMap(&c.repairs.excluded, id, struct{}{}) }

// includeCoins ends the exclusion of ids, and schedules their repair.
func (c *Client) includeCoins(ids []coin.ID) {
	var targets quorum.Set
	for _, id := range ids {
		deleteFromMap(&c.repairs.excluded, id)
		if targets |= c.ledger.unconfirmedServers[id]; c.ledger.unconfirmedServers[id] == 0 {
			deleteFromMap(&c.repairs.refusalCounts, id)
		}
	}
	c.scheduleRepair(targets)
}

// handleGrant starts a job under grant, or declines it.
func (c *Client) handleGrant(grant wire.Grant, relay coin.ServerIndex) {
	r, target := &c.repairs, grant.Target
	if busy := r.targets[target]; busy != nil {
		if busy.job != nil && busy.job.grant.ID == grant.ID {
			return
		}
		busy.nextGrant, busy.nextRelay = &grant, relay
		if busy.job != nil && busy.job.isObsolete(relay) {
			busy.job.close()
			c.releaseTarget(target)
		}
		return
	}
	coins, hasMore := c.selectCoins(target, int(grant.CoinLimit))
	c.subscriber.reportedPending, r.pending = c.subscriber.reportedPending.Without(target), r.pending.Without(target)
	if hasMore {
		r.pending = r.pending.With(target)
	}
	hasIssuers := c.serving.Without(target).Len() >= c.size.Quorum()
	if len(coins) == 0 || !hasIssuers {
		c.declineGrant(grant.ID, relay)
	}
	if len(coins) == 0 {
		c.notifyRepairOperations(nil)
		return
	}
	busy := &busyTarget{}
	putInMap(&r.targets, target, busy)
	if r.busy = r.busy.With(target); !hasIssuers {
		c.backOffTarget(target)
		return
	}
	busy.job = &repairJob{client: c, grant: grant, relay: relay, incarnation: c.ledger.handled[target]}
	busy.job.start(coins, hasMore)
}

// selectCoins returns, ascending, up to limit coins to repair on target, and whether there are more.
// A coin is checked first if it was sent, since it is probably claimed, or if too few servers have
// confirmed it, since after a fleet-wide recovery it probably passes.
func (c *Client) selectCoins(target coin.ServerIndex, limit int) (coins []coin.Version, hasMore bool) {
	r := &c.repairs
	var ids, unverified []coin.ID
	for id, servers := range c.ledger.unconfirmedServers {
		if _, isExcluded := r.excluded[id]; isExcluded || !servers.Has(target) {
			continue
		}
		_, isSent := c.ledger.sent[id]
		if (isSent || (c.size.All()&^servers).Len() < c.size.Quorum()) && r.refusalCounts[id] == 0 {
			unverified = append(unverified, id)
		} else {
			ids = append(ids, id)
		}
	}
	c.checkRefusedCoins(unverified)
	if r.coinLimit > 0 {
		limit = min(limit, r.coinLimit)
	}
	slices.Sort(ids)
	limit = min(max(limit, 1), len(ids), wire.MaxGrantCoins)
	return c.ledger.listVersions(ids[:limit]), limit < len(ids)
}

// checkRefusedCoins asks every server about ids, which tells which are spent and where
// the others pass, and has the servers resolve their votes. It then repairs them again.
func (c *Client) checkRefusedCoins(ids []coin.ID) {
	// The jobs for several targets may report one coin, which must not multiply its backoff.
	ids = slices.DeleteFunc(ids, func(id coin.ID) bool {
		_, isExcluded := c.repairs.excluded[id]
		return isExcluded
	})
	refusalCount := uint8(0)
	for _, id := range ids {
		refusalCount = max(refusalCount, c.repairs.refusalCounts[id])
		putInMap(&c.repairs.refusalCounts, id, min(c.repairs.refusalCounts[id]+1, 16))
		c.excludeCoin(id)
	}
	c.checkInBackground(ids, c.size.All(), path{}, func() {
		c.startTimer(c.computeRepairBackoff(refusalCount, maxCoinBackoff), func() {
			c.includeCoins(ids)
			c.notifyRepairOperations(nil)
		})
	})
}

func (c *Client) computeRepairBackoff(failureCount uint8, maxBackoff time.Duration) time.Duration {
	if failureCount == 0 {
		return 0
	}
	return c.computeBackoff(minRepairBackoff, maxBackoff, int(failureCount)-1)
}

// finishJob moves the target of j to its next state.
func (c *Client) finishJob(j *repairJob) {
	r, target := &c.repairs, j.grant.Target
	r.targets[target].job = nil
	if r.keyMissTargets = r.keyMissTargets.Without(target); j.hasKeyMiss {
		r.keyMissTargets = r.keyMissTargets.With(target)
	}
	c.checkRefusedCoins(j.refused)
	if j.hasTimeout {
		r.coinLimit = max(int(j.header.CoinCount)/2, datagramPartCoins)
		c.backOffTarget(target)
		return
	}
	r.timeoutCounts[target] = 0
	// A job's two round trips take as long for any number of coins.
	elapsed := c.now() - j.startedAt
	transferTime := max(elapsed-2*c.roundTrip.estimator.GetSmoothed()-j.grant.RelayDelay, elapsed/8, time.Millisecond)
	r.coinLimit = max(int(int64(j.header.CoinCount)*int64(maxJobDuration)/int64(transferTime)), wire.MinGrantCoins)
	// The relay sends the next grant by itself once every fix of this one has succeeded.
	if j.header.HasMore && j.grant.ID != 0 && j.fixedPartCount == int(j.header.FixCount) {
		c.subscriber.reportedPending = c.subscriber.reportedPending.With(target)
	}
	c.releaseTarget(target)
	c.awaitGrants(0)
}

func (c *Client) backOffTarget(target coin.ServerIndex) {
	r := &c.repairs
	r.pending, c.subscriber.reportedPending = r.pending.With(target), c.subscriber.reportedPending.Without(target)
	r.targets[target].backoffTimer = c.startTimer(c.computeRepairBackoff(r.timeoutCounts[target], maxTargetBackoff), func() { c.releaseTarget(target) })
	r.timeoutCounts[target] = min(r.timeoutCounts[target]+1, 16)
}

// releaseTarget lets target use its next grant, or await one.
func (c *Client) releaseTarget(target coin.ServerIndex) {
	r := &c.repairs
	busy := r.targets[target]
	deleteFromMap(&r.targets, target)
	if r.busy = r.busy.Without(target); busy.nextGrant != nil {
		c.handleGrant(*busy.nextGrant, busy.nextRelay)
	}
	c.updateSubscriptions()
	c.notifyRepairOperations(nil)
}
