package client

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// scanWindow is how many ID ranges a scan has in flight.
	scanWindow = 8
	// unlabeledRangeSize is the size of a range of which every coin may be listed.
	unlabeledRangeSize = 1 << 16
)

// ScanError is an ErrNoQuorum of a scan that enough servers answered. Its value is the cause, as a clause.
type ScanError string

func (e ScanError) Error() string { return ErrNoQuorum.Error() + ": " + string(e) }

// Unwrap returns ErrNoQuorum.
func (ScanError) Unwrap() error { return ErrNoQuorum }

// scan finds the coins whose saved root derives from the seed, in ranges of coin IDs.
type scan struct {
	*operation
	progress func(done, total int)
	// template has the selection of every request, and the size of a range as its Count.
	template wire.ScanRequest
	// limit is the highest wire.ScanReply.Limit so far.
	limit, nextStart uint64
	// ranges holds the started ranges that are not covered, of which activeCount are still running.
	ranges      []*scanRange
	activeCount int
	// servers holds the servers that covered the latest page.
	servers quorum.Set
	found   []coin.Version
	// failure is the error of a scan that is not complete.
	failure    error
	isComplete bool
}

// Scan stores as owned, and passes to done, each coin that the seed owns and the wallet
// does not know. includesUnlabeled must be true if the seed may own a coin with the zero
// memo; the scan then reads every such coin of the fleet. It changes no known coin and
// transfers nothing. If it could not cover every ID in time, it fails with ErrNoQuorum,
// IsRestoring stays true, and the next Scan continues it. progress may be nil.
func (c *Client) Scan(includesUnlabeled bool, timeout time.Duration, progress func(done, total int), done func([]coin.Version, error)) Cancel {
	c.mutex.Lock()
	defer c.unlock()
	start := c.ledger.restore.nextID
	s := &scan{progress: progress, nextStart: uint64(start), limit: uint64(start) + 1, failure: ErrNoQuorum}
	s.template = wire.ScanRequest{Count: wire.MaxScanCoins, Key: c.config.Seed.DeriveFindKey(), IncludesUnlabeled: includesUnlabeled}
	if includesUnlabeled {
		s.template.Count = unlabeledRangeSize
	}
	s.operation = c.startOperation(timeout, func(err error) {
		if err == nil && !s.isComplete {
			err = s.failure
		}
		found := s.found
		c.queueCallback(func() { done(found, err) })
	})
	if !s.isEnded {
		c.commit([]Entry{buildRestoringEntry(start)}, s.advance)
	}
	return s.cancel
}

// advance starts ranges up to the window, or ends the scan if none is left.
func (s *scan) advance() {
	for s.nextStart < s.limit && s.activeCount < scanWindow && !s.isEnded {
		r := &scanRange{scan: s, covered: s.nextStart, next: s.nextStart, end: min(s.nextStart+uint64(s.template.Count), 1<<32)}
		s.ranges, s.nextStart = append(s.ranges, r), r.end
		s.activeCount++
		r.readPage()
	}
	switch {
	case s.activeCount > 0 || s.isEnded:
	case len(s.ranges) > 0:
		s.end(nil)
	default:
		s.client.commit([]Entry{{Kind: EntryRestored}}, func() {
			s.isComplete = true
			s.end(nil)
		})
	}
}

func (s *scan) findFirstUncovered() uint64 {
	if len(s.ranges) > 0 {
		return s.ranges[0].covered
	}
	return min(s.nextStart, s.limit)
}

// storeProgress stores how far the scan is complete. The coins that it found there precede it in the log.
func (s *scan) storeProgress() {
	c, firstUncovered := s.client, s.findFirstUncovered()
	// A concurrent scan may have finished the restore.
	if c.ledger.restore.isUnfinished && firstUncovered < s.limit && coin.ID(firstUncovered) > c.ledger.restore.nextID {
		c.commit([]Entry{buildRestoringEntry(coin.ID(firstUncovered))}, nil)
	}
	if doneCount, totalCount := int(min(firstUncovered, s.limit)), int(s.limit); s.progress != nil {
		c.queueCallback(func() { s.progress(doneCount, totalCount) })
	}
}
