package repair

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// Submission is an unconfirmed coin that an account leaves to its Group.
type Submission struct {
	Coin
	IsSent bool
	// IsAwaited means that a Repair waits for the coin.
	IsAwaited bool
}

// Group repairs the coins of a host's accounts. They call it under their own locks, and it never calls back from there.
type Group interface {
	// GetView returns the current HostView.
	GetView() *ledger.HostView
	// SubmitCoins takes ownership of submissions. Each ends in ConfirmRepairs or RecheckCoins, unless it is spent.
	SubmitCoins(submissions []Submission)
	// AddDemand changes the number of accounts with a running Repair, for which a stopped Group runs.
	AddDemand(delta int)
	// GetProgressingTargets is Scheduler.FindProgressingTargets.
	GetProgressingTargets() quorum.Set
	// ObservePayment receives the time that a small payment took from its first ballot to its synced outcome.
	ObservePayment(delay time.Duration)
}

// membership is the place of a Manager in a Group. Such a Manager neither polls nor runs its scheduler.
type membership struct {
	group     Group
	account   uint32
	hasDemand bool
}

// JoinGroup leaves the repairs of m, whose wallet is account, to group. It must follow Init at once.
func (m *Manager) JoinGroup(group Group, account uint32) {
	m.membership = &membership{group: group, account: account}
}

// updateDemand makes the Group run while a Repair does.
func (m *Manager) updateDemand() {
	hasDemand := m.scheduler.rpc.Engine.IsRepairing && len(m.operations) > 0
	if hasDemand != m.membership.hasDemand {
		m.membership.hasDemand = hasDemand
		if hasDemand {
			m.membership.group.AddDemand(1)
		} else {
			m.membership.group.AddDemand(-1)
		}
	}
}

// submitUnconfirmed submits every coin that is unconfirmed on one of targets.
func (m *Manager) submitUnconfirmed(targets quorum.Set) {
	var ids []coin.ID
	for id, servers := range m.verifier.rpc.Engine.Ledger.ListUnconfirmed() {
		if servers&targets != 0 {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	m.submitCoins(ids)
}

// submitCoins submits those of ids that need a repair.
func (m *Manager) submitCoins(ids []coin.ID) {
	var submissions []Submission
	for _, id := range ids {
		if found := (*walletHoldings)(m).FindCoin(id); found.Targets != 0 && m.isRequested(id) {
			found.Account = m.membership.account
			submissions = append(submissions, Submission{found, m.verifier.rpc.Engine.Ledger.IsSent(id), m.isAwaited(id)})
		}
	}
	if len(submissions) > 0 {
		m.membership.group.SubmitCoins(submissions)
	}
}

// isSubmitted reports whether coin id waits for the Group to repair it on one of targets.
func (m *Manager) isSubmitted(id coin.ID, targets quorum.Set) bool {
	return (*walletHoldings)(m).FindCoin(id).Targets&targets != 0
}

func (m *Manager) findProgressingTargets() quorum.Set {
	if m.membership != nil {
		return m.membership.group.GetProgressingTargets()
	}
	return m.scheduler.FindProgressingTargets()
}

// Confirmation says that Versions passed on Server at Stamp, when the Group had applied RecoveryCount of its horizons.
type Confirmation struct {
	Versions      []coin.Version
	Server        coin.ServerIndex
	Stamp         replica.Stamp
	RecoveryCount uint32
}

// ConfirmRepairs stores what the Group has confirmed. If it has applied a horizon since, the coins are submitted again.
func (m *Manager) ConfirmRepairs(c Confirmation) {
	//safeguard:true host-confirmation-from-before-recovery-confirms-nothing
	if c.RecoveryCount == m.membership.group.GetView().RecoveryCounts[c.Server] {
		(*walletHoldings)(m).ConfirmCoins(c.Server, c.Versions, c.Stamp)
	} else {
		m.ScheduleRepair(quorum.Set(0).With(c.Server))
	}
}

// RecheckCoins takes back versions, which the Group could not repair. It stores
// servers as unconfirmed for them, without waiting for the sync, and checks them.
// If they areSpent, it leaves the sent ones to the check for claims.
func (m *Manager) RecheckCoins(versions []coin.Version, servers quorum.Set, areSpent bool) {
	e := m.verifier.rpc.Engine
	var entries []ledger.Entry
	var ids []coin.ID
	for _, version := range versions {
		isClaimed := areSpent && e.Ledger.IsSent(version.Coin)
		if e.Ledger.IsHeld(version) && !isClaimed {
			entries, ids = e.Ledger.AppendConfirmation(entries, version, 0, 0, servers), append(ids, version.Coin)
		}
	}
	//safeguard:drop host-stores-refused-coin-in-its-account
	e.Commit(entries, nil)
	if m.scheduler.rpc.Engine.IsRepairing {
		// The Group may have met a wrong AN.
		m.verifier.rpc.SuspectsNumbers = m.verifier.rpc.SuspectsNumbers || !areSpent
		m.verifier.checkRefusedCoins(ids, rpc.Path{})
		m.handleProgress(0, nil)
	}
}

// ObservePayment is Group.ObservePayment. It does nothing in a single wallet.
func (m *Manager) ObservePayment(delay time.Duration) {
	if m.membership != nil {
		m.membership.group.ObservePayment(delay)
	}
}
