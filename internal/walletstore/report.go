package walletstore

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// ReportState says whether the outcome of an operation without a key has reached its caller. The values are part of the stored format.
type ReportState uint8

// The report states.
const (
	// ReportNotDue is the state after the report, and that of an operation whose caller can read it by its key.
	ReportNotDue ReportState = iota
	// ReportDue means that no call has returned the final outcome.
	ReportDue
	// DeliveryDue means that no call has written the final outcome to its output.
	DeliveryDue
	// ResumeDue is DeliveryDue for a transfer that was delivered as pending, or that a resume has taken up. A resume reports it too.
	ResumeDue
	reportStateLimit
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
func (o *Operation) inferReportState() ReportState {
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
func (o *Operation) convertReportState() {
	o.ReportState = o.inferReportState()
	if o.isStateInferred = o.ReportState != ReportNotDue; o.isStateInferred && o.Kind == KindSend {
		o.RequestDigest, _ = hex.DecodeString(o.Key[len(o.Key)-2*SendDigestSize:]) // The pattern admits only hexadecimal digits.
	}
}

// listStoredTerms returns those of listHeadTerms that the index has for the row from which o was read.
func (o *Operation) listStoredTerms() []string {
	if !o.isStateInferred {
		return o.listHeadTerms()
	}
	hasRequestTerm := o.StatusCounts[StatusOpen] > 0 && (o.Key == "" || o.Kind == KindReceive)
	return slices.DeleteFunc(o.listHeadTerms(), func(term string) bool {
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
		if operation.isStateInferred {
			s.inferredIDs = append(s.inferredIDs, operation.ID)
		}
	}
	return err
}

func (c *keyChange) apply(operation *Operation) {
	switch {
	case c.requestDigest != nil:
		operation.RequestDigest = c.requestDigest
	case !c.isResume:
		operation.setKey(c.key)
	case operation.ReportState != ReportNotDue:
		operation.ReportState = ResumeDue
	}
}

// setKey gives o a key of its caller, or none. Only a pending transfer then still awaits a report.
func (o *Operation) setKey(key string) {
	if o.Key, o.ReportState = key, ReportNotDue; key == "" {
		o.ReportState = o.inferReportState()
	}
}

// leaveReportToOriginal changes o, which comes from a backup, so that the restored wallet does not report
// what the original may have reported since. The coins that are still open get new memos, and so go to only one of the two.
func (o *Operation) leaveReportToOriginal() {
	if o.ReportState == ReportNotDue {
		return
	}
	if o.StatusCounts[StatusOpen] == 0 || o.Kind == KindSend {
		o.setKey("")
		return
	}
	for index, item := range o.Coins {
		if o.Kind == KindReceive && item.Status == StatusSaved {
			o.Coins[index].Status = StatusAdopted
		}
	}
	o.recountStatuses()
}

// leaveReportsToLostCommits applies leaveReportToOriginal to an older copy of the database. It returns the intents of
// the unreported receives with new memos. A receive with a key keeps its memos, since only that key reports it.
func (t transaction) leaveReportsToLostCommits(number walletNumber, h *header) ([]client.Entry, error) {
	ids := slices.Concat(t.listIndexedIDs(number, termOpen), t.listIndexedIDs(number, termTemporaryKey))
	operations, err := t.findOperations(number, termUnreported, ids...)
	isReceived := map[coin.Version]bool{}
	for _, stored := range operations {
		operation := trackStored(stored)
		operation.leaveReportToOriginal()
		for _, version := range operation.ListOpenVersions() {
			isReceived[version] = isReceived[version] || operation.Kind == KindReceive
		}
		err = cmp.Or(err, t.putOperation(number, operation))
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
func (s *Store) MarkReported(ids []uint64) error { return s.changeKeys(ids, keyChange{}) }

// MarkResumed durably gives the state ResumeDue to those of the operations ids that are still unreported.
func (s *Store) MarkResumed(ids []uint64) error { return s.changeKeys(ids, keyChange{isResume: true}) }

// SetRequestDigest durably gives operation id the request digest that data of version 1 or 2 lacks.
func (s *Store) SetRequestDigest(id uint64, digest []byte) error {
	return s.changeKeys([]uint64{id}, keyChange{requestDigest: digest})
}

// changeKeys commits template for each of ids. Unlike a later Sync, its one callback cannot return ErrClosed for a change that Close commits.
func (s *Store) changeKeys(ids []uint64, template keyChange) error {
	if len(ids) == 0 {
		return nil
	}
	result := make(chan error, 1)
	s.enqueue(func(err error) { result <- err }, func() {
		for _, id := range ids {
			template.id = id
			s.queue.changes = append(s.queue.changes, change{keyChange: new(template)})
		}
	})
	return <-result
}
