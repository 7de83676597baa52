package subscription

import (
	"cmp"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// choosePollServer moves sub to another server than that of other if its own does not serve or is isolated,
// and reports
// whether it did. It prefers a server that has a key coin, since only that proves a coin.
func (s *Subscriber) choosePollServer(sub, other *subscription, cause pollCause) bool {
	hasKey := func(server coin.ServerIndex) bool {
		_, ok := s.rpc.ChooseKeyCoin(server)
		return ok || s.rpc.Engine.Config.IsHost
	}
	isIsolated := cause != causeTimeout && sub.isIsolated(s.rpc.Engine.Size)
	if sub.getLatestPoll() != nil && !sub.mustMove && !isIsolated && s.rpc.Serving.Has(sub.server) &&
		sub.server != other.server && hasKey(sub.server) {
		return false
	}
	candidates := s.rpc.Serving
	if isIsolated {
		candidates &^= sub.serving
		if candidates.Len() < len(s.subscriptions) {
			candidates = s.rpc.Engine.Size.All() &^ sub.serving
		}
	}
	healing := s.getAwaited() | s.scheduler.GetBusyTargets()
	if sub.mustMove {
		healing = healing.With(sub.server)
	}
	sub.mustMove, sub.serving, sub.cookie = false, 0, 0
	if candidates.Len() < len(s.subscriptions) {
		candidates = s.rpc.Engine.Size.All()
	}
	if other.getLatestPoll() != nil || other.isConfirmed() || sub != &s.subscriptions[0] {
		candidates = candidates.Without(other.server)
	}
	if sub.failureCount >= preferredServerAttempts*pollsPerServer {
		sub.server = s.rpc.ChooseServers(candidates, 1).First()
		return true
	}
	//safeguard:replace load-wallet-subscribes-to-no-target candidates&^healing, candidates) => candidates)
	candidates = cmp.Or(candidates&^healing, candidates)
	for sub.server = s.rpc.ChooseServers(candidates, 1).First(); candidates.Len() > 1 && !hasKey(sub.server); {
		candidates = candidates.Without(sub.server)
		sub.server = s.rpc.ChooseServers(candidates, 1).First()
	}
	return true
}

// noteServing applies the serving servers in a notice of server.
// Fewer than a quorum do not replace a quorum that a subscription's server hears.
func (s *Subscriber) noteServing(sub *subscription, server coin.ServerIndex, notice *wire.Notice) {
	size := s.rpc.Engine.Size
	if server == sub.server {
		sub.serving = notice.Serving.With(server) & size.All()
	}
	if notice.Serving.Len() >= size.Quorum() ||
		max(s.subscriptions[0].serving.Len(), s.subscriptions[1].serving.Len()) < size.Quorum() {
		s.rpc.Serving = notice.Serving & size.All()
	}
}

// findServing returns the servers that serve by the word of either subscription's server.
func (s *Subscriber) findServing() quorum.Set {
	return s.subscriptions[0].serving | s.subscriptions[1].serving
}

// FindRepairable returns the servers of findServing that a run without a notice may have as its target. While they
// are too few for a repair, it omits those whose runs have recently failed.
func (s *Subscriber) FindRepairable() quorum.Set {
	servers := s.findServing()
	if servers.Len() <= s.rpc.Engine.Size.Quorum() {
		servers &^= s.scheduler.GetFailingTargets()
	}
	return servers
}

// noteHealingServers makes the next poll leave the servers of recoveries that the wallet has not handled yet,
// except those of kept.
func (s *Subscriber) noteHealingServers(recoveries []wire.Recovery, kept quorum.Set) {
	for _, recovery := range recoveries {
		for index := range s.subscriptions {
			if sub := &s.subscriptions[index]; sub.server == recovery.Server && !kept.Has(sub.server) &&
				recovery.To > s.rpc.Engine.Ledger.GetHandled(sub.server) {
				sub.mustMove = true
			}
		}
	}
}
