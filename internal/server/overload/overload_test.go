package overload

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/wire"
)

func TestOnlyAStandingQueueIsCongestion(t *testing.T) {
	var d Detector
	for _, step := range []struct {
		milliseconds, datagramCount int
		expected                    bool
	}{
		{10, wire.MaxDatagramBatch, false}, {110, wire.MaxDatagramBatch, false}, {120, 1, false},
		{200, wire.MaxDatagramBatch, false}, {400, wire.MaxDatagramBatch, true},
	} {
		now := time.Duration(step.milliseconds) * time.Millisecond
		if d.ObserveRead(step.datagramCount, now); d.IsCongested(nil, now) != step.expected {
			t.Errorf("at %v, IsCongested = %t, expected %t", now, !step.expected, step.expected)
		}
	}
	for slowCount, expected := range map[int]bool{0: false, 12: false, 20: true} {
		links := append(slices.Repeat([]time.Duration{time.Second}, slowCount), make([]time.Duration, 24-slowCount)...)
		if d.IsCongested(links, time.Second) != expected {
			t.Errorf("with an idle socket and %d slow links, IsCongested = %t, expected %t", slowCount, !expected, expected)
		}
	}
}

func TestLoadFollowsTheFleet(t *testing.T) {
	for name, c := range map[string]struct {
		sample   Sample
		expected wire.Load
	}{
		"6 congested servers":    {Sample{BallotCount: 1000, congestedCount: 6}, wire.Load{}},
		"7 congested servers":    {Sample{BallotCount: 1000, congestedCount: 7}, wire.Load{NeedsAdmission: true}},
		"congested by repairs":   {Sample{BallotCount: 1000, RepairCount: 2000, congestedCount: 25}, wire.Load{}},
		"12 limiting gates":      {Sample{limitingCount: 12}, wire.Load{}},
		"13 limiting gates":      {Sample{limitingCount: 13}, wire.Load{NeedsAdmission: true}},
		"ballots at a high rate": {Sample{BallotCount: relayRate + 1}, wire.Load{PrefersRelay: true}},
	} {
		var g Gate
		c.sample.servingCount = 25
		if g.Update(c.sample, time.Second); g.GetLoad() != c.expected {
			t.Errorf("%s: the load is %+v, expected %+v", name, g.GetLoad(), c.expected)
		}
	}
}

func TestGateAdmitsItsShareUntilTheRefusalsEnd(t *testing.T) {
	const share, requestCount = 1000, 3000
	var g Gate
	g.Update(Sample{BallotCount: 25 * share, servingCount: 25, congestedCount: 25}, time.Second)
	admittedCount := 0
	for now := time.Second; now < 2*time.Second; now += time.Second / requestCount {
		if g.Admit(false, now) == 0 {
			admittedCount++
		}
	}
	if admittedCount < decrease*share || admittedCount > share {
		t.Errorf("%d of %d requests were admitted, expected %v to %d", admittedCount, requestCount, decrease*share, share)
	}
	if !g.IsLimiting(time.Second+holdTime) || g.IsLimiting(2*time.Second+holdTime) {
		t.Errorf("the limit does not end %v after the last refusal", holdTime)
	}
}

func TestLongCongestionKeepsAShareOfTheServedRate(t *testing.T) {
	const servedRate = 10000
	var g Gate
	for now := interval; now < 20*time.Second; now += interval {
		g.Update(Sample{BallotCount: uint64(servedRate * now.Seconds()), servingCount: 25, congestedCount: 25}, now)
	}
	if rate := 25 * g.rate; rate < servedRate/2 || rate > decrease*servedRate {
		t.Errorf("the gates admit %.0f payments a second, expected 50 to 90%% of %d", rate, servedRate)
	}
}

// After a power loss, a gate may begin to limit before its server has served a ballot.
func TestDelaysFollowTheDurationOfTheLimit(t *testing.T) {
	const start, requestInterval = time.Second, time.Millisecond
	var g Gate
	g.Update(Sample{BallotCount: 1, servingCount: 25, congestedCount: 25}, start)
	now := start
	findMaxDelay := func(duration time.Duration) (maxDelay time.Duration) {
		for end := now + duration; now < end; now += requestInterval {
			maxDelay = max(maxDelay, g.Admit(false, now))
		}
		return maxDelay
	}
	if delay := findMaxDelay(time.Second); delay == 0 || delay > time.Second {
		t.Errorf("the longest delay of the first second is %v, expected above 0 and at most 1s", delay)
	}
	if delay := findMaxDelay(time.Minute); delay != wire.MaxAdmissionDelay {
		t.Errorf("the longest delay of the next minute is %v, expected %v", delay, wire.MaxAdmissionDelay)
	}
}

func TestPaymentsWithVotesTakeTheAdmissionsOfNewOnes(t *testing.T) {
	var g Gate
	g.Update(Sample{BallotCount: 2500, servingCount: 25, congestedCount: 25}, time.Second)
	counts := map[bool]int{}
	for now := time.Second; now < 2*time.Second; now += time.Millisecond {
		for _, hasPriority := range []bool{false, true} {
			if g.Admit(hasPriority, now) == 0 && now > time.Second+interval {
				counts[hasPriority]++
			}
		}
	}
	if counts[false] != 0 || counts[true] == 0 || float64(counts[true]) > g.rate {
		t.Errorf("the admissions by priority are %v, expected only some with priority, at most %.0f", counts, g.rate)
	}
}

func TestRateDoublesAfterAnOutage(t *testing.T) {
	const outageEnd = 10 * time.Second
	var g Gate
	counts := map[time.Duration]int{}
	for now := time.Duration(0); now < outageEnd+5*interval; now += time.Millisecond {
		g.Update(Sample{LacksQuorum: now < outageEnd, servingCount: 25}, now)
		delay := g.Admit(false, now)
		if delay == 0 {
			counts[now.Truncate(interval)]++
		} else if now < outageEnd && delay > maxOutageDelay {
			t.Fatalf("at %v the delay is %v, expected at most %v", now, delay, maxOutageDelay)
		}
	}
	for index, expected := range []int{1, 5, 10, 20, 40, 80} {
		if count := counts[outageEnd+time.Duration(index-1)*interval]; count < expected-1 || count > expected+1 {
			t.Errorf("interval %d after the outage admitted %d payments, expected %d", index, count, expected)
		}
	}
}

func TestSyncMeterReportsTheLongestRecentWait(t *testing.T) {
	const syncEnd = 800 * time.Millisecond
	var m SyncMeter
	for _, step := range []struct {
		now      time.Duration
		expected wire.SyncDelay
	}{{0, 0}, {100 * time.Millisecond, 0}, {syncEnd, 3}, {syncEnd + syncDelayLifetime, 3}, {2 * syncDelayLifetime, 0}} {
		durablePosition := uint64(0)
		if step.now > syncEnd {
			durablePosition = 1
		}
		if actual := m.Update(1, durablePosition, step.now); actual != step.expected {
			t.Errorf("at %v the delay is %d, expected %d", step.now, actual, step.expected)
		}
	}
}
