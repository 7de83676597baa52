package repair

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client/audit"
	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/claim"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/protocol/coin"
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
	e := m.verifier.rpc.Engine
	if observer, isScheduled := e.Config.Observer.(claim.Observer); isScheduled {
		observer.ObserveClaimableCoins(claim.KindSent)
		return
	}
	if !e.IsStarted || e.Ledger.CountSent() == 0 || m.claimTimer.IsPending() && m.claimCheckCount <= checkCount {
		return
	}
	m.claimCheckCount = checkCount
	m.startClaimTimer(e.ComputeBackoff(claim.MinDelay, claim.MaxDelay, 2*int(checkCount)))
}

func (m *monitor) startClaimTimer(delay time.Duration) {
	m.claimTimer.Stop()
	m.claimWaitSeconds += uint16(delay / time.Second)
	m.claimTimer = m.verifier.rpc.Engine.StartTimer(delay, m.handleClaimTimer)
}

// handleClaimTimer asks one server for the load first, since a payer that only sends has no recent reply.
func (m *monitor) handleClaimTimer() {
	caller, e := m.verifier.rpc, m.verifier.rpc.Engine
	if e.Ledger.CountSent() == 0 || !(claim.Task{WaitSeconds: m.claimWaitSeconds}).MayPostpone() {
		m.checkClaims(m.claimCheckCount)
		return
	}
	checkCount := m.claimCheckCount
	// The lowest ID does not depend on the order of a map, so a simulation replays exactly.
	probedID := slices.Min(e.Ledger.ListSentIDs())
	caller.ProbeLoad(e.Ledger.ListVersions([]coin.ID{probedID})[0], func(isOverloaded bool) {
		switch waitTime := time.Duration(m.claimWaitSeconds) * time.Second; {
		case !e.IsStarted:
		case !isOverloaded:
			m.checkClaims(checkCount)
		case !m.claimTimer.IsPending():
			// The postponed checks of all wallets are spread over a time that grows with the overload.
			m.startClaimTimer(claim.MinDelay + e.DrawDuration(min(2*waitTime, claim.MaxPostponement-waitTime)))
		}
	})
}

func (m *monitor) checkClaims(checkCount uint8) {
	caller, e := m.verifier.rpc, m.verifier.rpc.Engine
	m.claimWaitSeconds = 0
	if e.Ledger.CountSent() > 0 {
		claim.CheckCoins(caller, m.verifier, claim.KindSent, checkCount == 0, func() bool { return !e.IsStarted },
			func() { m.scheduleClaimCheck(min(checkCount+1, claim.MaxCheckCount)) })
	}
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
	k.VerifiesNumbers = true
	k.Advance()
}
