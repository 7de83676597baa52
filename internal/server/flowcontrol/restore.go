package flowcontrol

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
func (c *Controller) noteRenewal(s *subscription) {
	if s.isRestored {
		// Its entry among the restored subscriptions must not keep it out of a faster queue.
		s.queued = s.queued.Without(c.self)
		for s.isRestored, s.hasFailed = false, false; s.grants != nil; {
			c.removeGrant(s.grants)
		}
	}
	if s.partnerProcess = c.view.Processes[s.partner]; c.hasPartnerRestarted(s) {
		s.partnerProcess = 0
	}
	if !s.isUnjournaled && len(c.unjournaled) < maxSubscriptions {
		s.isUnjournaled, c.unjournaled = true, append(c.unjournaled, s)
	}
}

// TakeRecords appends a record of each subscription that was renewed since the last call to buffer.
// The records contain reply keys. A subscription over TCP has none, since it ends with its connection.
func (c *Controller) TakeRecords(buffer []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.unjournaled {
		if s.isUnjournaled = false; s.endpoint.Stream == 0 {
			buffer = appendRecord(buffer, s)
		}
	}
	c.unjournaled = nil
	return buffer
}

// RestoreRecords adds the subscriptions of records, which an earlier process took, and returns how many.
// It skips damaged records and wallets that have polled since. The newest records must be restored first,
// and are last within records.
func (c *Controller) RestoreRecords(records []byte, now time.Duration) (addedCount int) {
	for end := len(records) - len(records)%RecordSize; end > 0; {
		c.mutex.Lock()
		for start := max(end-restoreBatchSize*RecordSize, 0); end > start; end -= RecordSize {
			if parsed, ok := parseRecord(records[end-RecordSize : end]); ok && c.restoreSubscription(&parsed, now) {
				addedCount++
			}
		}
		c.mutex.Unlock()
	}
	return addedCount
}

// restoreSubscription adds parsed, unless its key coin has a renewed subscription, one of the same subscriber, or two.
func (c *Controller) restoreSubscription(parsed *subscription, now time.Duration) bool {
	if first := c.subscriptions.byKeyCoin[parsed.keyCoin]; first != nil && (!first.isRestored || first.subscriber == parsed.subscriber || first.twin != nil) {
		return false
	}
	s := c.subscriptions.findOrAdd(parsed.keyCoin, parsed.subscriber)
	if s == nil {
		return false
	}
	parsed.twin = s.twin
	*s = *parsed
	s.isRestored, s.polledAt, s.pending = true, now, quorum.Set(0).With(c.self)
	s.remainingBytes = wire.MaxAmplification * wire.MinPollSize
	c.enqueuePending(s, s.getPriority(), now)
	return true
}

// hasPartnerRestarted reports whether the wallet's other server may have lost its subscription since the poll of s.
func (c *Controller) hasPartnerRestarted(s *subscription) bool {
	if s.isRestored {
		return c.view.Processes[s.partner] != s.partnerProcess
	}
	return c.restartedAt[s.partner] > max(s.polledAt-pollSkew, 0)
}
