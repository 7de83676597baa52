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
	// With its jitter and the duration of a check, maxClaimDelay stays within the documented 10 minutes.
	maxClaimDelay = 6 * time.Minute
	// maxClaimPostponementSeconds ends the postponement of a check in an overload, which may be the word of one server.
	maxClaimPostponementSeconds = 120
	// auditInterval is the shortest time between checks of every coin on every server.
	auditInterval = 6 * time.Hour
)

// monitor runs the periodic checks of a started wallet: for claims of sent coins, and the audit.
type monitor struct {
	verifier   *verifier
	claimTimer *engine.Timer
	// dueServers holds the servers whose latest stamp makes the audit due.
	dueServers      quorum.Set
	isAuditing      bool
	claimCheckCount uint8
	// claimWaitSeconds is the sum of the delays that have started since the last check for claims, also those that a send has cut short.
	claimWaitSeconds uint16
}

// scheduleClaimCheck checks the sent coins after the delay for the given number of earlier checks, or later in an overload.
func (m *monitor) scheduleClaimCheck(checkCount uint8) {
	caller, e := m.verifier.rpc, m.verifier.rpc.Engine
	if !e.IsStarted || e.Ledger.CountSent() == 0 || m.claimTimer.IsPending() && m.claimCheckCount <= checkCount {
		return
	}
	m.claimTimer.Stop()
	m.claimCheckCount = checkCount
	delay := e.ComputeBackoff(minClaimDelay, maxClaimDelay, 2*int(checkCount))
	m.claimWaitSeconds += uint16(delay / time.Second)
	m.claimTimer = e.StartTimer(delay, func() {
		if caller.Load.NeedsAdmission && m.claimWaitSeconds < maxClaimPostponementSeconds {
			m.scheduleClaimCheck(checkCount)
			return
		}
		m.claimWaitSeconds = 0
		servers := e.Size.All()
		if checkCount == 0 && caller.Serving.Len() > e.Size.Quorum() {
			servers = caller.ChooseKeyedServers(e.Size.Quorum() + 1)
		}
		m.verifier.checkCoins(e.Ledger.ListSentIDs(), servers, caller.ChooseRelay(0), func() { m.scheduleClaimCheck(min(checkCount+1, maxFailureCount)) })
	})
}

// auditIfDue checks every coin on every server once the stamps of two servers have reached the stored
// due stamp. A horizon is only a hint, and the audit finds whatever a wrong one has hidden.
func (m *monitor) auditIfDue(server coin.ServerIndex, stamp replica.Stamp) {
	caller, e := m.verifier.rpc, m.verifier.rpc.Engine
	if !e.IsStarted || m.isAuditing || stamp < e.Ledger.GetAuditStamp() && e.Ledger.GetAuditStamp()-stamp < replica.Stamp(2*auditInterval/replica.StampUnit) {
		m.dueServers = m.dueServers.Without(server)
		return
	}
	scheduleAudit := func() {
		if m.dueServers = 0; e.IsStarted {
			e.Commit([]ledger.Entry{{Kind: ledger.EntryAuditDue, Stamp: uint32(stamp) + uint32(e.AddJitter(auditInterval)/replica.StampUnit)}}, nil)
		}
	}
	if e.Ledger.GetAuditStamp() == 0 || e.Ledger.CountHoldings() == 0 {
		scheduleAudit()
		return
	}
	//safeguard:replace one-peer-stamp-starts-no-audit m.dueServers.Len() < 2 => m.dueServers.Len() < 1
	if m.dueServers = m.dueServers.With(server); m.dueServers.Len() < 2 {
		return
	}
	m.isAuditing = true
	// An audit that fewer than a quorum answered stays due, and is repeated after the next poll.
	var audit *check.Check
	audit = m.verifier.newCheck(e.Ledger.ListHeldIDs(), e.Size.All(), caller.ChooseRelay(0), func() {
		if m.isAuditing = false; audit.Servers.Len() >= e.Size.Quorum() {
			scheduleAudit()
		}
	})
	audit.Advance()
}
