package transfer

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/step"
)

// maxCertificateAge is the time since the latest certificate for which a server expects further ones.
const maxCertificateAge = 5 * ProposalInterval

// certificateWaiter is a call that waits for the records of its coins to pass versions.
type certificateWaiter struct {
	call     *step.Call
	versions []coin.Version
}

// certificateWait holds the ballots that need a vote of this server to be confirmed. Every server gets the same
// ballot, so their queries take 1,200 messages, where the coordinator's batch takes 72 (journal/payment-cpu.md).
type certificateWait struct {
	waiters   []certificateWaiter
	coinCount int
	// expectedUntil is maxCertificateAge after the latest certificate.
	expectedUntil time.Duration
}

// canAwaitCertificate reports whether ballot is, or spends, the uncontested vote in state.
func canAwaitCertificate(state *replica.State, ballot *replica.Ballot) bool {
	if state.Fenced || !state.HasVote || state.Round != 0 || ballot.Round != 0 {
		return false
	}
	return ballot.Generation == state.Record.Generation+1 || ballot.Generation == state.Record.Generation && ballot.Tag == state.Vote
}

// awaitCertificate defers c until the votes on versions are confirmed or its deadline has passed, then dispatches it again.
// It returns false if c must not wait.
func (v *Service) awaitCertificate(s *step.Step, c *step.Call, versions []coin.Version, hasFastQuorum bool) bool {
	w, isOverloaded := &v.certificateWait, v.load.isOverloaded(s.Now)
	if c.CertificateDeadline == 0 && (s.Now < w.expectedUntil || isOverloaded) {
		timeout := min(v.replies.computeTimeout(v.findAnsweringPeers()), proposalTimeout+v.replies.quorumRoundTrip)
		// Locks take a second batch, and no query follows in an overload.
		if !hasFastQuorum || isOverloaded {
			timeout *= 2
		}
		c.CertificateDeadline = s.Now + timeout
	}
	if s.Now >= c.CertificateDeadline || c.QueryCount > 0 || w.coinCount > maxQueryCoins {
		return false
	}
	w.waiters, w.coinCount = append(w.waiters, certificateWaiter{c, versions}), w.coinCount+len(c.Request.Coins)
	if !isOverloaded {
		v.certifier.expedite(versions)
	}
	return true
}

// handleCertificate follows the use of a certificate.
func (v *Service) handleCertificate(s *step.Step) {
	v.certificateWait.expectedUntil = s.Now + maxCertificateAge + certificateRoundTrips*v.replies.quorumDelay
	v.releaseCertificateWaiters(s, func(waiter certificateWaiter) bool {
		return !slices.ContainsFunc(waiter.versions, func(version coin.Version) bool {
			generation, _, _ := v.store.GetSummary(version.Coin)
			return generation == version.Generation
		})
	})
}

// releaseCertificateWaiters dispatches the calls for which isDue is true.
func (v *Service) releaseCertificateWaiters(s *step.Step, isDue func(certificateWaiter) bool) {
	w := &v.certificateWait
	var due []*step.Call
	w.waiters = slices.DeleteFunc(w.waiters, func(waiter certificateWaiter) bool {
		if !isDue(waiter) {
			return false
		}
		due, w.coinCount = append(due, waiter.call), w.coinCount-len(waiter.call.Request.Coins)
		return true
	})
	for _, c := range due {
		v.ServeVote(s, c)
	}
}
