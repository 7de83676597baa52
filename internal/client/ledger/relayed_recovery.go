package ledger

import (
	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// Any number of separate relays may lie, so a number that one has stated verifies no other statement, and polls of
// servers omit it. It shares the map of the servers' statements, which keeps a Client within its size class.
const (
	relayedOffset = coin.MaxServers
	// relayReporter is no server.
	relayReporter = coin.MaxServers
)

// getRelayed returns what a separate relay has stated of server.
func (l *Ledger) getRelayed(server coin.ServerIndex) tentativeRecovery {
	return l.tentative[relayedOffset+server]
}

func (l *Ledger) forgetRelayed(server coin.ServerIndex) {
	lazymap.Delete(&l.tentative, relayedOffset+server)
}

// ListHandledForRelay is ListHandledFor for a poll of a separate relay.
func (l *Ledger) ListHandledForRelay() [coin.MaxServers]uint32 {
	handled := l.handled
	for key, tentative := range l.tentative {
		if key >= relayedOffset {
			handled[key-relayedOffset] = max(handled[key-relayedOffset], tentative.number)
		}
	}
	return handled
}

// AcceptRelayedRecovery is AcceptRecovery for the notice of a separate relay. It raises no stored number.
func (l *Ledger) AcceptRelayedRecovery(recovery wire.Recovery, epoch quorum.Epoch) (entries []Entry, isComplete bool) {
	server := recovery.Server
	stored, known := l.handled[server], l.ListHandledForRelay()[server]
	if recovery.To <= known {
		return nil, true
	}
	if recovery.From != known && recovery.From != stored {
		return nil, false
	}
	lazymap.Put(&l.tentative, relayedOffset+server,
		tentativeRecovery{epoch: epoch, number: recovery.To, horizon: recovery.Horizon, reporter: relayReporter})
	tentative := l.tentative[server]
	if tentative.number == recovery.To && tentative.epoch == epoch && tentative.horizon <= recovery.Horizon {
		return nil, true
	}
	return []Entry{{Kind: EntryRecovery, Server: server, Incarnations: stored, Stamp: uint32(recovery.Horizon)}}, true
}

// isAppliedForRelay reports whether a relay's notice has already marked the coins that recovery puts at risk.
// A relay that states a number in advance cannot know its epoch.
func (l *Ledger) isAppliedForRelay(recovery wire.Recovery, epoch quorum.Epoch) bool {
	relayed := l.getRelayed(recovery.Server)
	//safeguard:replace relayed-recovery-needs-its-epoch relayed.epoch == epoch => true
	return relayed.number == recovery.To && relayed.epoch == epoch && relayed.horizon <= recovery.Horizon
}

// HasRelayedRecovery reports whether a separate relay has stated a number that two servers have not.
func (l *Ledger) HasRelayedRecovery() bool { return l.ListHandledForRelay() != l.handled }

// ForgetRelayedRecoveries precedes a new session with a relay, so that no false number outlasts one.
func (l *Ledger) ForgetRelayedRecoveries() {
	for server := range coin.ServerIndex(coin.MaxServers) {
		l.forgetRelayed(server)
	}
}
