package group

import (
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/ledger"
)

// An audit pauses for auditPause after each auditPageSize coins, so that it takes up to two hours for 50 million.
const auditPageSize, auditPause = 1 << 12, 500 * time.Millisecond

// auditor implements audit.Auditor.
type auditor Group

func (*auditor) HasCoins() bool { return true }

func (a *auditor) AuditCoins(done func(isComplete bool)) { (*Group)(a).auditPage(nil, done) }

// auditPage checks the next page of selection, and gives each coin that fails somewhere to its account.
func (g *Group) auditPage(selection Selection, done func(isComplete bool)) {
	selectAll := func() (Selection, error) { return g.accounts.SelectCoins(0), nil }
	g.readPage(selection, selectAll, auditPageSize, func(selection Selection, coins []ledger.HeldCoin) {
		if len(coins) == 0 || !g.engine.IsStarted {
			done(selection != nil && len(coins) == 0)
			return
		}
		g.auditCoins(coins, 0, func() { g.auditPage(selection, done) })
	})
}

// auditCoins repeats the check of coins until a quorum answers, so that an outage does not restart a long audit.
func (g *Group) auditCoins(coins []ledger.HeldCoin, retryCount int, then func()) {
	g.checkCoins(coins, func(coins []ledger.HeldCoin, statuses []check.CoinStatus, hasQuorum bool) {
		if !hasQuorum && g.engine.IsStarted {
			delay := g.engine.ComputeBackoff(auditPause, time.Minute, retryCount)
			g.engine.StartTimer(delay, func() { g.auditCoins(coins, retryCount+1, then) })
			return
		}
		for index := range statuses {
			g.applyAuditStatus(&coins[index], &statuses[index])
		}
		g.advanceQueues()
		g.engine.StartTimer(auditPause, then)
	})
}

func (g *Group) applyAuditStatus(held *ledger.HeldCoin, status *check.CoinStatus) {
	known := held.UnconfirmedServers | g.GetView().FindServersAtRisk(held.Stamps)
	isClaimed := held.IsSent && status.Health == check.HealthSpent
	if status.FindFailingServers()&^known != 0 && !isClaimed {
		g.returnCoin(status.Coin, pendingCoin{generation: status.Generation, account: held.Account})
	}
}
