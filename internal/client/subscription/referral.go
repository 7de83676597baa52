package subscription

import (
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/wire"
)

// Only the primary subscription moves to a separate relay. The backup stays with a server of another operator,
// which takes over when it loses its own link to that relay. A relay's notice starts a repair, but only the backup
// and the referring server, whose referral lists the recoveries, count as the two servers that verify one.

// acceptsReferral is false during a repair, whose state is at the present gateway.
func (s *Subscriber) acceptsReferral() bool {
	return s.getAwaited()|s.scheduler.GetBusyTargets() == 0 && s.rpc.AcceptsReferral()
}

// needsServerNotice reports whether the wallet should ask for a new referral, to verify its relay's recoveries.
func (s *Subscriber) needsServerNotice() bool {
	return s.rpc.Engine.Ledger.HasRelayedRecovery() && s.getAwaited()|s.scheduler.GetBusyTargets() == 0
}

// handleReferral polls again after the referral in reply, since its server no longer has the subscription.
func (s *Subscriber) handleReferral(sub *subscription, k *rpc.Call, reply *wire.Reply) {
	if k != sub.getLatestPoll() || k.IsReleased() || !k.Request.Poll.AcceptsReferral {
		return
	}
	// A repair that the referral itself announces starts at the relay.
	isAccepted := s.acceptsReferral()
	//safeguard:replace referral-reports-recoveries s.scheduler.ApplyRecoveries(k.Server, false, reply) => true
	isComplete := s.scheduler.ApplyRecoveries(k.Server, false, reply)
	if isComplete && isAccepted && k == sub.getLatestPoll() {
		s.rpc.Engine.Ledger.ForgetRelayedRecoveries()
		s.rpc.FollowReferral(k.Server, reply.Notice.Referral)
	}
	sub.failureCount = 0
	s.poll(causeNews)
	// With the server's own stamp, a relay cannot postpone the audit beyond its session.
	s.scheduler.HandleStamp(k.Server, reply.Stamp)
}

// LeaveRelay moves the primary subscription from its separate relay to that relay's server.
// It reports whether there was such a relay.
func (s *Subscriber) LeaveRelay() bool {
	primary := &s.subscriptions[0]
	if !s.rpc.LeaveRelay(primary.server) {
		return false
	}
	primary.failureCount = 0
	s.poll(causeNews)
	s.scheduler.ProbeRelays()
	return true
}
