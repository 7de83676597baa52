package restore

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// maxScanCandidates is the number of candidates from which a range verifies them before it reads on.
	maxScanCandidates = 1 << 15
	// A candidate in mid-transfer is checked up to maxCandidateRetries more times.
	maxCandidateRetries = 3
	candidateRetryDelay = 100 * time.Millisecond
)

// scanRange reads the IDs from next up to end, one page at a time, and verifies its candidates.
type scanRange struct {
	scan *scan
	// Every coin of the seed below covered is stored. The candidates are from covered up to next.
	covered, next, end uint64
	// candidates holds, for each coin, the ascending generations that some server shows with the seed's root.
	candidates map[coin.ID][]coin.Generation
}

func (r *scanRange) addCandidate(version coin.Version) {
	generations := r.candidates[version.Coin]
	if index, isKnown := slices.BinarySearch(generations, version.Generation); !isKnown {
		lazymap.Put(&r.candidates, version.Coin, slices.Insert(generations, index, version.Generation))
	}
}

// endPage continues r after a page that covered count IDs.
func (r *scanRange) endPage(count uint32) {
	if r.next += uint64(count); r.next < r.end && len(r.candidates) < maxScanCandidates {
		r.readPage()
	} else {
		r.verifyCandidates(0)
	}
}

// fail leaves r uncovered. The other ranges continue.
func (r *scanRange) fail(err error) {
	r.scan.failure = err
	r.scan.activeCount--
	r.scan.advance()
}

// verifyCandidates checks the newest candidate of each coin on all servers, until none is left.
func (r *scanRange) verifyCandidates(retryCount int) {
	s, c := r.scan, r.scan.caller
	var versions []coin.Version
	for _, id := range slices.Sorted(maps.Keys(r.candidates)) {
		if version := (coin.Version{Coin: id, Generation: slices.Max(r.candidates[id])}); c.Engine.Ledger.IsCredited(version) {
			delete(r.candidates, id)
		} else {
			versions = append(versions, version)
		}
	}
	if len(versions) == 0 {
		r.markCovered()
		return
	}
	check.New(c, versions, func() bool { return s.IsEnded }, func(statuses []check.CoinStatus) {
		if s.IsEnded {
			return
		}
		switch undecided := r.settleCandidates(statuses); {
		case len(undecided) == 0:
			r.verifyCandidates(retryCount)
		case retryCount < maxCandidateRetries:
			c.Engine.StartTimer(c.Engine.AddJitter(candidateRetryDelay<<retryCount), func() { r.verifyCandidates(retryCount + 1) })
		default:
			r.fail(Error(fmt.Sprintf("%d coins, such as coin %d, may be its own, and fewer than %d servers agree on their owner",
				len(undecided), undecided[0], c.Engine.Size.Quorum())))
		}
	}).Advance()
}

func (r *scanRange) markCovered() {
	s := r.scan
	if s.IsEnded {
		return
	}
	if r.covered = r.next; r.next < r.end {
		s.storeProgress()
		r.readPage()
		return
	}
	s.ranges = slices.DeleteFunc(s.ranges, func(other *scanRange) bool { return other == r })
	s.activeCount--
	s.storeProgress()
	s.advance()
}

// settleCandidates stores the candidates that statuses show as saved, drops those that they refute, and returns the others.
func (r *scanRange) settleCandidates(statuses []check.CoinStatus) (undecided []coin.ID) {
	s, c := r.scan, r.scan.caller
	var entries []ledger.Entry
	var allUnconfirmed quorum.Set
	for index := range statuses {
		status := &statuses[index]
		generations := r.candidates[status.Coin]
		hasIntent := c.Engine.Ledger.FindIntent(coin.Version{Coin: status.Coin, Generation: status.Generation - 1}) != nil
		switch {
		case (status.Health == check.HealthUnknownCoin || hasIntent) && len(generations) > 1:
			r.candidates[status.Coin] = generations[:len(generations)-1]
			continue
		case status.Health == check.HealthUnknownCoin || hasIntent || status.Health == check.HealthSpent || c.Engine.Ledger.IsCredited(status.Version):
		default:
			entry, isSaved := status.BuildAdoption(c.Engine)
			if !isSaved {
				undecided = append(undecided, status.Coin)
				continue
			}
			entries, s.found, allUnconfirmed = append(entries, entry), append(s.found, status.Version), allUnconfirmed|entry.UnconfirmedServers
		}
		delete(r.candidates, status.Coin)
	}
	c.Engine.Commit(entries, nil)
	s.repairs.ScheduleRepair(allUnconfirmed)
	return undecided
}
