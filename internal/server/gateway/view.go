package gateway

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// sweepBatchSize is how many subscriptions one Tick adapts to a new View. Ballots wait for the lock meanwhile.
const sweepBatchSize = 2048

// View is the public part of a server's picture of the fleet. It is never modified.
type View struct {
	// Version grows with each View.
	Version uint64
	Epoch   quorum.Epoch
	// Live holds the servers with a recent heartbeat, and Serving those of them that serve.
	Live, Serving quorum.Set
	// Processes identifies each server's process, and Incarnations holds its highest established incarnation number.
	Processes    [coin.MaxServers]uint64
	Incarnations [coin.MaxServers]uint32
	// Set holds the incarnations from which horizons are computed.
	Set []replica.Incarnation
}

func (v *View) sumIncarnations() (sum uint32) {
	for _, number := range v.Incarnations {
		sum += number
	}
	return sum
}

// describeRecovery returns the recoveries of server since incarnation number from.
func (v *View) describeRecovery(server coin.ServerIndex, from uint32) wire.Recovery {
	to := v.Incarnations[server]
	return wire.Recovery{Server: server, From: from, To: to, Horizon: replica.FindHorizon(v.Set, server, from, to)}
}

// BuildNotice returns the part of the answer to poll that needs no subscription.
func (v *View) BuildNotice(poll *wire.Poll, size quorum.Size) *wire.Notice {
	notice := &wire.Notice{Serving: v.Serving, Sequence: poll.Sequence}
	for server := range size.All().Members() {
		if from := poll.Handled[server]; from < v.Incarnations[server] {
			notice.Recoveries = append(notice.Recoveries, v.describeRecovery(server, from))
		}
	}
	return notice
}

// applyView starts a sweep of the subscriptions if view has a recovery, a restart, or other serving servers.
func (g *Gateway) applyView(view *View, now time.Duration) {
	previous := g.view
	if view.Version <= previous.Version {
		return
	}
	g.view = view
	hasChanged := view.Serving != previous.Serving
	for server := range g.size.All().Members() {
		if previous.Processes[server] != 0 && previous.Processes[server] != view.Processes[server] {
			g.restartedAt[server], hasChanged = now, true
		}
		if t, from := &g.targets[server], previous.Incarnations[server]; from < view.Incarnations[server] {
			// The subscriptions that the sweep has not reached must hear of both recoveries.
			if t.isRecoveryUnswept {
				from = t.recovery.From
			}
			t.recovery, t.recoveredIn, t.isRecoveryUnswept = view.describeRecovery(server, from), view.Version, true
			t.recoveredAt, hasChanged = now, true
		}
	}
	if hasChanged {
		g.unswept = g.subscriptions.all
		g.hasGainedPeers = g.hasGainedPeers || view.Serving&^previous.Serving != 0
	}
}

// sweepSubscriptions continues the sweep, or else removes some expired subscriptions.
func (g *Gateway) sweepSubscriptions(now time.Duration) {
	var recovered quorum.Set
	for server := range g.size.All().Members() {
		if g.targets[server].isRecoveryUnswept {
			recovered = recovered.With(server)
		}
	}
	count := min(len(g.unswept), sweepBatchSize)
	for _, s := range g.unswept[:count] {
		g.sweepSubscription(s, recovered, now)
	}
	g.unswept = g.unswept[count:]
	if len(g.unswept) > 0 {
		return
	}
	for server := range recovered.Members() {
		g.targets[server].isRecoveryUnswept = false
	}
	g.unswept, g.hasGainedPeers = nil, false
	if g.view.Serving.Len() < g.size.FastQuorum() {
		g.disruptedAt = now
	}
	g.subscriptions.expire(g.disruptedAt, now, func(s *subscription) { g.resetSubscription(s, now) })
}

// sweepSubscription queues s for the recoveries that put it at risk, and for its pending targets if its primary is
// lost. When peers return, it also queues the repeated notices, since this relay may have been cut off from s too.
func (g *Gateway) sweepSubscription(s *subscription, recovered quorum.Set, now time.Duration) {
	var atRisk quorum.Set
	for server := range recovered.Members() {
		t := &g.targets[server]
		//safeguard:false recovery-pushed-to-wallets
		if !s.isRestored && s.viewVersion < t.recoveredIn && s.stamps.IsAtRisk(server, t.recovery.Horizon) {
			atRisk = atRisk.With(server)
		}
	}
	s.viewVersion = g.view.Version
	s.pending, s.pushable, s.unconfirmed = s.pending|atRisk, s.pushable|atRisk, s.unconfirmed|atRisk
	s.claimed &^= atRisk
	g.extendClaim(s, atRisk)
	if s.queued&atRisk != 0 {
		s.leaveQueues()
	}
	for r := s.repairs; r != nil; r = r.next {
		if atRisk.Has(r.target) || g.hasGainedPeers && r.isBackingOff() {
			g.setState(r, stateRemoved, now)
		}
	}
	g.queueSubscription(s, priorityLarge)
}
