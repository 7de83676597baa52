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
	maxRoundDelay = 2 * time.Second
)

// RepairReport is the result of Repair.
type RepairReport struct {
	// FixedCount of the CoinCount coins were fixed on at least one server.
	CoinCount, FixedCount int
	// Unhealthy holds, ascending, the coins that do not pass on every server.
	Unhealthy []CoinStatus
}

// repairOperation sweeps every server, checks the coins that are left, and
// repeats while a reachable server can still be repaired.
type repairOperation struct {
	*operation
	progress  func(done, total int)
	coinCount int
	fixed     map[coin.ID]struct{}
	// open holds the coins of the current round, with HealthNoQuorum until they are checked.
	open []CoinStatus
	// settled holds the unhealthy coins that no further round can change.
	settled []CoinStatus
	// sweptCount counts coins once per server, for progress.
	sweptCount     int
	idleRoundCount int
}

// Repair brings ids, or all held coins if ids is nil, to every reachable server.
// progress, which may be nil, runs outside the lock and must not block.
func (c *Client) Repair(ids []coin.ID, timeout time.Duration, progress func(done, total int), done func(RepairReport, error)) Cancel {
	c.mutex.Lock()
	defer c.unlock()
	versions, err := c.selectHeldCoins(ids)
	r := &repairOperation{progress: progress, coinCount: len(versions), fixed: map[coin.ID]struct{}{}}
	r.operation = c.startOperation(timeout, func(err error) {
		report := RepairReport{CoinCount: r.coinCount, FixedCount: len(r.fixed), Unhealthy: slices.Concat(r.settled, r.open)}
		slices.SortFunc(report.Unhealthy, func(a, b CoinStatus) int { return compareVersions(a.Version, b.Version) })
		c.queueCallback(func() { done(report, err) })
	})
	if err != nil || len(versions) == 0 {
		r.end(err)
	}
	if !r.isEnded {
		r.open = make([]CoinStatus, len(versions))
		for index, version := range versions {
			r.open[index].Version = version
		}
		r.runRound(versions, c.size.All(), false)
	}
	return r.cancel
}

func (r *repairOperation) isStopped() bool { return r.isEnded }

func (r *repairOperation) runRound(versions []coin.Version, targets quorum.Set, isRetry bool) {
	c := r.client
	runningCount, needsCheck := targets.Len(), isRetry
	r.idleRoundCount++
	for target := range targets.Members() {
		s := &sweep{client: c, target: target, coins: versions, isInteractive: true, isRetry: isRetry, isStopped: r.isStopped, onProgress: r.noteProgress}
		s.onDone = func() {
			needsCheck = needsCheck || s.isUnreachable
			if runningCount--; runningCount > 0 || r.isEnded {
				return
			}
			if !needsCheck {
				versions = slices.DeleteFunc(slices.Clone(versions), func(v coin.Version) bool {
					_, isHeld := c.ledger.find(v)
					return isHeld && c.ledger.unconfirmedServers[v.Coin] == 0
				})
			}
			c.newCheck(versions, r.isStopped, r.endRound).advance()
		}
		s.start()
	}
}

func (r *repairOperation) noteProgress(finishedCount int, fixed []coin.Version) {
	for _, version := range fixed {
		r.fixed[version.Coin], r.idleRoundCount = struct{}{}, 0
	}
	r.sweptCount += finishedCount
	if doneCount := r.sweptCount / int(r.client.size); r.progress != nil && !r.isEnded && doneCount <= r.coinCount {
		r.client.queueCallback(func() { r.progress(doneCount, r.coinCount) })
	}
}

func (r *repairOperation) endRound(statuses []CoinStatus) {
	c := r.client
	if r.isEnded {
		return
	}
	r.open = nil
	var versions []coin.Version
	var targets quorum.Set
	for _, status := range statuses {
		failing := status.findFailingServers()
		switch {
		case status.Health == HealthHealthy:
		case (status.Health == HealthFractured || status.Health == HealthPending) && failing != 0:
			r.open, versions, targets = append(r.open, status), append(versions, status.Version), targets|failing
		default:
			r.settled = append(r.settled, status)
		}
	}
	c.storeStatuses(statuses, func() {
		if len(versions) == 0 || r.idleRoundCount >= maxIdleRounds {
			r.end(nil)
			return
		}
		c.startTimer(c.computeBackoff(minRoundDelay, maxRoundDelay, r.idleRoundCount), func() { r.runRound(versions, targets, true) })
	})
}
