package monitor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
)

func TestServerIsBehindHoweverLongAgoItReturned(t *testing.T) {
	f := startTestFleet(t)
	putCoins(f.servers, 0, 600, buildState(true, false))
	putCoins(f.servers[1:], 600, 400, buildState(true, false))
	if status := new(Sampler).Sample(t.Context(), f.description, testTimeout); status.IsComplete || !slices.Equal(status.ListServersBehind(), []int{0}) {
		t.Errorf("servers %v are behind and IsComplete is %t, expected [0] and false", status.ListServersBehind(), status.IsComplete)
	}
}

// Server 0 has missed 3 transfers. It answers last, so each of its statuses has 3 new transfers that the others' statuses lack.
func TestNewTransfersDoNotHideTheDeficitOfAReturnedServer(t *testing.T) {
	f := startTestFleet(t)
	putCoins(f.servers[1:], 0, 3, buildState(true, false))
	putCoins(f.servers[:1], 3, 3, buildState(true, false))
	f.servers[0].update(func() { f.servers[0].status.ContactSeconds = 1 })
	var sampler Sampler
	sampler.Sample(t.Context(), f.description, testTimeout)
	if len(sampler.observations) == 0 || time.Since(sampler.observations[0].fetchedAt) < confirmationDelay {
		t.Error("the first sample did not wait for a second observation of the returned server")
	}
	putCoins(f.servers[1:], 3, 3, buildState(true, false))
	putCoins(f.servers[:1], 6, 3, buildState(true, false))
	if status := sampler.Sample(t.Context(), f.description, testTimeout); status.IsComplete || !slices.Equal(status.ListServersBehind(), []int{0}) {
		t.Errorf("servers %v are behind and IsComplete is %t, expected [0] and false", status.ListServersBehind(), status.IsComplete)
	}
}

func TestTransfersInProgressAndNewConnectionsAreNoProblem(t *testing.T) {
	f := startTestFleet(t)
	var sampler Sampler
	sampleAfterDelay := func() (problems []string) {
		for index := range sampler.observations {
			sampler.observations[index].fetchedAt = time.Now().Add(-confirmationDelay)
		}
		for _, problem := range sampler.Sample(t.Context(), f.description, testTimeout).Problems {
			problems = append(problems, problem.Text)
		}
		return problems
	}
	sampleAfterDelay()
	putCoins(f.servers[1:], 0, 10, buildState(true, false))
	f.servers[2].update(func() { f.servers[2].unheardPeers = 1 })
	if problems := sampleAfterDelay(); problems != nil {
		t.Errorf("a new difference gives the problems %q, expected none", problems)
	}
	if problems := strings.Join(sampleAfterDelay(), "\n"); !strings.Contains(problems, "Server 2 hears only 23") || !strings.Contains(problems, "Servers [0] are still learning") {
		t.Errorf("a lasting difference gives the problems %q, expected those of servers 2 and 0", problems)
	}
}

func TestGrowthSinceTheListsIsCountedOnce(t *testing.T) {
	var counter distinctCounter
	for range 8 {
		counter.add(200, roaring.BitmapOf(1, 2, 3))
	}
	if count := counter.getCount(); count != 200 {
		t.Errorf("eight sets that may have the same 200 coins count as %d, expected 200", count)
	}
}

func TestRateNeedsACountThatKeepsFalling(t *testing.T) {
	for name, samples := range map[string][][2]int{
		"one burst":      {{2000, 0}, {1990, 10}, {1990, 10}},
		"repeated fixes": {{3000, 0}, {2000, 1000}, {1000, 2000}, {1000, 2500}},
	} {
		var history History
		var status *FleetStatus
		for index, sample := range samples {
			status = &FleetStatus{Time: time.UnixMilli(int64(500 * index)), Servers: []ServerSummary{
				{State: StateServing, FracturedCoins: sample[0], acceptedFixes: uint64(sample[1])},
			}}
			history.add(status)
		}
		if status.HealRate != 0 {
			t.Errorf("after %s the rate is %v, expected none", name, status.HealRate)
		}
	}
}
