package repair

import (
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

const (
	// A sent coin is checked for its claim after minClaimDelay, then at four times the last delay.
	minClaimDelay = 5 * time.Second
	maxClaimDelay = 10 * time.Minute
	// auditInterval is the shortest time between checks of every coin on every server.
	auditInterval = 6 * time.Hour
)

// monitor runs the periodic checks of a started wallet: for claims of sent coins, and the audit.
type monitor struct {
	*components
	claimTimer      *engine.Timer
	claimCheckCount int32
	// dueServers holds the servers whose latest stamp makes the audit due.
	dueServers quorum.Set
	isAuditing bool
}

// scheduleClaimCheck checks the sent coins after the delay for the given number of earlier checks.
func (m *monitor) scheduleClaimCheck(checkCount int32) {
	if !m.engine.IsStarted || m.engine.Ledger.CountSent() == 0 || m.claimTimer.IsPending() && m.claimCheckCount <= checkCount {
		return
	}
	m.claimTimer.Stop()
	m.claimCheckCount = checkCount
	m.claimTimer = m.engine.StartTimer(m.engine.ComputeBackoff(minClaimDelay, maxClaimDelay, 2*int(checkCount)), func() {
		servers := m.engine.Size.All()
		if checkCount == 0 && m.rpc.Serving.Len() > m.engine.Size.Quorum() {
			servers = m.rpc.ChooseServers(m.rpc.Serving, m.engine.Size.Quorum()+1)
		}
		m.scheduler.checkCoins(m.engine.Ledger.ListSentIDs(), servers, m.rpc.ChooseRelay(0), func() { m.scheduleClaimCheck(checkCount + 1) })
	})
}

// auditIfDue checks every coin on every server once the stamps of two servers have reached the stored
// due stamp. A horizon is only a hint, and the audit finds whatever a wrong one has hidden.
func (m *monitor) auditIfDue(server coin.ServerIndex, stamp replica.Stamp) {
	if !m.engine.IsStarted || m.isAuditing || stamp < m.engine.Ledger.GetAuditStamp() && m.engine.Ledger.GetAuditStamp()-stamp < replica.Stamp(2*auditInterval/replica.StampUnit) {
		m.dueServers = m.dueServers.Without(server)
		return
	}
	scheduleAudit := func() {
		if m.dueServers = 0; m.engine.IsStarted {
			m.engine.Commit([]ledger.Entry{{Kind: ledger.EntryAuditDue, Stamp: uint32(stamp) + uint32(m.engine.AddJitter(auditInterval)/replica.StampUnit)}}, nil)
		}
	}
	if m.engine.Ledger.GetAuditStamp() == 0 || m.engine.Ledger.CountHoldings() == 0 {
		scheduleAudit()
		return
	}
	if m.dueServers = m.dueServers.With(server); m.dueServers.Len() < 2 {
		return
	}
	m.isAuditing = true
	// An audit that fewer than a quorum answered stays due, and is repeated after the next poll.
	var audit *check.Check
	audit = m.scheduler.newCheck(m.engine.Ledger.ListHeldIDs(), m.engine.Size.All(), m.rpc.ChooseRelay(0), func() {
		if m.isAuditing = false; audit.Servers.Len() >= m.engine.Size.Quorum() {
			scheduleAudit()
		}
	})
	audit.Advance()
}
