package repair

import (
	"time"

	"example.com/lodestone/internal/client/audit"
	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/engine"
)

const (
	// A sent coin is checked for its claim after minClaimDelay, then at four times the last delay.
	minClaimDelay = 5 * time.Second
	// With its jitter and the duration of a check, maxClaimDelay stays within the documented 10 minutes.
	maxClaimDelay = 6 * time.Minute
	// maxClaimPostponementSeconds ends the postponement of a check in an overload, which may be the word of one server.
	maxClaimPostponementSeconds = 120
)

// monitor runs the periodic checks of a started wallet: for claims of sent coins, and the audit.
type monitor struct {
	verifier        *verifier
	claimTimer      *engine.Timer
	audits          audit.Schedule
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

// HasCoins implements audit.Auditor.
func (m *monitor) HasCoins() bool { return m.verifier.rpc.Engine.Ledger.CountHoldings() > 0 }

// AuditCoins implements audit.Auditor.
func (m *monitor) AuditCoins(done func(isComplete bool)) {
	caller, e := m.verifier.rpc, m.verifier.rpc.Engine
	var k *check.Check
	k = m.verifier.newCheck(e.Ledger.ListHeldIDs(), e.Size.All(), caller.ChooseRelay(0), func() {
		done(k.Servers.Len() >= e.Size.Quorum())
	})
	k.Advance()
}
