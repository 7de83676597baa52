// Package restore finds the coins of a seed by scanning the servers, and adopts them.
package restore

import (
	"errors"
	"fmt"
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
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

// ErrNoQuorum means that a scan could not cover every coin ID.
var ErrNoQuorum = errors.New("quorum not reached")

// ErrPageUnanswered is the ErrNoQuorum of a scan that gave up because fewer than a quorum answered one of its requests.
var ErrPageUnanswered = fmt.Errorf("%w", ErrNoQuorum)

// Error is an ErrNoQuorum of a scan that enough servers answered. Its value is the cause, as a clause.
type Error string

func (e Error) Error() string { return ErrNoQuorum.Error() + ": " + string(e) }

// Unwrap returns ErrNoQuorum.
func (Error) Unwrap() error { return ErrNoQuorum }

// scan finds the coins whose saved root derives from the seed, in ranges of coin IDs.
type scan struct {
	*engine.Operation
	caller   *rpc.Caller
	repairs  rpc.RepairScheduler
	progress func(done, total int)
	// template has the selection of every request, and the size of a range as its Count.
	template wire.ScanRequest
	// labeledEnd is above the IDs whose unlabeled coins an earlier scan has covered. They are read
	// again by label, since a copy of the wallet may have saved coins there since, each with a label.
	labeledEnd uint64
	// limit is the highest wire.ScanReply.Limit so far.
	limit, nextStart uint64
	// end is above the last ID to read.
	end uint64
	// labels, if not nil, collects every label instead of the seed's coins.
	labels *LabelTable
	// ranges holds the started ranges that are not covered, of which activeCount are still running.
	ranges      []*scanRange
	activeCount int
	// servers is the result of selectNextServers for the latest page.
	servers quorum.Set
	found   []coin.Version
	// onLaterOwner, which may be nil, is the check.Check.OnLaterOwner of the candidates.
	onLaterOwner func(coin.Version, coin.Label)
	// failure is the error of a scan that is not complete.
	failure error
	// hasGap means that some range has one.
	hasGap, isComplete bool
}

// Scan starts or continues a restore, and has repairs complete the coins that it finds. [Finish] ends the restore.
// It reads the labels of all IDs each time; the stored progress only saves listing unlabeled coins again.
// An attempt must therefore be able to finish, so timeout restarts whenever more IDs are covered.
func Scan(c *rpc.Caller, repairs rpc.RepairScheduler, includesUnlabeled bool, timeout time.Duration, progress func(done, total int), done func([]coin.Version, error)) engine.Cancel {
	start := c.Engine.Ledger.GetRestoreStart()
	s := &scan{caller: c, repairs: repairs, progress: progress, limit: 1, end: 1 << 32}
	s.template = wire.ScanRequest{Count: wire.MaxScanCoins, Key: c.Engine.Config.Seed.DeriveFindKey(), IncludesUnlabeled: includesUnlabeled}
	if includesUnlabeled {
		s.template.Count, s.labeledEnd = unlabeledRangeSize, uint64(start)
	}
	s.startOperation(timeout, done)
	if !s.IsEnded {
		c.Engine.Commit([]ledger.Entry{ledger.BuildRestoringEntry(start)}, s.advance)
	}
	return s.Cancel
}

func (s *scan) startOperation(timeout time.Duration, done func([]coin.Version, error)) {
	s.failure = ErrNoQuorum
	s.Operation = s.caller.Engine.StartOperation(timeout, func(err error) {
		if err == nil && !s.isComplete {
			err = s.failure
		}
		found := s.found
		s.caller.Engine.QueueCallback(func() { done(found, err) })
	})
}

// advance starts ranges up to the window, or ends the scan if none is left.
func (s *scan) advance() {
	for s.nextStart < min(s.limit, s.end) && s.activeCount < scanWindow && !s.IsEnded {
		r := &scanRange{scan: s, covered: s.nextStart, next: s.nextStart, end: min(s.nextStart+uint64(s.template.Count), s.end)}
		if s.nextStart < s.labeledEnd {
			r.end = min(s.nextStart+wire.MaxScanCoins, s.labeledEnd)
		}
		s.ranges, s.nextStart = append(s.ranges, r), r.end
		s.activeCount++
		r.readPage()
	}
	if s.activeCount == 0 && !s.IsEnded {
		s.isComplete = len(s.ranges) == 0
		s.End(nil)
	}
}

// Finish ends the restore of e after a complete scan, unless a held coin is undecided. It does not wait for the sync.
func Finish(e *engine.Engine) error {
	if undecided := e.Ledger.ListUndecided(); len(undecided) > 0 {
		return buildUndecidedError(undecided, e.Size)
	}
	if e.Ledger.IsRestoring() && e.GetCloseError() == nil {
		e.Commit([]ledger.Entry{{Kind: ledger.EntryRestored}}, nil)
	}
	return e.GetCloseError()
}

func (s *scan) findFirstUncovered() uint64 {
	if len(s.ranges) > 0 {
		return s.ranges[0].covered
	}
	return min(s.nextStart, s.limit)
}

// storeProgress stores how far the scan is complete. The coins that it found there precede it in the log.
func (s *scan) storeProgress() {
	c, firstUncovered := s.caller, s.findFirstUncovered()
	// A concurrent scan may have finished the restore.
	if c.Engine.Ledger.IsRestoring() && firstUncovered < s.limit && coin.ID(firstUncovered) > c.Engine.Ledger.GetRestoreStart() {
		c.Engine.Commit([]ledger.Entry{ledger.BuildRestoringEntry(coin.ID(firstUncovered))}, nil)
	}
	if doneCount, totalCount := int(min(firstUncovered, s.limit)), int(s.limit); s.progress != nil {
		c.Engine.QueueCallback(func() { s.progress(doneCount, totalCount) })
	}
}
