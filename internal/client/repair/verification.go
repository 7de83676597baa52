package repair

import (
	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// checkCoins checks ids on servers and stores the result. then may be nil.
func (r *scheduler) checkCoins(ids []coin.ID, servers quorum.Set, via rpc.Path, then func()) {
	if len(ids) > 0 {
		r.newCheck(ids, servers, via, then).Advance()
	}
}

// newCheck returns a check that stores its result and then calls then, which may be nil.
func (r *scheduler) newCheck(ids []coin.ID, servers quorum.Set, via rpc.Path, then func()) *check.Check {
	k := check.New(r.rpc, r.engine.Ledger.ListVersions(ids), func() bool { return !r.isRunning }, func(statuses []check.CoinStatus) {
		r.storeStatuses(statuses, nil)
		if then != nil {
			then()
		}
	})
	k.Servers, k.Via = servers, via
	return k
}

// storeStatuses stores the spent coins that statuses show, and the servers on which the others pass or fail. It then runs then.
func (r *scheduler) storeStatuses(statuses []check.CoinStatus, then func()) {
	var entries []ledger.Entry
	var targets quorum.Set
	for index := range statuses {
		status := &statuses[index]
		if !r.engine.Ledger.IsHeld(status.Version) {
			continue
		}
		failing := status.FindFailingServers()
		switch status.Health {
		case check.HealthSpent:
			entries = append(entries, ledger.Entry{Kind: ledger.EntrySpent, Version: status.Version})
			continue
		case check.HealthFractured:
		default:
			// No fix helps where the coin has a vote or a later owner.
			failing &= status.FindServers(check.ServerOlder) | status.FindServers(check.ServerNoNumber)
		}
		confirmed, stamp := status.FindConfirmedServers(&r.engine.Ledger)
		for server := range confirmed.Members() {
			r.rpc.NotePassingCoin(server, status.Coin)
		}
		entries, targets = r.engine.Ledger.AppendConfirmation(entries, status.Version, confirmed, stamp, failing), targets|failing
	}
	if r.isRunning {
		r.pending |= targets
	}
	r.engine.Commit(entries, then)
	r.subscriber.update()
}
