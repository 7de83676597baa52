package daemon

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/wire"
)

func TestJitterEndsOnceTheCheckpointIsUrgent(t *testing.T) {
	for urgentAfter, expected := range map[time.Duration]time.Duration{0: 0, time.Second: time.Second, time.Hour: maxCheckpointJitter} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			waitForJitter(t.Context(), maxCheckpointJitter, func() bool { return time.Since(start) >= urgentAfter })
			if actual := time.Since(start); actual != expected {
				t.Errorf("the checkpoint was urgent after %v and waited for %v, expected %v", urgentAfter, actual, expected)
			}
		})
	}
}

func TestStormIsARecoveryOrAHighRepairRate(t *testing.T) {
	var detector stormDetector
	var status server.Status
	for second, step := range []struct {
		phase        server.Phase
		op           wire.Op
		requestCount uint64
		isStorm      bool
	}{
		{server.PhaseCatchUp, wire.OpVote, 0, true},
		{server.PhaseServing, wire.OpFix, stormRequestRate, true},
		{server.PhaseServing, wire.OpVote, 10 * stormRequestRate, false},
		{server.PhaseServing, wire.OpTicket, stormRequestRate, true},
		{server.PhaseServing, wire.OpTicket, stormRequestRate - 1, false},
	} {
		status.Phase = step.phase
		status.Counters.Requests[step.op] += step.requestCount
		status.Counters.TicketsIssued = status.Counters.Requests[wire.OpTicket]
		if isStorm := detector.update(&status, time.Duration(second+1)*time.Second); isStorm != step.isStorm {
			t.Errorf("%+v: update returned %t", step, isStorm)
		}
	}
}
