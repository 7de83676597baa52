package group

import (
	"cmp"
	"slices"

	"example.com/lodestone/internal/client/repair"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// maxVisitSize bounds the coins that go back to their accounts with one sync.
const maxVisitSize = 1024

// visit is what goes back to the account of one coin. The coin counts for swept and submitted until that is synced.
type visit struct {
	version coin.Version
	visitKey
}

// visitKey is equal for the visits that share one call of their account.
type visitKey struct {
	account          uint32
	swept, submitted quorum.Set
	isSpent          bool
	// isConfirmed means that the coin passed on the one server of submitted, as in repair.Confirmation.
	isConfirmed   bool
	stamp         replica.Stamp
	recoveryCount uint32
}

// visitQueue has one worker, so the accounts that it loads take at most one core from the payments.
type visitQueue struct {
	queued   []visit
	isActive bool
}

// returnCoin has the account of c check it. c is not pending, and still counts for its targets.
// It drops a sent coin that isSpent, whose claim the account sees by itself in a shared check.
func (g *Group) returnCoin(id coin.ID, c pendingCoin, isSpent bool) {
	if isSpent && c.isSent {
		g.countTargets(c.swept, c.submitted, -1)
		return
	}
	key := visitKey{account: c.account, swept: c.swept, submitted: c.submitted, isSpent: isSpent}
	g.visits.queued = append(g.visits.queued, visit{coin.Version{Coin: id, Generation: c.generation}, key})
}

// queueConfirmation has account store that version passed on target at stamp.
func (g *Group) queueConfirmation(account uint32, version coin.Version, target coin.ServerIndex, stamp replica.Stamp) {
	g.visits.queued = append(g.visits.queued, visit{version, visitKey{
		account: account, submitted: quorum.Set(0).With(target),
		isConfirmed: true, stamp: stamp, recoveryCount: g.servers[target].recoveryCount,
	}})
}

func (g *Group) startVisits() {
	q := &g.visits
	if q.isActive || len(q.queued) == 0 {
		return
	}
	count := min(len(q.queued), maxVisitSize)
	visits := q.queued[:count:count]
	q.queued, q.isActive = q.queued[count:], true
	g.useStorage(func() error { return g.visitAccounts(visits) }, func(isDone bool) {
		q.isActive = false
		if !isDone {
			q.queued = append(q.queued, visits...)
		} else {
			for _, done := range visits {
				g.countTargets(done.swept, done.submitted, -1)
			}
		}
		g.advanceQueues()
	})
}

// visitAccounts runs outside the lock.
func (g *Group) visitAccounts(visits []visit) error {
	slices.SortStableFunc(visits, func(a, b visit) int { return cmp.Compare(a.account, b.account) })
	needsSync := false
	for len(visits) > 0 {
		key := visits[0].visitKey
		var versions []coin.Version
		for ; len(visits) > 0 && visits[0].visitKey == key; visits = visits[1:] {
			versions = append(versions, visits[0].version)
		}
		needsSync = needsSync || key.swept != 0
		err := g.accounts.Visit(key.account, func(account Account) {
			if key.isConfirmed {
				account.ConfirmRepairs(repair.Confirmation{
					Versions: versions, Server: key.submitted.First(), Stamp: key.stamp, RecoveryCount: key.recoveryCount,
				})
			} else {
				account.RecheckCoins(versions, key.swept, key.isSpent)
			}
		})
		if err != nil {
			return err
		}
	}
	//safeguard:true host-sweep-ends-after-sync
	if !needsSync {
		return nil
	}
	return g.accounts.Sync()
}
