package engine

import "example.com/lodestone/internal/client/ledger"

// GapObserver is an Observer that also learns of each gap that the wallet notices by itself.
type GapObserver interface {
	// ObserveGap runs under the Client's lock. The wallet then has an unfinished restore, which its driver must finish.
	ObserveGap()
}

// DrawRestoreID returns the ID for a new gap.
func (e *Engine) DrawRestoreID() ledger.RestoreID { return ledger.RestoreID(max(e.DrawSecret(), 1)) }

// applyEvidence applies and returns the entry, if any, that follows from the strongest evidence of one commit.
func (e *Engine) applyEvidence(evidence ledger.Evidence) []ledger.Entry {
	var entry ledger.Entry
	switch gap := e.Ledger.GetGap(); {
	case evidence == ledger.EvidenceNewGap:
		entry = ledger.BuildGapEntry(e.DrawRestoreID(), ledger.CauseUnexplainedTransfer)
		if observer, ok := e.Config.Observer.(GapObserver); ok {
			observer.ObserveGap()
		}
	case evidence == ledger.EvidenceKnownGap && gap.Cause == ledger.CauseCopy:
		gap.Cause = ledger.CauseOlderCopy
		entry = gap.BuildStateEntry()
	default:
		return nil
	}
	e.Ledger.Apply(&entry)
	return []ledger.Entry{entry}
}
