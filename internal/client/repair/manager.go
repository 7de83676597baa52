// Package repair is a wallet's part in majority-ticket repair. The subscriber polls two servers for recoveries
// and notices, the scheduler keeps a state machine for each target, the verifier checks coins, and the monitor starts periodic checks.
package repair

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/client/subscription"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// maxFirstPollDelay spreads the first polls of wallets that start at once.
const maxFirstPollDelay = 8 * time.Second

// Manager keeps a wallet's coins passing on every server. Its methods run under the Engine's lock.
type Manager struct {
	subscriber subscription.Subscriber
	monitor    monitor
	scheduler  Scheduler
	verifier   verifier
	operations []*repairOperation
	// pushes is a list with at most one element for each target.
	pushes *pushedRepair
	// membership is nil unless the wallet is an account of a host.
	membership *membership
}

// Init prepares m, which sends nothing before Start or Repair.
func (m *Manager) Init(caller *rpc.Caller) {
	m.verifier = verifier{rpc: caller}
	m.scheduler = Scheduler{rpc: caller, holdings: (*walletHoldings)(m)}
	m.monitor = monitor{verifier: &m.verifier}
	m.subscriber.Init(caller, (*noticeHandler)(m))
}

// updateRunning runs the components while Start or a Repair needs them.
func (m *Manager) updateRunning(firstPollDelay time.Duration) {
	e := m.scheduler.rpc.Engine
	wasRunning := e.IsRepairing
	e.IsRepairing = e.GetCloseError() == nil && (e.IsStarted || len(m.operations) > 0)
	if m.membership != nil {
		m.updateDemand()
		return
	}
	if !e.IsRepairing {
		m.cancelPushes(e.Size.All())
		m.scheduler.Stop()
		m.subscriber.Stop()
		return
	}
	if !wasRunning {
		var targets quorum.Set
		for _, servers := range e.Ledger.ListUnconfirmed() {
			targets |= servers
		}
		m.scheduler.schedule(targets)
	}
	m.subscriber.Start(firstPollDelay)
}

// isRequested holds for every coin of a started wallet, and otherwise for those that a running Repair has selected.
func (m *Manager) isRequested(id coin.ID) bool {
	return m.scheduler.rpc.Engine.IsStarted || m.isAwaited(id)
}

// isAwaited reports whether a running Repair has selected coin id.
func (m *Manager) isAwaited(id coin.ID) bool {
	return slices.ContainsFunc(m.operations, func(o *repairOperation) bool {
		_, isSelected := o.fixedServers[id]
		return isSelected
	})
}

func (m *Manager) handleProgress(target coin.ServerIndex, fixed []coin.Version) {
	m.subscriber.Update()
	for _, operation := range m.operations {
		operation.handleProgress(target, fixed)
	}
}

// Start marks the Engine as started, subscribes to notices, and repairs the unconfirmed coins.
func (m *Manager) Start() {
	m.scheduler.rpc.Engine.IsStarted = true
	firstPollDelay := m.scheduler.rpc.Engine.DrawDuration(maxFirstPollDelay)
	if m.scheduler.rpc.Engine.Config.DisablePollSpread {
		firstPollDelay = 0
	}
	m.updateRunning(firstPollDelay)
	if m.membership != nil {
		m.submitUnconfirmed(m.scheduler.rpc.Engine.Size.All())
	}
}

// Stop undoes Start. The subscriber and the scheduler keep running for a Repair.
func (m *Manager) Stop() {
	m.scheduler.rpc.Engine.IsStarted = false
	m.monitor.claimTimer.Stop()
	m.updateRunning(0)
}

// ScheduleRepair asks for notices to repair the unconfirmed coins on targets.
// If ids has any coins, no other has become unconfirmed or been included.
func (m *Manager) ScheduleRepair(targets quorum.Set, ids ...coin.ID) {
	switch {
	case !m.scheduler.rpc.Engine.IsRepairing:
		return
	case m.membership == nil:
		m.scheduler.schedule(targets)
	case targets == 0:
	case len(ids) == 0:
		m.submitUnconfirmed(targets)
	default:
		m.submitCoins(ids)
	}
	m.handleProgress(0, nil)
}

// ExcludeCoin keeps id out of repairs until IncludeCoins.
func (m *Manager) ExcludeCoin(id coin.ID) { m.verifier.excludeCoin(id) }

// IncludeCoins ends the exclusion of ids, and schedules their repair.
func (m *Manager) IncludeCoins(ids []coin.ID) { m.verifier.includeCoins(ids) }

// StoreStatuses stores what the check of statuses has shown, schedules its repairs, and runs then once that is synced.
func (m *Manager) StoreStatuses(statuses []check.CoinStatus, then func()) {
	m.verifier.StoreStatuses(statuses, then)
}

// ScheduleClaimCheck checks soon whether the sent coins were claimed.
func (m *Manager) ScheduleClaimCheck() { m.monitor.scheduleClaimCheck(0) }

// HasSubscription reports whether a ballot to server can extend a subscription.
func (m *Manager) HasSubscription(server coin.ServerIndex) bool {
	return m.subscriber.HasSubscription(server)
}

// ExtendSubscription records that a ballot has made the subscription at server cover votes up to stamp.
func (m *Manager) ExtendSubscription(server coin.ServerIndex, stamp replica.Stamp) {
	m.subscriber.ExtendSubscription(server, stamp)
}
