package monitor

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"example.com/lodestone/fleet"
)

const (
	// maxListedCoins bounds FleetStatus.AtRiskCoinIDs.
	maxListedCoins = 100
	// maxSampleDelay is how late a sample may be before the earlier counts are forgotten.
	maxSampleDelay = 1500 * time.Millisecond
)

// Sampler produces successive statuses of one fleet. Its zero value is ready for
// use. It is not safe for concurrent use.
type Sampler struct {
	History History
	// servers holds what each server reported when it last served. The totals omit
	// a server that has stopped serving, because it may have been repaired after that status.
	servers [fleet.ServerCount]serverCoins
	// observations holds the recent summaries, oldest first.
	observations []observation
	// sampledAt is the end of the last sample.
	sampledAt time.Time
	// countDuration is how long the last comparison of the lists took.
	countDuration time.Duration
}

type serverCoins struct {
	fracturedCount, fencedCount int
	// lists is zero if it was not needed or could not be fetched.
	lists coinLists
}

// Sample returns the current status of the fleet. It waits up to timeout for the
// servers' statuses, and then up to twice as long for their lists of coins.
func (s *Sampler) Sample(ctx context.Context, description *fleet.Fleet, timeout time.Duration) *FleetStatus {
	// A server may have been repaired and stopped while nobody sampled it.
	if time.Since(s.sampledAt) > s.getInterval()+maxSampleDelay {
		clear(s.servers[:])
	}
	status := &FleetStatus{
		Fleet: formatFleetID(description), Sequence: description.GetSequence(), Time: time.Now(), Quorum: description.Size().PaymentQuorum(), SafeANCount: description.Size().FastQuorum(),
		Servers: s.fetchSummaries(ctx, description, timeout),
	}
	for index, summary := range status.Servers {
		if summary.State == StateServing {
			status.ServingCount++
			s.servers[index].fracturedCount, s.servers[index].fencedCount = summary.FracturedCoins, summary.FencedCoins
		}
	}
	hasAllLists := s.updateLists(ctx, status.Servers, 2*timeout)
	status.IsComplete = hasAllLists && status.ServingCount == len(status.Servers) && len(status.ListServersBehind()) == 0
	start := time.Now()
	s.countCoins(status)
	s.countDuration, s.sampledAt = time.Since(start), time.Now()
	s.History.add(status)
	markRelayProblems(status)
	status.Problems = listProblems(status)
	return status
}

// getInterval returns the least time from the last sample to the next that bounds the cost of sampling.
func (s *Sampler) getInterval() time.Duration {
	return min(max(fleetSampleInterval, costFactor*s.countDuration), maxSampleInterval/2)
}

func (c serverCoins) isHealed() bool { return c.fracturedCount == 0 && c.fencedCount == 0 }

// updateLists fetches the lists of the serving servers, and reports whether all that are needed arrived.
// None is needed while only one server has such coins, as after a restore.
func (s *Sampler) updateLists(ctx context.Context, summaries []ServerSummary, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	canOverlap := len(slices.DeleteFunc(slices.Clone(s.servers[:]), serverCoins.isHealed)) > 1
	failures := make([]error, len(summaries))
	var requests sync.WaitGroup
	for index, summary := range summaries {
		switch server := &s.servers[index]; {
		case summary.State != StateServing:
		case server.isHealed() || !canOverlap:
			server.lists = coinLists{}
		default:
			requests.Go(func() { server.lists, failures[index] = fetchCoinLists(ctx, summary.StatusAddress, server.lists) })
		}
	}
	requests.Wait()
	return errors.Join(failures...) == nil
}

func (s *Sampler) countCoins(status *FleetStatus) {
	var fractured, fenced distinctCounter
	for index := range status.Servers {
		summary, server := &status.Servers[index], s.servers[index]
		switch summary.State {
		case StateUnreachable:
			summary.FracturedCoins, summary.FencedCoins = server.fracturedCount, server.fencedCount
		case StateServing:
			fractured.add(server.fracturedCount, server.lists.fractured)
			fenced.add(server.fencedCount, server.lists.fenced)
		default:
			fractured.add(summary.FracturedCoins, nil) // A server in catch-up has found at least these.
		}
	}
	status.FracturedCoins, status.FencedCoins = fractured.getCount(), fenced.getCount()
	status.FewestANs = len(status.Servers) - max(len(fractured.levels), min(status.FracturedCoins, 1))
	if safeLossCount := len(status.Servers) - status.SafeANCount; len(fractured.levels) > safeLossCount {
		atRisk := fractured.levels[safeLossCount]
		status.AtRiskCoins, status.AtRiskCoinIDs = int(atRisk.GetCardinality()), make([]uint32, maxListedCoins)
		status.AtRiskCoinIDs = status.AtRiskCoinIDs[:atRisk.ManyIterator().NextMany(status.AtRiskCoinIDs)]
	}
}

// distinctCounter counts the coins in several servers' sets, each coin once.
type distinctCounter struct {
	// levels[i] holds the coins that are in more than i lists. None is empty.
	levels       []*roaring.Bitmap
	largestCount int
	// change is the sum of what the sets have lost since their lists, which may be some seconds old. What they have gained may be in other lists.
	change int
}

// add adds a set of count coins. Without its list, a set only gives a lower bound.
func (c *distinctCounter) add(count int, list *roaring.Bitmap) {
	c.largestCount = max(c.largestCount, count)
	if list == nil || count == 0 {
		return
	}
	c.change += min(count-int(list.GetCardinality()), 0)
	for level, carry := 0, list; !carry.IsEmpty(); level++ {
		if level == len(c.levels) {
			c.levels = append(c.levels, roaring.New())
		}
		next := roaring.And(c.levels[level], carry)
		c.levels[level].Or(carry)
		carry = next
	}
}

func (c *distinctCounter) getCount() int {
	if len(c.levels) == 0 {
		return c.largestCount
	}
	return max(int(c.levels[0].GetCardinality())+c.change, c.largestCount)
}
