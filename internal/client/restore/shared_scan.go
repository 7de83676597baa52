package restore

import (
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// ListLabels downloads the labels of the coin IDs from start up to end, with the coverage
// of a Scan, and stores nothing. After an error the table is incomplete.
func ListLabels(c *rpc.Caller, start, end uint64, timeout time.Duration, done func(*LabelTable, error)) engine.Cancel {
	s := &scan{caller: c, nextStart: start, limit: start + 1, end: end, labels: &LabelTable{}}
	s.template = wire.ScanRequest{Count: unlabeledRangeSize, ListsLabels: true}
	s.startOperation(timeout, func(_ []coin.Version, err error) { done(s.labels, err) })
	s.advance()
	return s.Cancel
}

// addLabels adds the records and votes of reply to the table of s.
func (s *scan) addLabels(page *scanPage, reply *wire.ScanReply) {
	if s.IsEnded {
		return
	}
	if s.labels.Limit = s.limit; page.tested == nil {
		page.tested = reply.Records
	}
	for _, entries := range [...][]wire.ScanEntry{reply.Records, reply.Votes} {
		for index := range entries {
			// The entries of a faulty server must not grow the table beyond the page.
			if entry := &entries[index]; uint32(entry.Coin-page.request.Start) < page.request.Count {
				s.labels.addVersion(LabeledVersion{entry.Version, coin.ParseLabel(entry.Fingerprint[:])})
			}
		}
	}
}

// Adoption is the result of AdoptMatches.
type Adoption struct {
	Found []coin.Version
	// LaterOwners holds the later records and votes of the matches that are spent or undecided. Another seed may match them.
	LaterOwners map[LabeledVersion]struct{}
}

// AdoptMatches verifies and stores matches, which are versions with the seed's label, as Scan does its candidates.
func AdoptMatches(c *rpc.Caller, repairs rpc.RepairScheduler, matches []coin.Version, timeout time.Duration, done func(Adoption, error)) engine.Cancel {
	var laterOwners map[LabeledVersion]struct{}
	s := &scan{caller: c, repairs: repairs, activeCount: 1}
	s.onLaterOwner = func(version coin.Version, label coin.Label) {
		if !s.IsEnded {
			lazymap.Put(&laterOwners, LabeledVersion{version, label}, struct{}{})
		}
	}
	r := &scanRange{scan: s}
	for _, version := range matches {
		r.addCandidate(version)
	}
	s.ranges = []*scanRange{r}
	if s.startOperation(timeout, func(found []coin.Version, err error) { done(Adoption{found, laterOwners}, err) }); !s.IsEnded {
		r.verifyCandidates(0, r.markCovered)
	}
	return s.Cancel
}
