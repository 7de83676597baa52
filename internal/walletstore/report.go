package walletstore

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

// hasReportStateFlag in the kind byte of an operation means that its ReportState follows.
const hasReportStateFlag = 0x80

// SendDigestSize is the size of the request digest of a send with DeliveryDue.
const SendDigestSize = 8

// commandKeyPatterns match the keys that commands gave themselves before a ReportState was stored. That of a send ends with its digest.
var commandKeyPatterns = map[OperationKind]*regexp.Regexp{
	KindSend:    regexp.MustCompile(`^unfinished-send-[0-9a-f]{16}$`),
	KindReceive: regexp.MustCompile(`^unfinished-payment-sha256-[0-9a-f]{32}$`),
	KindMint:    regexp.MustCompile(`^unfinished-mint-[1-9][0-9]*$`),
}

// inferReportState returns the state that a record of o without a ReportState stands for.
func inferReportState(o *Operation) ReportState {
	switch pattern := commandKeyPatterns[o.Kind]; {
	case pattern != nil && strings.HasPrefix(o.Key, TemporaryKeyPrefix) && pattern.MatchString(o.Key):
		if o.Kind == KindReceive && o.StatusCounts[StatusOpen] > 0 {
			return ResumeDue // Its command may have printed it as pending.
		}
		return DeliveryDue
	case o.Key == "" && o.StatusCounts[StatusOpen] > 0 && o.Kind != KindSend && o.Kind != KindRotate:
		return ReportDue
	default:
		return ReportNotDue
	}
}

// convertReportState completes o, whose record has no ReportState.
func convertReportState(o *Operation) {
	o.ReportState = inferReportState(o)
	if o.IsStateInferred = o.ReportState != ReportNotDue; o.IsStateInferred && o.Kind == KindSend {
		o.RequestDigest, _ = hex.DecodeString(o.Key[len(o.Key)-2*SendDigestSize:]) // The pattern admits only hexadecimal digits.
	}
}

// listStoredTerms returns those of listHeadTerms that the index has for the row from which o was read.
func listStoredTerms(o *Operation) []string {
	if !o.IsStateInferred {
		return listHeadTerms(o)
	}
	hasRequestTerm := o.StatusCounts[StatusOpen] > 0 && (o.Key == "" || o.Kind == KindReceive)
	return slices.DeleteFunc(listHeadTerms(o), func(term string) bool {
		return term == termUnreported || !hasRequestTerm && term == buildRequestTerm(o.Kind, o.RequestDigest)
	})
}

// loadInferredIDs sets s.inferredIDs. open holds the operations with an open coin.
func (s *Store) loadInferredIDs(t transaction, open []*Operation) (err error) {
	var temporary []*Operation
	if s.Name == "" { // No command opens a hosted wallet.
		temporary, err = t.findOperations(s.number, termTemporaryKey)
	}
	for _, operation := range slices.Concat(open, temporary) {
		if operation.IsStateInferred {
			s.inferredIDs = append(s.inferredIDs, operation.ID)
		}
	}
	return err
}

// leaveReportsToLostCommits applies LeaveReportToOriginal to an older copy of the database. It returns the intents of
// the unreported receives with new memos. A receive with a key keeps its memos, since only that key reports it.
func (t transaction) leaveReportsToLostCommits(number walletNumber, h *header) ([]client.Entry, error) {
	ids := slices.Concat(t.listIndexedIDs(number, termOpen), t.listIndexedIDs(number, termTemporaryKey))
	operations, err := t.findOperations(number, termUnreported, ids...)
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
	return s.findOperations(termUnreported, s.inferredIDs...)
}

// ListUnkeyedOperations returns, oldest first, the synced operations of kind and digest that have
// no key of their caller, and that are unreported or a pending transfer.
func (s *Store) ListUnkeyedOperations(kind OperationKind, digest []byte) ([]*Operation, error) {
	return s.findOperations(buildRequestTerm(kind, digest), s.inferredIDs...)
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

// SetRequestDigest durably gives operation id the request digest that data of version 1 or 2 lacks.
func (s *Store) SetRequestDigest(id uint64, digest []byte) error {
	return s.changeKeys([]uint64{id}, operation.Change{NewDigest: digest})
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
