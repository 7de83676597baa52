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
	// MaxRecheckCount is how many more times an undecided coin is checked, since it may be in mid-transfer.
	MaxRecheckCount = 3
	// RecheckDelay precedes the first of those checks, and doubles for each.
	RecheckDelay = 100 * time.Millisecond
)

// scanRange reads the IDs from next up to end, one page at a time, and verifies its candidates.
type scanRange struct {
	scan *scan
	// Every coin of the seed below covered is stored. The candidates are below next.
	covered, next, end uint64
	// candidates holds, for each coin, the ascending generations that some server shows with the seed's root.
	candidates map[coin.ID][]coin.Generation
	// hasGap means that a page was not covered or a candidate stayed undecided, so that covered no longer advances.
	hasGap bool
}

func (r *scanRange) addCandidate(version coin.Version) {
	generations := r.candidates[version.Coin]
	if index, isKnown := slices.BinarySearch(generations, version.Generation); !isKnown {
		lazymap.Put(&r.candidates, version.Coin, slices.Insert(generations, index, version.Generation))
	}
}

// endPage continues the scan after page, with the servers that it selects. It skips the IDs that a covered page shows
// as empty: value ranges lie far apart, so most IDs below the limit are such.
func (r *scanRange) endPage(page *scanPage) {
	r.scan.servers = page.selectNextServers()
	next := r.next + uint64(page.count)
	if page.isCovered(r.scan.caller.Engine.Size) {
		next += uint64(page.emptyCount)
	}
	r.scan.nextStart = max(r.scan.nextStart, next)
	if labels := r.scan.labels; labels != nil && !r.scan.IsEnded {
		labels.NextID = max(labels.NextID, next)
	}
	r.scan.advance()
	r.next = min(next, r.end)
	if r.next < r.end && len(r.candidates) < maxScanCandidates {
		r.readPage()
	} else {
		r.verifyCandidates(0, r.markCovered)
	}
}

// fail leaves r uncovered. The other ranges continue.
func (r *scanRange) fail(err error) {
	r.scan.failure = err
	r.scan.activeCount--
	r.scan.advance()
}

// addGap leaves r uncovered because of cause. r continues, so that one coin hides no other.
func (r *scanRange) addGap(cause Error) {
	r.hasGap, r.scan.hasGap, r.scan.failure = true, true, cause
}

// verifyCandidates checks the newest candidate of each coin on all servers until none is left, and then calls then.
func (r *scanRange) verifyCandidates(retryCount int, then func()) {
	s, c := r.scan, r.scan.caller
	var versions []coin.Version
	for _, id := range slices.Sorted(maps.Keys(r.candidates)) {
		if version := (coin.Version{Coin: id, Generation: slices.Max(r.candidates[id])}); c.Engine.Ledger.IsHeld(version) && !c.Engine.Ledger.IsUndecided(id) {
			delete(r.candidates, id)
		} else {
			versions = append(versions, version)
		}
	}
	if len(versions) == 0 {
		then()
		return
	}
	watch := c.Engine.Ledger.StartRetirementWatch(versions)
	k := check.New(c, versions, func() bool { return s.IsEnded }, func(statuses []check.CoinStatus) {
		c.Engine.Ledger.StopRetirementWatch(watch)
		if s.IsEnded {
			return
		}
		switch undecided := r.settleCandidates(statuses, watch); {
		case len(undecided) == 0:
			r.verifyCandidates(retryCount, then)
		case retryCount < MaxRecheckCount:
			c.Engine.StartTimer(c.Engine.AddJitter(RecheckDelay<<retryCount), func() { r.verifyCandidates(retryCount+1, then) })
		default:
			r.addGap(buildUndecidedError(undecided, c.Engine.Size))
			for _, id := range undecided {
				delete(r.candidates, id)
			}
			r.verifyCandidates(retryCount, then)
		}
	})
	k.OnLaterOwner = s.onLaterOwner
	k.Advance()
}

func buildUndecidedError(undecided []coin.ID, size quorum.Size) Error {
	return Error(fmt.Sprintf("%d coins, such as coin %d, may be its own, and fewer than %d servers agree on their owner",
		len(undecided), slices.Min(undecided), size.Quorum()))
}

// markCovered continues r once its candidates are verified.
func (r *scanRange) markCovered() {
	s := r.scan
	if s.IsEnded {
		return
	}
	if !r.hasGap {
		r.covered = r.next
	}
	if !s.hasGap {
		s.RestartTimeout()
	}
	if r.next < r.end {
		s.storeProgress()
		r.readPage()
		return
	}
	s.ranges = slices.DeleteFunc(s.ranges, func(other *scanRange) bool { return other == r && !r.hasGap })
	s.activeCount--
	s.storeProgress()
	s.advance()
}

// settleCandidates stores the candidates that statuses show as unspent, drops those that they refute, and returns the others.
// The replies behind statuses can predate the wallet's own payment of a candidate, which watch then shows.
func (r *scanRange) settleCandidates(statuses []check.CoinStatus, watch *ledger.RetirementWatch) (undecided []coin.ID) {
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
		case status.Health == check.HealthUnknownCoin || hasIntent || status.Health == check.HealthSpent || c.Engine.Ledger.IsHeld(status.Version):
		case watch.IsRetired(status.Version):
		case status.IsUndecided():
			undecided = append(undecided, status.Coin)
			continue
		case c.Engine.Ledger.IsCredited(status.Version):
		default:
			entry, _ := status.BuildAdoption(c.Engine)
			entries, s.found, allUnconfirmed = append(entries, entry), append(s.found, status.Version), allUnconfirmed|entry.UnconfirmedServers
		}
		delete(r.candidates, status.Coin)
	}
	c.Engine.Commit(entries, nil)
	s.repairs.ScheduleRepair(allUnconfirmed)
	return undecided
}
