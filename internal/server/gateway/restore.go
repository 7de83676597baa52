package gateway

import (
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// The driver keeps a journal of renewals, so that a later process of this server can reach the
// subscribers. That process does not know which repairs they need. While a wallet's other server
// still has its subscription, it does nothing. Otherwise it spends a credit on asking for a poll.

// restoreBatchSize is how many records RestoreRecords handles in one hold of the lock.
const restoreBatchSize = 512

// noteRenewal queues s for the journal.
func (g *Gateway) noteRenewal(s *subscription) {
	if s.partnerProcess = g.view.Processes[s.partner]; g.hasPartnerRestarted(s) {
		s.partnerProcess = 0
	}
	if !s.isUnjournaled && len(g.unjournaled) < maxSubscriptions {
		s.isUnjournaled, g.unjournaled = true, append(g.unjournaled, s)
	}
}

// TakeRecords appends a record of each subscription that was renewed since the last call to buffer.
// The records contain reply keys. A subscription over TCP has none, since it ends with its connection.
func (g *Gateway) TakeRecords(buffer []byte) []byte {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, s := range g.unjournaled {
		if s.isUnjournaled = false; s.path.Endpoint.Stream == 0 {
			buffer = appendRecord(buffer, s)
		}
	}
	g.unjournaled = nil
	return buffer
}

// RestoreRecords adds the subscriptions of records, which an earlier process took, and returns how many.
// It skips damaged records and wallets that have polled since. The newest records must be restored first,
// and are last within records.
func (g *Gateway) RestoreRecords(records []byte, now time.Duration) (addedCount int) {
	for end := len(records) - len(records)%RecordSize; end > 0; {
		g.mutex.Lock()
		for start := max(end-restoreBatchSize*RecordSize, 0); end > start; end -= RecordSize {
			if parsed, ok := parseRecord(records[end-RecordSize : end]); ok && g.restoreSubscription(&parsed, now) {
				addedCount++
			}
		}
		g.mutex.Unlock()
	}
	return addedCount
}

// restoreSubscription adds parsed, unless its key coin has a renewed subscription, one of the same subscriber, or two.
func (g *Gateway) restoreSubscription(parsed *subscription, now time.Duration) bool {
	if first := g.subscriptions.bySender[parsed.sender]; first != nil &&
		(!first.isRestored || first.subscriber == parsed.subscriber || first.twin != nil) {
		return false
	}
	s := g.subscriptions.findOrAdd(parsed.sender, parsed.subscriber)
	if s == nil {
		return false
	}
	parsed.twin = s.twin
	*s = *parsed
	s.isRestored, s.polledAt, s.pending = true, now, quorum.Set(0).With(g.self)
	s.path.Renew(s.path.Endpoint, s.path.Client, wire.MinPollSize)
	g.queueSubscription(s, priorityNormal)
	return true
}

// hasPartnerRestarted reports whether the wallet's other server may have lost its subscription since the poll of s.
// A keepalive proves nothing, since nothing repeats the one to that server.
func (g *Gateway) hasPartnerRestarted(s *subscription) bool {
	if s.isRestored {
		// A separate relay keeps its subscriptions while its server restarts.
		return s.partnerRelay == 0 && g.view.Processes[s.partner] != s.partnerProcess
	}
	return g.restartedAt[s.partner] > max(s.confirmedAt-pollSkew, 0)
}
