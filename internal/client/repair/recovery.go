package repair

import (
	"slices"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// applyRecoveries marks the coins that the recoveries in the notice of reporter put at risk. It returns
// false if one starts from another incarnation than the ledger's, so that the wallet must poll.
func (m *Manager) applyRecoveries(reporter coin.ServerIndex, isRelayed bool, reply *wire.Reply) (isComplete bool) {
	e, isComplete := m.verifier.rpc.Engine, true
	var doubtful quorum.Set
	for _, recovery := range reply.Notice.Recoveries {
		if !e.Size.All().Has(recovery.Server) {
			continue
		}
		wasHandled := recovery.To <= e.Ledger.GetHandled(recovery.Server)
		var entries []ledger.Entry
		var isAccepted bool
		//safeguard:false relay-verifies-no-recovery
		if isRelayed {
			entries, isAccepted = e.Ledger.AcceptRelayedRecovery(recovery, reply.Epoch)
		} else {
			entries, isAccepted = e.Ledger.AcceptRecovery(recovery, reporter, reply.Epoch)
		}
		isAtRisk := len(entries) > 0 && entries[0].Kind == ledger.EntryRecovery &&
			e.Ledger.GetNewestStamps().IsAtRisk(recovery.Server, recovery.Horizon)
		// The wallet had taken this number on one server's word. That is usually true, and the coins then still pass.
		if isAtRisk && wasHandled {
			doubtful = doubtful.With(recovery.Server)
		}
		e.ReportRecovery(recovery, reply.Stamp, entries)
		e.Commit(entries, nil)
		if isAtRisk {
			m.cancelPushes(quorum.Set(0).With(recovery.Server))
			m.scheduler.schedule(quorum.Set(0).With(recovery.Server))
		}
		isComplete = isComplete && isAccepted
	}
	if doubtful != 0 {
		m.checkUnconfirmedCoins(doubtful)
	}
	return isComplete
}

// checkUnconfirmedCoins keeps the coins that are unconfirmed on any of servers
// out of repairs until a check has shown where they fail.
func (m *Manager) checkUnconfirmedCoins(servers quorum.Set) {
	var ids []coin.ID
	for id, unconfirmed := range m.verifier.rpc.Engine.Ledger.ListUnconfirmed() {
		if unconfirmed&servers != 0 && m.isRequested(id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	m.verifier.checkRefusedCoins(ids, rpc.Path{})
}
