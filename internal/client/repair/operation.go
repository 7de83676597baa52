package repair

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// maxIdleRounds is how many rounds in a row may fix nothing before Repair reports. Rounds that only wait in a queue do not count.
	maxIdleRounds = 4
	// minRunCount includes the first run through another relay.
	minRunCount   = failuresBeforeOtherRelay + 1
	minRoundDelay = 100 * time.Millisecond
	// roundTimeout ends a round in which no run is in progress, because no notice has come.
	// It doubles, up to maxRoundTimeout, with each round in a row that only waits in a queue.
	roundTimeout, maxRoundTimeout = 3 * time.Second, 24 * time.Second
)

// Result is the result of Repair.
type Result struct {
	// FixedCount of the CoinCount coins were fixed on at least one server.
	CoinCount, FixedCount int
	// Unhealthy holds, ascending, the coins that do not pass on every server.
	Unhealthy []check.CoinStatus
}

// repairOperation checks coins on every server, waits while the scheduler
// fixes those that fail, and repeats while a reachable server can still be repaired.
type repairOperation struct {
	*engine.Operation
	manager   *Manager
	progress  func(done, total int)
	coinCount int
	// fixedServers has an element for each coin that has been open.
	fixedServers map[coin.ID]quorum.Set
	fixedCount   int
	// open holds the coins of the current round, with HealthNoQuorum until they are checked.
	open []check.CoinStatus
	// settled holds the unhealthy coins that no further round can change.
	settled []check.CoinStatus
	// targets holds the servers on which a coin of open fails. It is empty during a check.
	targets                          quorum.Set
	roundTimer                       *engine.Timer
	idleRoundCount, queuedRoundCount int
	// The first unsubmittedCount coins of open no longer wait for a Group.
	unsubmittedCount int
	// earlierTargets holds the targets of all rounds. One that becomes silent may be syncing a fix, so it stays a target.
	earlierTargets quorum.Set
	// runCounts counts the runs that have ended on each server.
	runCounts  [coin.MaxServers]int
	lateBudget *check.LateBudget
	// latestCheck is nil before the first round.
	latestCheck *check.Check
}

// Repair starts an operation that brings ids, or all held coins if ids is nil, to every reachable server.
func (m *Manager) Repair(ids []coin.ID, timeout time.Duration, progress func(done, total int), done func(Result, error)) engine.Cancel {
	versions, err := m.scheduler.rpc.Engine.Ledger.SelectHeldCoins(ids)
	r := &repairOperation{manager: m, progress: progress, coinCount: len(versions), fixedServers: map[coin.ID]quorum.Set{}}
	// A transfer that repairs its provisional coins has no timeout, and must not wait for one late server.
	if timeout > 0 {
		r.lateBudget = check.NewLateBudget(m.scheduler.rpc.Engine.Now(), timeout)
	}
	r.Operation = m.scheduler.rpc.Engine.StartOperation(timeout, func(err error) {
		if err == nil && r.latestCheck != nil {
			r.latestCheck.EndBatches()
		}
		r.roundTimer.Stop()
		m.operations = slices.DeleteFunc(slices.Clone(m.operations), func(other *repairOperation) bool { return other == r })
		m.updateRunning(0)
		result := Result{CoinCount: r.coinCount, FixedCount: r.fixedCount, Unhealthy: slices.Concat(r.settled, r.open)}
		slices.SortFunc(result.Unhealthy, func(a, b check.CoinStatus) int { return ledger.CompareVersions(a.Version, b.Version) })
		m.scheduler.rpc.Engine.QueueCallback(func() { done(result, err) })
	})
	if err != nil || len(versions) == 0 {
		r.End(err)
	}
	if !r.IsEnded {
		r.open = make([]check.CoinStatus, len(versions))
		for index, version := range versions {
			r.open[index].Version, r.fixedServers[version.Coin] = version, 0
		}
		m.operations = append(m.operations, r)
		m.cancelPushes(m.scheduler.rpc.Engine.Size.All())
		// The first poll applies past recoveries while the check runs, so that the check confirms what they left.
		m.updateRunning(0)
		r.checkOpenCoins()
	}
	return r.Cancel
}

func (r *repairOperation) checkOpenCoins() {
	r.targets = 0
	r.roundTimer.Stop()
	versions := make([]coin.Version, len(r.open))
	for index := range r.open {
		versions[index] = r.open[index].Version
	}
	k := check.New(r.manager.scheduler.rpc, versions, func() bool { return r.IsEnded }, r.startRound)
	k.TrustsMemos, k.VerifiesNumbers, k.LateBudget = true, true, r.lateBudget
	r.latestCheck = k
	k.Advance()
}

func (r *repairOperation) startRound(statuses []check.CoinStatus) {
	if r.IsEnded {
		r.mergeInterruptedCheck(statuses)
		return
	}
	r.open = nil
	var targets quorum.Set
	for _, status := range statuses {
		switch failing := status.FindFailingServers() | status.FindServers(check.ServerUnreachable)&r.earlierTargets; {
		case status.Health == check.HealthHealthy:
		case (status.Health == check.HealthFractured || status.Health == check.HealthPending) && failing != 0:
			r.open, targets = append(r.open, status), targets|failing
		default:
			r.settled = append(r.settled, status)
		}
	}
	r.earlierTargets |= targets
	r.reportProgress(r.coinCount - len(r.open))
	r.manager.verifier.StoreStatuses(statuses, func() {
		if r.isQueued(targets) {
			r.queuedRoundCount++
		} else {
			r.idleRoundCount, r.queuedRoundCount = r.idleRoundCount+1, 0
		}
		if len(r.open) == 0 || r.idleRoundCount > maxIdleRounds {
			r.End(nil)
		}
		if !r.IsEnded {
			r.targets, r.unsubmittedCount = targets, 0
			r.scheduleCheck()
		}
	})
}

// mergeInterruptedCheck updates open from statuses, which is parallel to it. A coin that they leave without a quorum keeps its earlier status.
func (r *repairOperation) mergeInterruptedCheck(statuses []check.CoinStatus) {
	for index, status := range statuses {
		if status.Health != check.HealthNoQuorum || r.open[index].Health == check.HealthNoQuorum {
			r.open[index] = status
		}
	}
	r.open = slices.DeleteFunc(r.open, func(status check.CoinStatus) bool { return status.Health == check.HealthHealthy })
	r.manager.verifier.StoreStatuses(statuses, func() {})
}

// isQueued reports whether a serving server of targets awaits the result of one of its first minRunCount runs.
func (r *repairOperation) isQueued(targets quorum.Set) bool {
	targets &= r.manager.scheduler.findTargets(stateAwaitingNotice, stateRunning) & r.manager.subscriber.FindRepairable()
	for server := range targets.Members() {
		if r.manager.subscriber.HasPrimaryAnswered() && r.runCounts[server] < minRunCount {
			return true
		}
	}
	return false
}

// scheduleCheck ends the round soon once the scheduler has no work on the targets, and otherwise if it makes no progress.
func (r *repairOperation) scheduleCheck() {
	delay := flow.Backoff{Min: roundTimeout, Max: maxRoundTimeout}.ComputeDelay(r.queuedRoundCount - 1)
	if r.isSchedulerIdle() {
		delay = minRoundDelay * (1<<r.idleRoundCount - 1)
	}
	r.roundTimer.Stop()
	r.roundTimer = r.manager.scheduler.rpc.Engine.StartTimer(delay, func() {
		if !r.isSchedulerIdle() && r.manager.findProgressingTargets()&r.targets != 0 {
			r.scheduleCheck()
		} else {
			r.checkOpenCoins()
		}
	})
}

func (r *repairOperation) reportProgress(doneCount int) {
	if r.progress != nil {
		r.manager.scheduler.rpc.Engine.QueueCallback(func() { r.progress(doneCount, r.coinCount) })
	}
}

func (r *repairOperation) isSchedulerIdle() bool {
	if r.manager.membership != nil {
		for r.unsubmittedCount < len(r.open) && !r.manager.isSubmitted(r.open[r.unsubmittedCount].Coin, r.targets) {
			r.unsubmittedCount++
		}
		return r.unsubmittedCount == len(r.open)
	}
	return r.manager.scheduler.findTargets(stateAwaitingNotice, stateRunning, stateBackingOff)&r.targets == 0
}

// handleProgress follows a fix on target, or a change of the scheduler's work.
// A coin's second fix on one server is no progress, since a faulty server can ask for any number.
func (r *repairOperation) handleProgress(target coin.ServerIndex, fixed []coin.Version) {
	hasProgress := false
	for _, version := range fixed {
		if servers, isSelected := r.fixedServers[version.Coin]; isSelected && !servers.Has(target) {
			if r.fixedServers[version.Coin], hasProgress = servers.With(target), true; servers == 0 {
				r.fixedCount++
			}
		}
	}
	if hasProgress {
		r.idleRoundCount, r.queuedRoundCount = 0, 0
		r.reportProgress(min(r.coinCount-len(r.open)+r.fixedCount, r.coinCount))
	}
	if r.targets != 0 && (hasProgress || r.isSchedulerIdle()) {
		r.scheduleCheck()
	}
}
