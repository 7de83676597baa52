// Package repair is a wallet's part in majority-ticket repair. The subscriber polls two servers for recoveries
// and grants, the scheduler runs one job for each grant, and the monitor checks for claims and audits.
package repair

import (
	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// Transfers is what the subscriber needs of the wallet's payments.
type Transfers interface {
	// IsStalled reports whether a transfer has timed out without a quorum of replies.
	IsStalled() bool
	// ResumeStalled starts the next pass of each such transfer now, because a quorum serves.
	ResumeStalled()
}

// components holds the parts of a Manager. Each has one pointer to it, which keeps an idle wallet small.
type components struct {
	engine     *engine.Engine
	rpc        *rpc.Caller
	transfers  Transfers
	subscriber subscriber
	scheduler  scheduler
	monitor    monitor
}

// Manager keeps a wallet's coins passing on every server. Its methods run under the Engine's lock.
type Manager struct{ components }

// Init prepares m, which sends nothing before Start or Repair.
func (m *Manager) Init(caller *rpc.Caller, transfers Transfers) {
	m.engine, m.rpc, m.transfers = caller.Engine, caller, transfers
	m.subscriber.components, m.scheduler.components, m.monitor.components = &m.components, &m.components, &m.components
}

// Start marks the Engine as started, subscribes to grants, and repairs the unconfirmed coins.
func (m *Manager) Start() {
	m.engine.IsStarted = true
	firstPollDelay := m.engine.DrawDuration(maxFirstPollDelay)
	if m.engine.Config.DisablePollSpread {
		firstPollDelay = 0
	}
	m.scheduler.updateRunning(firstPollDelay)
}

// Stop undoes Start. The subscriber and the scheduler keep running for a Repair.
func (m *Manager) Stop() {
	m.engine.IsStarted = false
	m.monitor.claimTimer.Stop()
	m.scheduler.updateRunning(0)
}

// ScheduleRepair asks for grants to repair the unconfirmed coins on targets.
func (m *Manager) ScheduleRepair(targets quorum.Set) { m.scheduler.scheduleRepair(targets) }

// ExcludeCoin keeps id out of repairs until IncludeCoins.
func (m *Manager) ExcludeCoin(id coin.ID) { m.scheduler.excludeCoin(id) }

// IncludeCoins ends the exclusion of ids, and schedules their repair.
func (m *Manager) IncludeCoins(ids []coin.ID) { m.scheduler.includeCoins(ids) }

// StoreStatuses stores what the check of statuses has shown, schedules its repairs, and runs then once that is synced.
func (m *Manager) StoreStatuses(statuses []check.CoinStatus, then func()) {
	m.scheduler.storeStatuses(statuses, then)
}

// ScheduleClaimCheck checks soon whether the sent coins were claimed.
func (m *Manager) ScheduleClaimCheck() { m.monitor.scheduleClaimCheck(0) }

// UpdateSubscriptions polls if a server lacks something that decides the wallet's grants.
func (m *Manager) UpdateSubscriptions() { m.subscriber.update() }

// HasSubscription reports whether a ballot to server can extend a subscription.
func (m *Manager) HasSubscription(server coin.ServerIndex) bool {
	return m.subscriber.findSubscription(server) != nil
}

// ExtendSubscription records that a ballot has made the subscription at server cover votes up to stamp.
func (m *Manager) ExtendSubscription(server coin.ServerIndex, stamp replica.Stamp) {
	if sub := m.subscriber.findSubscription(server); sub != nil {
		sub.coveredStamp = max(sub.coveredStamp, stamp)
	}
}
