package subscription

import (
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// The host keeps a journal of renewals, so that a later process of this server can reach the
// subscribers. That process does not know which repairs they need. While a wallet's other server
// still has its subscription, it does nothing. Otherwise it spends a credit on asking for a poll.

// restoreBatchSize is how many records RestoreRecords handles in one hold of the lock.
const restoreBatchSize = 512

// noteRenewal ends the restored state of s, and queues it for the journal.
func (v *Service) noteRenewal(s *subscription) {
	if s.isRestored {
		for s.isRestored = false; s.grants != nil; {
			v.removeGrant(s.grants)
		}
	}
	if s.partnerProcess = v.view.Processes[s.partner]; v.hasPartnerRestarted(s) {
		s.partnerProcess = 0
	}
	if !s.isUnjournaled && len(v.unjournaled) < maxSubscriptions {
		s.isUnjournaled, v.unjournaled = true, append(v.unjournaled, s)
	}
}

// TakeRecords appends a record of each subscription that was renewed since the last call to buffer.
// The records contain reply keys. A subscription over TCP has none, since it ends with its connection.
func (v *Service) TakeRecords(buffer []byte) []byte {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, s := range v.unjournaled {
		if s.isUnjournaled = false; s.path.Endpoint.Stream == 0 {
			buffer = appendRecord(buffer, s)
		}
	}
	v.unjournaled = nil
	return buffer
}

// RestoreRecords adds the subscriptions of records, which an earlier process took, and returns how many.
// It skips damaged records and wallets that have polled since. The newest records must be restored first,
// and are last within records.
func (v *Service) RestoreRecords(records []byte, now time.Duration) (addedCount int) {
	for end := len(records) - len(records)%RecordSize; end > 0; {
		v.mutex.Lock()
		for start := max(end-restoreBatchSize*RecordSize, 0); end > start; end -= RecordSize {
			if parsed, ok := parseRecord(records[end-RecordSize : end]); ok && v.restoreSubscription(&parsed, now) {
				addedCount++
			}
		}
		v.mutex.Unlock()
	}
	return addedCount
}

// restoreSubscription adds parsed, unless its key coin has a renewed subscription, one of the same subscriber, or two.
func (v *Service) restoreSubscription(parsed *subscription, now time.Duration) bool {
	if first := v.subscriptions.byKeyCoin[parsed.keyCoin]; first != nil && (!first.isRestored || first.subscriber == parsed.subscriber || first.twin != nil) {
		return false
	}
	s := v.subscriptions.findOrAdd(parsed.keyCoin, parsed.subscriber)
	if s == nil {
		return false
	}
	parsed.twin = s.twin
	*s = *parsed
	s.isRestored, s.polledAt, s.pending = true, now, quorum.Set(0).With(v.self)
	s.path.Renew(s.path.Endpoint, s.path.Client, wire.MinPollSize)
	v.queueGrants(s, priorityNormal)
	return true
}

// hasPartnerRestarted reports whether the wallet's other server may have lost its subscription since the poll of s.
func (v *Service) hasPartnerRestarted(s *subscription) bool {
	if s.isRestored {
		return v.view.Processes[s.partner] != s.partnerProcess
	}
	return v.restartedAt[s.partner] > max(s.polledAt-pollSkew, 0)
}
