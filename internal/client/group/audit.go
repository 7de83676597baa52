package group

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/ledger"
)

// An audit pauses for auditPause after each auditPageSize coins, so that it takes up to two hours for 50 million.
const auditPageSize, auditPause = 1 << 12, 500 * time.Millisecond

// auditCursor is the first coin that the open audit has not checked, in the order of accounts and then of coin IDs.
// It is zero between audits.
type auditCursor struct {
	Account uint32
	// NextCoin is a coin.ID, or one above the highest.
	NextCoin uint64
}

func getCursor(held ledger.HeldCoin) auditCursor { return auditCursor{held.Account, uint64(held.Coin)} }

func (c auditCursor) compare(other auditCursor) int {
	return cmp.Or(cmp.Compare(c.Account, other.Account), cmp.Compare(c.NextCoin, other.NextCoin))
}

// auditor implements audit.Auditor.
type auditor Group

func (*auditor) HasCoins() bool { return true }

func (a *auditor) AuditCoins(done func(isComplete bool)) { (*Group)(a).auditPage(nil, done) }

// auditPage checks the next page of selection, and gives each coin that fails somewhere to its account.
func (g *Group) auditPage(selection Selection, done func(isComplete bool)) {
	start := g.auditCursor
	selectRest := func() (Selection, error) { return g.accounts.SelectAccountCoins(start.Account), nil }
	g.readPage(selection, selectRest, auditPageSize, func(selection Selection, coins []ledger.HeldCoin) {
		if len(coins) == 0 {
			done(selection != nil)
			return
		}
		coins = slices.DeleteFunc(coins, func(held ledger.HeldCoin) bool { return getCursor(held).compare(start) < 0 })
		slices.SortFunc(coins, func(a, b ledger.HeldCoin) int { return getCursor(a).compare(getCursor(b)) })
		g.auditCoins(coins, 0, selection, done)
	})
}

// auditCoins checks coins, which ascend by cursor, in batches of auditPageSize, and stores the cursor after each.
// It repeats a batch until a quorum answers, and then continues with the next page of selection.
func (g *Group) auditCoins(coins []ledger.HeldCoin, retryCount int, selection Selection, done func(isComplete bool)) {
	if !g.engine.IsStarted {
		done(false)
		return
	}
	if len(coins) == 0 {
		g.auditPage(selection, done)
		return
	}
	count := min(len(coins), auditPageSize)
	batch := slices.Clone(coins[:count])
	g.checkCoins(batch, true, func(batch []ledger.HeldCoin, statuses []check.CoinStatus, hasQuorum bool) {
		if !hasQuorum {
			delay := g.engine.ComputeBackoff(auditPause, time.Minute, retryCount)
			g.engine.StartTimer(delay, func() { g.auditCoins(coins, retryCount+1, selection, done) })
			return
		}
		for index := range statuses {
			g.applyAuditStatus(&batch[index], &statuses[index])
		}
		g.advanceQueues()
		// The accounts store the failing coins during the pause.
		g.engine.StartTimer(auditPause, func() {
			g.auditCursor = getCursor(coins[count-1])
			g.auditCursor.NextCoin++
			g.storeState()
			g.auditCoins(coins[count:], 0, selection, done)
		})
	})
}

func (g *Group) applyAuditStatus(held *ledger.HeldCoin, status *check.CoinStatus) {
	known := held.UnconfirmedServers | g.GetView().FindServersAtRisk(held.Stamps)
	if status.FindFailingServers()&^known != 0 {
		failing := pendingCoin{generation: status.Generation, account: held.Account, isSent: held.IsSent}
		g.returnCoin(status.Coin, failing, status.Health == check.HealthSpent)
	}
}
