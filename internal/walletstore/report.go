package walletstore

import (
	"cmp"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

// hasReportStateFlag in the kind byte of an operation means that its ReportState follows.
const hasReportStateFlag = 0x80

// SendDigestSize is the size of the request digest of a send with DeliveryDue.
const SendDigestSize = 8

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

// MarkReported durably gives the operations ids, none of which is a pending transfer or has a key of its caller,
// the state ReportNotDue. After [ErrClosed] it has changed nothing. A callback of Append must not call it.
func (s *Store) MarkReported(ids []uint64) error {
	return s.changeKeys(ids, operation.Change{NewKey: new("")})
}

// MarkResumed durably gives the state ResumeDue to those of the operations ids that are still unreported.
func (s *Store) MarkResumed(ids []uint64) error {
	return s.changeKeys(ids, operation.Change{IsResumed: true})
}

// changeKeys commits template for each of ids. Unlike a later Sync, its one callback cannot return ErrClosed for a change that Close commits.
func (s *Store) changeKeys(ids []uint64, template operation.Change) error {
	if len(ids) == 0 {
		return nil
	}
	result := make(chan error, 1)
	s.enqueue(func(err error) { result <- err }, func() {
		for _, id := range ids {
			template.ID = id
			s.queue.changes = append(s.queue.changes, change{Change: template})
		}
	})
	return <-result
}
