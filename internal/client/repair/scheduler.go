package repair

import (
	"slices"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// requester is whom a scheduler works for.
type requester interface {
	// isRequested reports whether coin id is to be repaired.
	isRequested(id coin.ID) bool
	// handleProgress follows a fix of coins on target, or, with no coins, a change of any target's state.
	handleProgress(target coin.ServerIndex, fixed []coin.Version)
	// handleRunEnd follows a run on target, whatever its result.
	handleRunEnd(target coin.ServerIndex)
	// handleRelayTimeout precedes a run's move away from relay, which has stopped answering.
	handleRelayTimeout(relay coin.ServerIndex)
}

// scheduler repairs the ledger's unconfirmed coins, with one state machine for each target.
type scheduler struct {
	rpc       *rpc.Caller
	verifier  *verifier
	requester requester
	// targets holds those that are not idle.
	targets []*target
}

func (r *scheduler) findOrAddTarget(server coin.ServerIndex) *target {
	index := slices.IndexFunc(r.targets, func(t *target) bool { return t.server == server })
	if index < 0 {
		t := &target{scheduler: r, server: server}
		if len(r.targets) > 0 {
			t.proofWindow = r.targets[0].proofWindow
		} else {
			t.proofWindow = &proofWindow{scheduler: r, size: initialProofWindow}
		}
		index, r.targets = len(r.targets), append(r.targets, t)
	}
	return r.targets[index]
}

// findTargets returns the servers that are in one of states.
func (r *scheduler) findTargets(states ...targetState) (servers quorum.Set) {
	for _, t := range r.targets {
		if slices.Contains(states, t.state) {
			servers = servers.With(t.server)
		}
	}
	return servers
}

// schedule notes that servers may have unconfirmed coins. The caller updates the subscriptions.
func (r *scheduler) schedule(servers quorum.Set) {
	for server := range (servers & r.rpc.Engine.Size.All()).Members() {
		r.findOrAddTarget(server).schedule()
	}
}

func (r *scheduler) handleGrant(grant wire.Grant, from coin.ServerIndex) {
	if r.rpc.Engine.Size.All().Has(grant.Target) {
		r.findOrAddTarget(grant.Target).handleGrant(grant, from)
	}
}

// probeRelays repeats the requests of every run, because their relays may have restarted.
func (r *scheduler) probeRelays() {
	for _, t := range r.targets {
		if t.state == stateRunning {
			t.run.probeRelays(0)
		}
	}
}

func (r *scheduler) handleTransition() {
	r.targets = slices.DeleteFunc(r.targets, func(t *target) bool { return t.state == stateIdle })
	r.requester.handleProgress(0, nil)
}

func (r *scheduler) shutDown() {
	for _, t := range r.targets {
		t.close()
	}
	r.targets = nil
}

func (r *scheduler) needsRepair(id coin.ID, server coin.ServerIndex) bool {
	return r.rpc.Engine.Ledger.GetUnconfirmedServers(id).Has(server) && !r.verifier.isExcluded(id)
}

// selectCoins returns, ascending, the coins to repair on server. A coin is checked first if it was sent, since it is
// probably claimed, or if too few servers have confirmed it, since after a fleet-wide recovery it probably passes.
func (r *scheduler) selectCoins(server coin.ServerIndex) []coin.ID {
	e := r.rpc.Engine
	var ids, sent, unverified []coin.ID
	for id, servers := range e.Ledger.ListUnconfirmed() {
		switch {
		case !servers.Has(server) || r.verifier.isExcluded(id) || !r.requester.isRequested(id):
		case e.Ledger.IsSent(id) && !r.verifier.isChecked(id):
			sent = append(sent, id)
		case (e.Size.All()&^servers).Len() < e.Size.Quorum() && !r.verifier.isChecked(id):
			unverified = append(unverified, id)
		default:
			ids = append(ids, id)
		}
	}
	if len(sent) > 0 {
		r.verifier.checkRefusedCoins(sent, r.rpc.ChooseRelay(0))
	}
	r.verifier.checkRefusedCoins(unverified, rpc.Path{})
	slices.Sort(ids)
	return ids
}

// storeResults confirms those of coins that the reply of server to their fix shows to pass, and returns the others.
func (r *scheduler) storeResults(server coin.ServerIndex, coins []coin.Version, reply *wire.Reply) (refused []coin.ID) {
	e := r.rpc.Engine
	entries, fixed := make([]ledger.Entry, 0, len(coins)), make([]coin.Version, 0, len(coins))
	for index, version := range coins {
		if reply.Results[index] != replica.ResultPass {
			refused = append(refused, version.Coin)
			continue
		}
		entries, fixed = e.Ledger.AppendConfirmation(entries, version, quorum.Set(0).With(server), reply.Stamp, 0), append(fixed, version)
		r.verifier.forgetRefusals(version.Coin)
		r.rpc.NotePassingCoin(server, version.Coin)
	}
	e.Commit(entries, nil)
	if len(fixed) > 0 && e.Config.Observer != nil {
		e.Config.Observer.ObserveRepair(server, fixed)
	}
	r.requester.handleProgress(server, fixed)
	return refused
}

// applyRecoveries marks the coins that the recoveries in the notice of reporter put at risk. It returns
// false if one starts from another incarnation than the ledger's, so that the wallet must poll.
func (r *scheduler) applyRecoveries(reporter coin.ServerIndex, reply *wire.Reply) (isComplete bool) {
	e, isComplete := r.rpc.Engine, true
	var doubtful quorum.Set
	for _, recovery := range reply.Notice.Recoveries {
		if !e.Size.All().Has(recovery.Server) {
			continue
		}
		wasHandled := recovery.To <= e.Ledger.GetHandled(recovery.Server)
		entries, isAccepted := e.Ledger.AcceptRecovery(recovery, reporter, reply.Epoch)
		isAtRisk := len(entries) > 0 && entries[0].Kind == ledger.EntryRecovery && e.Ledger.GetNewestStamps().IsAtRisk(recovery.Server, recovery.Horizon)
		// The wallet had taken this number on one server's word. That is usually true, and the coins then still pass.
		if isAtRisk && wasHandled {
			doubtful = doubtful.With(recovery.Server)
		}
		if e.Commit(entries, nil); isAtRisk {
			r.schedule(quorum.Set(0).With(recovery.Server))
		}
		isComplete = isComplete && isAccepted
	}
	if doubtful != 0 {
		r.checkUnconfirmedCoins(doubtful)
	}
	return isComplete
}

// checkUnconfirmedCoins keeps the coins that are unconfirmed on any of servers out of repairs until a check has shown where they fail.
func (r *scheduler) checkUnconfirmedCoins(servers quorum.Set) {
	var ids []coin.ID
	for id, unconfirmed := range r.rpc.Engine.Ledger.ListUnconfirmed() {
		if unconfirmed&servers != 0 && r.requester.isRequested(id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	r.verifier.checkRefusedCoins(ids, rpc.Path{})
}
