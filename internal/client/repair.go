package client

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// maxIdleRounds is how many rounds in a row may fix nothing before Repair reports.
	maxIdleRounds = 4
	minRoundDelay = 100 * time.Millisecond
	// roundTimeout ends a round in which no job runs, because no grant has come.
	roundTimeout = 3 * time.Second
)

// RepairReport is the result of Repair.
type RepairReport struct {
	// FixedCount of the CoinCount coins were fixed on at least one server.
	CoinCount, FixedCount int
	// Unhealthy holds, ascending, the coins that do not pass on every server.
	Unhealthy []CoinStatus
}

// repairOperation checks coins on every server, waits while the repairScheduler
// fixes those that fail, and repeats while a reachable server can still be repaired.
type repairOperation struct {
	*operation
	progress  func(done, total int)
	coinCount int
	// isFixed has an element for each coin that has been open.
	isFixed    map[coin.ID]bool
	fixedCount int
	// open holds the coins of the current round, with HealthNoQuorum until they are checked.
	open []CoinStatus
	// settled holds the unhealthy coins that no further round can change.
	settled []CoinStatus
	// targets holds the servers on which a coin of open fails. It is empty during a check.
	targets        quorum.Set
	roundTimer     *timer
	idleRoundCount int
}

// Repair brings ids, or all held coins if ids is nil, to every reachable server.
// progress, which may be nil, runs outside the lock and must not block.
func (c *Client) Repair(ids []coin.ID, timeout time.Duration, progress func(done, total int), done func(RepairReport, error)) Cancel {
	c.mutex.Lock()
	defer c.unlock()
	versions, err := c.selectHeldCoins(ids)
	r := &repairOperation{progress: progress, coinCount: len(versions), isFixed: map[coin.ID]bool{}}
	r.operation = c.startOperation(timeout, func(err error) {
		r.roundTimer.stop()
		c.repairOperations = slices.DeleteFunc(slices.Clone(c.repairOperations), func(other *repairOperation) bool { return other == r })
		c.updateRepairScheduler(0)
		report := RepairReport{CoinCount: r.coinCount, FixedCount: r.fixedCount, Unhealthy: slices.Concat(r.settled, r.open)}
		slices.SortFunc(report.Unhealthy, func(a, b CoinStatus) int { return compareVersions(a.Version, b.Version) })
		c.queueCallback(func() { done(report, err) })
	})
	if err != nil || len(versions) == 0 {
		r.end(err)
	}
	if !r.isEnded {
		r.open = make([]CoinStatus, len(versions))
		for index, version := range versions {
			r.open[index].Version, r.isFixed[version.Coin] = version, false
		}
		c.repairOperations = append(c.repairOperations, r)
		// The first poll applies past recoveries while the check runs, so that the check confirms what they left.
		c.updateRepairScheduler(0)
		r.checkOpenCoins()
	}
	return r.cancel
}

func (r *repairOperation) checkOpenCoins() {
	r.targets = 0
	r.roundTimer.stop()
	versions := make([]coin.Version, len(r.open))
	for index := range r.open {
		versions[index] = r.open[index].Version
	}
	r.client.newCheck(versions, func() bool { return r.isEnded }, r.startRound).advance()
}

func (r *repairOperation) startRound(statuses []CoinStatus) {
	c := r.client
	if r.isEnded {
		return
	}
	r.open = nil
	var targets quorum.Set
	for _, status := range statuses {
		switch failing := status.findFailingServers(); {
		case status.Health == HealthHealthy:
		case (status.Health == HealthFractured || status.Health == HealthPending) && failing != 0:
			r.open, targets = append(r.open, status), targets|failing
		default:
			r.settled = append(r.settled, status)
		}
	}
	r.reportProgress(r.coinCount - len(r.open))
	c.storeStatuses(statuses, func() {
		if r.idleRoundCount++; len(r.open) == 0 || r.idleRoundCount > maxIdleRounds {
			r.end(nil)
		}
		if !r.isEnded {
			r.targets = targets
			r.scheduleCheck()
		}
	})
}

// scheduleCheck ends the round soon once the scheduler has no work on the targets, and otherwise if it makes no progress.
func (r *repairOperation) scheduleCheck() {
	c, delay := r.client, roundTimeout
	if (c.repairs.pending|c.repairs.busy)&r.targets == 0 {
		delay = minRoundDelay * (1<<r.idleRoundCount - 1)
	}
	r.roundTimer.stop()
	r.roundTimer = c.startTimer(delay, func() {
		for target := range (c.repairs.busy & r.targets).Members() {
			if c.repairs.targets[target].job != nil && c.repairs.timeoutCounts[target] == 0 {
				r.scheduleCheck()
				return
			}
		}
		r.checkOpenCoins()
	})
}

func (r *repairOperation) reportProgress(doneCount int) {
	if r.progress != nil {
		r.client.queueCallback(func() { r.progress(doneCount, r.coinCount) })
	}
}

// notifyRepairOperations tells each running Repair that the scheduler has fixed coins or has less work.
func (c *Client) notifyRepairOperations(fixed []coin.Version) {
	for _, r := range c.repairOperations {
		hasProgress := false
		for _, version := range fixed {
			isFixed, isSelected := r.isFixed[version.Coin]
			if hasProgress = hasProgress || isSelected; isSelected && !isFixed {
				r.isFixed[version.Coin] = true
				r.fixedCount++
			}
		}
		if hasProgress {
			r.idleRoundCount = 0
			r.reportProgress(min(r.coinCount-len(r.open)+r.fixedCount, r.coinCount))
		}
		if r.targets != 0 && (hasProgress || (c.repairs.pending|c.repairs.busy)&r.targets == 0) {
			r.scheduleCheck()
		}
	}
}
