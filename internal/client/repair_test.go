package client

import (
	"cmp"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// No notice for fakeTarget ever arrives, and every relay refuses. Repair has no timeout, so it must end by itself.
func TestRepairGivesUpOnAServingTargetOnlyAfterAnAttempt(t *testing.T) {
	const failingTarget = fakeTarget + 1
	for name, test := range map[string]struct{ isTargetAbsent, losesFleet, losesPolls, hasFailingTarget, expectsAttempt bool }{
		"long queue":                         {expectsAttempt: true},
		"long queue beside a failing target": {hasFailingTarget: true, expectsAttempt: true},
		"lost polls":                         {losesPolls: true},
		"absent target":                      {isTargetAbsent: true},
		"lost fleet":                         {losesFleet: true},
	} {
		f := startFakeFleet(t, 2)
		startTime, hasAttempted, hasEnded := f.now, false, false
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if reply.Notice.QueueDelay = 20 * time.Second; test.isTargetAbsent {
				reply.Notice.Serving = reply.Notice.Serving.Without(fakeTarget)
			}
			for index := range reply.Reports {
				reply.Reports[index].HasNumber = server != fakeTarget && (server != failingTarget || !test.hasFailingTarget)
			}
			if request.Op == wire.OpPoll && request.Poll.Pending.Has(failingTarget) && f.now-startTime < time.Minute {
				reply.Notice.Repairs = []wire.RepairNotice{{ID: request.Poll.Sequence, Target: failingTarget}}
			}
			if request.Op == wire.OpCollect {
				hasAttempted, reply.Collect = hasAttempted || request.Target == fakeTarget, &wire.CollectReply{State: wire.CollectUnreachable}
			}
			isLost := test.losesFleet || test.losesPolls && request.Op == wire.OpPoll
			return !isLost || f.now-startTime < time.Second
		}
		f.client.Repair(nil, 0, nil, func(result RepairResult, err error) {
			if hasEnded = true; err != nil || len(result.Unhealthy) != 2 || hasAttempted != test.expectsAttempt {
				t.Errorf("%s: Repair ended after %v with error %v, %d unhealthy coins and hasAttempted = %t; expected nil, 2 and %t",
					name, f.now-startTime, err, len(result.Unhealthy), hasAttempted, test.expectsAttempt)
			}
		})
		if f.runFor(time.Hour); !hasEnded {
			t.Errorf("%s: Repair did not end", name)
		}
	}
}

// A server that syncs a fix sends nothing meanwhile, so its peers do not report it as serving.
func TestRepairWaitsForATargetThatBecomesSilent(t *testing.T) {
	const timeout = time.Minute
	for silence, expectedUnhealthyCount := range map[time.Duration]int{7 * time.Second: 0, time.Hour: 2} {
		f := startFakeFleet(t, 2)
		var silentUntil time.Duration
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if request.Op == wire.OpPoll && request.Poll.Pending.Has(fakeTarget) && silentUntil == 0 {
				reply.Notice.Repairs = []wire.RepairNotice{{ID: request.Poll.Sequence, Target: fakeTarget}}
			}
			if request.Op == wire.OpCollect {
				silentUntil, reply.Collect = cmp.Or(silentUntil, f.now+silence), &wire.CollectReply{State: wire.CollectUnreachable}
			}
			for index := range reply.Reports {
				reply.Reports[index].HasNumber = server != fakeTarget || silentUntil != 0
			}
			if f.now < silentUntil {
				reply.Notice.Serving = reply.Notice.Serving.Without(fakeTarget)
			}
			return server != fakeTarget || f.now >= silentUntil
		}
		startTime, hasEnded := f.now, false
		f.client.Repair(nil, timeout, nil, func(result RepairResult, err error) {
			if hasEnded = true; err != nil || silentUntil == 0 || len(result.Unhealthy) != expectedUnhealthyCount {
				t.Errorf("silence of %v until %v: Repair ended after %v with error %v and %d unhealthy coins, expected nil and %d",
					silence, silentUntil, f.now-startTime, err, len(result.Unhealthy), expectedUnhealthyCount)
			}
		})
		if f.runFor(timeout / 2); !hasEnded {
			t.Errorf("silence of %v: Repair did not end within half of its timeout", silence)
		}
	}
}
