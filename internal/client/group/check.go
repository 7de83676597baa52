package group

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/repair"
	"example.com/lodestone/internal/protocol/coin"
)

const (
	// maxCheckSize bounds the coins of one check, and maxCheckCount the checks that run at once.
	maxCheckSize, maxCheckCount = 1 << 13, 2
	// checkInterval separates the checks below maxCheckSize, since each costs a key exchange with every server.
	checkInterval = 200 * time.Millisecond
	// A coin that is checked again and again backs off between these delays.
	minCheckBackoff, maxCheckBackoff = 100 * time.Millisecond, 2 * time.Second
)

// checkQueue holds the excluded coins that wait for a check on all servers.
type checkQueue struct {
	queued      []coin.ID
	activeCount int
	// intervalTimer is pending for checkInterval after the start of a check.
	intervalTimer *engine.Timer
	// failureCount counts the checks in a row that fewer than a quorum answered.
	failureCount int
}

// queueCheck excludes ids from repairs until a check has shown where they pass.
func (g *Group) queueCheck(ids []coin.ID) {
	for _, id := range ids {
		if pending, exists := g.pending[id]; exists && !pending.isExcluded {
			pending.isExcluded = true
			g.pending[id], g.checks.queued = pending, append(g.checks.queued, id)
		}
	}
	g.startCheck()
}

func (g *Group) startCheck() {
	q := &g.checks
	for len(q.queued) > 0 && q.activeCount < maxCheckCount && g.isRunning {
		if len(q.queued) < maxCheckSize && q.intervalTimer.IsPending() {
			return
		}
		var coins []ledger.HeldCoin
		verifiesNumbers := false
		count := min(len(q.queued), maxCheckSize)
		for _, id := range q.queued[:count] {
			if pending := g.pending[id]; pending.isExcluded {
				version := coin.Version{Coin: id, Generation: pending.generation}
				coins = append(coins, ledger.HeldCoin{Version: version, Memo: pending.memo, Account: pending.account})
				verifiesNumbers = verifiesNumbers || pending.needsChecksums
			}
		}
		q.queued = q.queued[count:]
		if len(coins) > 0 {
			q.activeCount++
			q.intervalTimer.Stop()
			q.intervalTimer = g.engine.StartTimer(checkInterval, g.startCheck)
			g.checkCoins(coins, verifiesNumbers, g.handleStatuses)
		}
	}
}

// checkCoins checks coins on all servers. It sorts them, keeps the newest version of each, and passes those to then.
func (g *Group) checkCoins(
	coins []ledger.HeldCoin, verifiesNumbers bool,
	then func(coins []ledger.HeldCoin, statuses []check.CoinStatus, hasQuorum bool),
) {
	slices.SortFunc(coins, func(a, b ledger.HeldCoin) int {
		return cmp.Or(cmp.Compare(a.Coin, b.Coin), cmp.Compare(b.Generation, a.Generation))
	})
	coins = slices.CompactFunc(coins, func(a, b ledger.HeldCoin) bool { return a.Coin == b.Coin })
	// A check reads seeds under the lock, which the disk must not delay.
	seeds := make([]coin.Seed, len(coins))
	g.engine.RunUnlocked(func() {
		for index := range coins {
			seeds[index] = g.accounts.GetSeed(coins[index].Account)
		}
	}, func() {
		var k *check.Check
		k = check.NewForHost(&g.rpc, coins, seeds, func() bool { return !g.isRunning }, func(statuses []check.CoinStatus) {
			then(coins, statuses, g.isRunning && k.Servers.Len() >= g.engine.Size.Quorum())
		})
		k.VerifiesNumbers = verifiesNumbers
		k.Advance()
	})
}

// handleStatuses confirms, drops or returns each coin of a check, and repairs the others again after a backoff.
func (g *Group) handleStatuses(_ []ledger.HeldCoin, statuses []check.CoinStatus, hasQuorum bool) {
	q := &g.checks
	var retried []coin.Version
	q.activeCount, q.failureCount = q.activeCount-1, q.failureCount+1
	if hasQuorum {
		q.failureCount = 0
	}
	retryCount := q.failureCount
	for index := range statuses {
		if refusalCount, isRetried := g.applyStatus(&statuses[index], hasQuorum); isRetried {
			retried, retryCount = append(retried, statuses[index].Version), max(retryCount, int(refusalCount)-1)
		}
	}
	var delay time.Duration
	if retryCount > 0 {
		delay = g.engine.ComputeBackoff(minCheckBackoff, maxCheckBackoff, retryCount-1)
	}
	g.engine.StartTimer(delay, func() { g.includeCoins(retried) })
	g.advanceQueues()
}

// applyStatus reports whether the coin of status stays pending, and then returns its refusalCount.
func (g *Group) applyStatus(status *check.CoinStatus, hasQuorum bool) (refusalCount uint8, isRetried bool) {
	pending, exists := g.findCoin(status.Version)
	if !exists {
		return 0, false
	}
	// No sweep follows a wrong AN, so the account must store its server and submit the coin for it.
	if status.WrongNumberServers&^pending.submitted != 0 {
		g.returnCoin(status.Coin, pendingCoin{generation: pending.generation, account: pending.account}, false)
	}
	confirmed, stamp := status.FindConfirmedServers(&g.engine.Ledger)
	for target := range (confirmed & pending.getTargets()).Members() {
		g.confirmCoin(status.Version, target, stamp)
	}
	pending, exists = g.findCoin(status.Version)
	failing := status.FindFailingServers()
	mayPass := status.Health == check.HealthFractured || status.Health == check.HealthNoQuorum
	switch {
	case !exists:
		return 0, false
	case !hasQuorum && status.Health == check.HealthNoQuorum:
	case !mayPass || pending.refusalCount >= repair.MaxSharedRefusalCount:
		g.removeCoin(status.Coin)
		g.returnCoin(status.Coin, pending, status.Health == check.HealthSpent)
		return 0, false
	default:
		pending.refusalCount++
	}
	pending.unconfirmed = pending.unconfirmed&^confirmed | failing
	g.pending[status.Coin] = pending
	return pending.refusalCount, true
}

func (g *Group) includeCoins(versions []coin.Version) {
	var ids []coin.ID
	for _, version := range versions {
		if pending, exists := g.findCoin(version); exists {
			pending.isExcluded = false
			g.pending[version.Coin], ids = pending, append(ids, version.Coin)
		}
	}
	g.scheduleCoins(ids, g.engine.Size.All())
}
