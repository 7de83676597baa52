package repair

import (
	"slices"

	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// Scheduler repairs the unconfirmed coins of its Holdings, with one state machine for each target.
// Its methods run under the Engine's lock.
type Scheduler struct {
	rpc      *rpc.Caller
	holdings Holdings
	// targets holds those that are not idle.
	targets []*target
}

func (r *Scheduler) findOrAddTarget(server coin.ServerIndex) *target {
	index := slices.IndexFunc(r.targets, func(t *target) bool { return t.server == server })
	if index < 0 {
		t := &target{scheduler: r, server: server}
		if len(r.targets) > 0 {
			t.proofWindow = r.targets[0].proofWindow
		} else {
			t.proofWindow = &proofWindow{
				scheduler: r, sending: flow.NewWindow(minProofWindow, initialProofWindow, maxProofWindow),
			}
		}
		index, r.targets = len(r.targets), append(r.targets, t)
	}
	return r.targets[index]
}

// findTargets returns the servers that are in one of states.
func (r *Scheduler) findTargets(states ...targetState) (servers quorum.Set) {
	for _, t := range r.targets {
		if slices.Contains(states, t.state) {
			servers = servers.With(t.server)
		}
	}
	return servers
}

// FindProgressingTargets returns the servers with a run in progress that does not follow
// a failed one, or in a host has sent a fix.
func (r *Scheduler) FindProgressingTargets() (servers quorum.Set) {
	for _, t := range r.targets {
		if t.state == stateRunning && (t.failureCount == 0 || t.run.hasSentHostFix) {
			servers = servers.With(t.server)
		}
	}
	return servers
}

// schedule notes that servers may have unconfirmed coins. The caller updates the subscriptions.
func (r *Scheduler) schedule(servers quorum.Set) {
	for server := range (servers & r.rpc.Engine.Size.All()).Members() {
		r.findOrAddTarget(server).schedule()
	}
}

func (r *Scheduler) handleNotice(notice wire.RepairNotice, from coin.ServerIndex) {
	if r.rpc.Engine.Size.All().Has(notice.Target) {
		r.findOrAddTarget(notice.Target).handleNotice(notice, from)
	}
}

// ProbeRelays repeats the requests of every run, because their relays may have restarted.
func (r *Scheduler) ProbeRelays() {
	for _, t := range r.targets {
		if t.state == stateRunning {
			t.run.probeRelays(0)
		}
	}
}

func (r *Scheduler) handleTransition() {
	r.targets = slices.DeleteFunc(r.targets, func(t *target) bool { return t.state == stateIdle })
	r.holdings.HandleTransition()
}

// Stop abandons all repairs.
func (r *Scheduler) Stop() {
	for _, t := range r.targets {
		t.close()
	}
	r.targets = nil
}

// storeResults confirms those of coins that the reply of server to their fix shows to pass, and returns the others.
func (r *Scheduler) storeResults(server coin.ServerIndex, coins []coin.Version, reply *wire.Reply) (refused []coin.ID) {
	fixed := make([]coin.Version, 0, len(coins))
	for index, version := range coins {
		if reply.Results[index] != replica.ResultPass {
			refused = append(refused, version.Coin)
		} else {
			fixed = append(fixed, version)
		}
	}
	r.holdings.ConfirmCoins(server, fixed, reply.Stamp)
	return refused
}
