package repair

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// maxCoinBackoff is the longest delay before a coin that was refused is repaired again.
const maxCoinBackoff = 16 * time.Second

// verifier runs the checks of a running Manager, and keeps coins out of repairs while their state is uncertain.
type verifier struct {
	rpc *rpc.Caller
	// excluded holds the coins that a transfer still delivers, that are being checked, or that back off.
	excluded map[coin.ID]struct{}
	// refusalCounts holds how often each coin was checked since a repair of it last succeeded.
	refusalCounts map[coin.ID]uint8
}

func (v *verifier) isExcluded(id coin.ID) bool {
	_, isExcluded := v.excluded[id]
	return isExcluded
}

func (v *verifier) isChecked(id coin.ID) bool { return v.refusalCounts[id] > 0 }

func (v *verifier) forgetRefusals(id coin.ID) { lazymap.Delete(&v.refusalCounts, id) }

// excludeCoin keeps id out of repairs until includeCoins.
func (v *verifier) excludeCoin(id coin.ID) { lazymap.Put(&v.excluded, id, struct{}{}) }

// includeCoins ends the exclusion of ids, and schedules their repair.
func (v *verifier) includeCoins(ids []coin.ID) {
	var targets quorum.Set
	for _, id := range ids {
		lazymap.Delete(&v.excluded, id)
		if targets |= v.rpc.Engine.Ledger.GetUnconfirmedServers(id); v.rpc.Engine.Ledger.GetUnconfirmedServers(id) == 0 {
			v.forgetRefusals(id)
		}
	}
	v.rpc.Repairs.ScheduleRepair(targets, ids...)
}

// checkRefusedCoins asks every server about ids, which tells which are spent and where
// the others pass, and has the servers resolve their votes. It then repairs them again.
func (v *verifier) checkRefusedCoins(ids []coin.ID, via rpc.Path) {
	// The runs for several targets may report one coin, which must not multiply its backoff.
	ids = slices.DeleteFunc(ids, v.isExcluded)
	refusalCount := uint8(0)
	for _, id := range ids {
		refusalCount = max(refusalCount, v.refusalCounts[id])
		lazymap.Put(&v.refusalCounts, id, min(v.refusalCounts[id]+1, maxFailureCount))
		v.excludeCoin(id)
	}
	if len(ids) == 0 {
		return
	}
	k := v.newCheck(ids, v.rpc.Engine.Size.All(), via, func() {
		v.rpc.Engine.StartTimer(computeBackoff(v.rpc.Engine, refusalCount, maxCoinBackoff), func() { v.includeCoins(ids) })
	})
	k.DelaysRepairs = true
	k.Advance()
}

// newCheck returns a check that stores its result and then calls then, which may be nil.
func (v *verifier) newCheck(ids []coin.ID, servers quorum.Set, via rpc.Path, then func()) *check.Check {
	isCancelled := func() bool { return !v.rpc.Engine.IsRepairing }
	k := check.New(v.rpc, v.rpc.Engine.Ledger.ListVersions(ids), isCancelled, func(statuses []check.CoinStatus) {
		v.StoreStatuses(statuses, nil)
		if then != nil {
			then()
		}
	})
	k.Servers, k.Via = servers, via
	return k
}

// StoreStatuses stores the spent coins that statuses show, and the servers on which the others pass or fail. It then runs then.
func (v *verifier) StoreStatuses(statuses []check.CoinStatus, then func()) {
	var entries []ledger.Entry
	var targets quorum.Set
	var failingIDs []coin.ID
	for index := range statuses {
		status := &statuses[index]
		if !v.rpc.Engine.Ledger.IsHeld(status.Version) {
			continue
		}
		failing := status.FindFailingServers()
		switch status.Health {
		case check.HealthSpent:
			entries = append(entries, status.BuildRemoval(&v.rpc.Engine.Ledger))
			continue
		case check.HealthFractured:
		default:
			// No fix helps where the coin has a vote or a later owner.
			failing &= status.FindServers(check.ServerOlder) | status.FindServers(check.ServerNoNumber)
		}
		confirmed, stamp := status.FindConfirmedServers(&v.rpc.Engine.Ledger)
		for server := range confirmed.Members() {
			v.rpc.NotePassingCoin(server, status.Coin)
		}
		entries, targets = v.rpc.Engine.Ledger.AppendConfirmation(entries, status.Version, confirmed, stamp, failing), targets|failing
		if failing != 0 {
			failingIDs = append(failingIDs, status.Coin)
		}
	}
	if len(entries) > 0 {
		v.rpc.Engine.Commit(entries, then)
		then = nil
	}
	v.rpc.Repairs.ScheduleRepair(targets, failingIDs...)
	if then != nil {
		then()
	}
}
