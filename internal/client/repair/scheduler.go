package repair

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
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

// scheduler repairs the ledger's unconfirmed coins. For each target the
// wallet is idle, awaits a grant, runs one job, or backs off after a timeout.
type scheduler struct {
	*components
	operations []*repairOperation
	// pending holds the targets that may have coins to repair, and busy those in targets.
	pending, busy quorum.Set
	targets       map[coin.ServerIndex]*busyTarget
	timeoutCounts [coin.MaxServers]uint8
	isRunning     bool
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
	job          *job
	backoffTimer *engine.Timer
	// nextGrant arrived from nextRelay before the job ended, unless it is nil.
	nextGrant *wire.Grant
	nextRelay coin.ServerIndex
}

// getAwaited returns the targets for which the wallet needs a grant.
func (r *scheduler) getAwaited() quorum.Set { return r.pending &^ r.busy }

// updateRunning runs the scheduler and the subscriber while Start or a Repair needs them.
func (r *scheduler) updateRunning(firstPollDelay time.Duration) {
	if r.engine.GetCloseError() == nil && (r.engine.IsStarted || len(r.operations) > 0) {
		if !r.isRunning {
			r.isRunning = true
			for _, servers := range r.engine.Ledger.ListUnconfirmed() {
				r.pending |= servers & r.engine.Size.All()
			}
		}
		r.subscriber.start(firstPollDelay)
		return
	}
	for target := range r.busy.Members() {
		r.targets[target].job.close()
		r.targets[target].backoffTimer.Stop()
	}
	*r = scheduler{components: r.components, operations: r.operations, excluded: r.excluded}
	r.subscriber.shutDown()
}

// scheduleRepair asks for grants to repair the unconfirmed coins on targets.
func (r *scheduler) scheduleRepair(targets quorum.Set) {
	if r.isRunning {
		r.pending |= targets
		r.subscriber.update()
	}
}

// excludeCoin keeps id out of repairs until includeCoins.
func (r *scheduler) excludeCoin(id coin.ID) { lazymap.Put(&r.excluded, id, struct{}{}) }

// includeCoins ends the exclusion of ids, and schedules their repair.
func (r *scheduler) includeCoins(ids []coin.ID) {
	var targets quorum.Set
	for _, id := range ids {
		lazymap.Delete(&r.excluded, id)
		if targets |= r.engine.Ledger.GetUnconfirmedServers(id); r.engine.Ledger.GetUnconfirmedServers(id) == 0 {
			lazymap.Delete(&r.refusalCounts, id)
		}
	}
	r.scheduleRepair(targets)
}

// handleGrant starts a job under grant, or declines it.
func (r *scheduler) handleGrant(grant wire.Grant, relay coin.ServerIndex) {
	target := grant.Target
	if busy := r.targets[target]; busy != nil {
		if busy.job != nil && busy.job.grant.ID == grant.ID {
			return
		}
		busy.nextGrant, busy.nextRelay = &grant, relay
		if busy.job != nil && busy.job.isObsolete(relay) {
			busy.job.close()
			r.releaseTarget(target)
		}
		return
	}
	coins, hasMore := r.selectCoins(target, int(grant.CoinLimit))
	r.subscriber.reportedPending, r.pending = r.subscriber.reportedPending.Without(target), r.pending.Without(target)
	if hasMore {
		r.pending = r.pending.With(target)
	}
	hasIssuers := r.rpc.Serving.Without(target).Len() >= r.engine.Size.Quorum()
	if len(coins) == 0 || !hasIssuers {
		r.rpc.DeclineGrant(grant.ID, relay)
	}
	if len(coins) == 0 {
		r.notifyOperations(nil)
		return
	}
	busy := &busyTarget{}
	lazymap.Put(&r.targets, target, busy)
	if r.busy = r.busy.With(target); !hasIssuers {
		r.backOffTarget(target)
		return
	}
	busy.job = &job{components: r.components, grant: grant, relay: relay, incarnation: r.engine.Ledger.GetHandled(target)}
	busy.job.start(coins, hasMore)
}

// selectCoins returns, ascending, up to limit coins to repair on target, and whether there are more.
// A coin is checked first if it was sent, since it is probably claimed, or if too few servers have
// confirmed it, since after a fleet-wide recovery it probably passes.
func (r *scheduler) selectCoins(target coin.ServerIndex, limit int) (coins []coin.Version, hasMore bool) {
	if r.coinLimit > 0 {
		limit = min(limit, r.coinLimit)
	}
	limit = min(max(limit, 1), wire.MaxGrantCoins)
	var ids, unverified []coin.ID
	for id, servers := range r.engine.Ledger.ListUnconfirmed() {
		// A merchant's payments wait for this loop, so it ends once it has more coins than any grant covers.
		if len(ids) > wire.MaxGrantCoins {
			break
		}
		if _, isExcluded := r.excluded[id]; isExcluded || !servers.Has(target) || !r.isRequested(id) {
			continue
		}
		if (r.engine.Ledger.IsSent(id) || (r.engine.Size.All()&^servers).Len() < r.engine.Size.Quorum()) && r.refusalCounts[id] == 0 {
			unverified = append(unverified, id)
		} else {
			ids = append(ids, id)
		}
	}
	r.checkRefusedCoins(unverified)
	slices.Sort(ids)
	limit = min(limit, len(ids))
	return r.engine.Ledger.ListVersions(ids[:limit]), limit < len(ids)
}

// checkRefusedCoins asks every server about ids, which tells which are spent and where
// the others pass, and has the servers resolve their votes. It then repairs them again.
func (r *scheduler) checkRefusedCoins(ids []coin.ID) {
	// The jobs for several targets may report one coin, which must not multiply its backoff.
	ids = slices.DeleteFunc(ids, func(id coin.ID) bool {
		_, isExcluded := r.excluded[id]
		return isExcluded
	})
	refusalCount := uint8(0)
	for _, id := range ids {
		refusalCount = max(refusalCount, r.refusalCounts[id])
		lazymap.Put(&r.refusalCounts, id, min(r.refusalCounts[id]+1, 16))
		r.excludeCoin(id)
	}
	r.checkCoins(ids, r.engine.Size.All(), rpc.Path{}, func() {
		r.engine.StartTimer(r.computeBackoff(refusalCount, maxCoinBackoff), func() {
			r.includeCoins(ids)
			r.notifyOperations(nil)
		})
	})
}

func (r *scheduler) computeBackoff(failureCount uint8, maxBackoff time.Duration) time.Duration {
	if failureCount == 0 {
		return 0
	}
	return r.engine.ComputeBackoff(minRepairBackoff, maxBackoff, int(failureCount)-1)
}

// finishJob moves the target of j to its next state.
func (r *scheduler) finishJob(j *job) {
	target := j.grant.Target
	r.targets[target].job = nil
	if r.keyMissTargets = r.keyMissTargets.Without(target); j.hasKeyMiss {
		r.keyMissTargets = r.keyMissTargets.With(target)
	}
	r.checkRefusedCoins(j.refused)
	if j.hasTimeout {
		r.coinLimit = max(int(j.header.CoinCount)/2, datagramPartCoins)
		r.backOffTarget(target)
		return
	}
	r.timeoutCounts[target] = 0
	// A job's two round trips take as long for any number of coins.
	elapsed := r.engine.Now() - j.startedAt
	transferTime := max(elapsed-2*r.rpc.GetRoundTrip()-j.grant.RelayDelay, elapsed/8, time.Millisecond)
	r.coinLimit = max(int(int64(j.header.CoinCount)*int64(maxJobDuration)/int64(transferTime)), wire.MinGrantCoins)
	// The relay sends the next grant by itself once every fix of this one has succeeded.
	if j.header.HasMore && j.grant.ID != 0 && j.fixedPartCount == int(j.header.FixCount) {
		r.subscriber.reportedPending = r.subscriber.reportedPending.With(target)
	}
	r.releaseTarget(target)
	r.subscriber.awaitGrants(0)
}

func (r *scheduler) backOffTarget(target coin.ServerIndex) {
	r.pending, r.subscriber.reportedPending = r.pending.With(target), r.subscriber.reportedPending.Without(target)
	r.targets[target].backoffTimer = r.engine.StartTimer(r.computeBackoff(r.timeoutCounts[target], maxTargetBackoff), func() { r.releaseTarget(target) })
	r.timeoutCounts[target] = min(r.timeoutCounts[target]+1, 16)
}

// releaseTarget lets target use its next grant, or await one.
func (r *scheduler) releaseTarget(target coin.ServerIndex) {
	busy := r.targets[target]
	lazymap.Delete(&r.targets, target)
	if r.busy = r.busy.Without(target); busy.nextGrant != nil {
		r.handleGrant(*busy.nextGrant, busy.nextRelay)
	}
	r.subscriber.update()
	r.notifyOperations(nil)
}

// applyRecoveries marks the coins that recoveries put at risk. It returns false
// if one starts from another incarnation than the ledger's, so that the wallet must poll.
func (r *scheduler) applyRecoveries(recoveries []wire.Recovery) (isComplete bool) {
	isComplete = true
	for _, recovery := range recoveries {
		switch handled := r.engine.Ledger.GetHandled(recovery.Server); {
		case recovery.To <= handled || !r.engine.Size.All().Has(recovery.Server):
		case recovery.From != handled:
			isComplete = false
		default:
			r.engine.Commit([]ledger.Entry{{Kind: ledger.EntryRecovery, Server: recovery.Server, Incarnations: recovery.To, Stamp: uint32(recovery.Horizon)}}, nil)
			if r.engine.Ledger.GetNewestStamps().IsAtRisk(recovery.Server, recovery.Horizon) {
				r.pending = r.pending.With(recovery.Server)
			}
		}
	}
	return isComplete
}
