package engine

import (
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// RecoveryObserver is an Observer that also learns of each horizon that the wallet or host applies.
type RecoveryObserver interface {
	// ObserveRecovery runs under the Engine's lock, before the horizon is stored. now is the stamp of the notice.
	ObserveRecovery(recovery wire.Recovery, now replica.Stamp)
}

// ReportRecovery passes recovery to a RecoveryObserver if entries, from Ledger.AcceptRecovery, apply its horizon.
// A server's first incarnation is no recovery.
func (e *Engine) ReportRecovery(recovery wire.Recovery, now replica.Stamp, entries []ledger.Entry) {
	observer, isObserved := e.Config.Observer.(RecoveryObserver)
	if isObserved && recovery.To > 1 && len(entries) > 0 && entries[0].Kind == ledger.EntryRecovery {
		observer.ObserveRecovery(recovery, now)
	}
}
