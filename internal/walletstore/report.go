package walletstore

import (
	"cmp"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// hasReportStateFlag in the kind byte of an operation means that its ReportState follows.
const hasReportStateFlag = 0x80

// leaveReportsToLostCommits applies LeaveReportToOriginal to an older copy of the database. It returns the intents of
// the unreported receives with new memos. A receive with a key keeps its memos, since only that key reports it.
func (t transaction) leaveReportsToLostCommits(number walletNumber, h *header) ([]client.Entry, error) {
	operations, err := t.findOperations(number, termUnreported)
	isReceived := map[coin.Version]bool{}
	for _, operation := range operations {
		previous := *operation
		operation.LeaveReportToOriginal()
		for _, version := range operation.ListOpenVersions() {
			isReceived[version] = isReceived[version] || operation.Kind == KindReceive
		}
		err = cmp.Or(err, t.putOperation(number, operation, &previous))
	}
	if err != nil || len(isReceived) == 0 {
		return nil, err
	}
	entries, err := t.readEntries(number, h)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(replayEntries(&h.Seed, entries).BuildRecreationEntries(), func(entry client.Entry) bool {
		return entry.Kind != client.EntryIntent || !isReceived[entry.Version]
	}), nil
}

// ListUnreportedOperations returns, oldest first, the synced operations whose ReportState is not ReportNotDue.
func (s *Store) ListUnreportedOperations() ([]*Operation, error) {
	return s.findOperations(termUnreported)
}

// ListUnkeyedOperations returns, oldest first, the synced operations of kind and digest that have
// no key of their caller, and that are unreported or a pending transfer.
func (s *Store) ListUnkeyedOperations(kind OperationKind, digest []byte) ([]*Operation, error) {
	return s.findOperations(buildRequestTerm(kind, digest))
}
