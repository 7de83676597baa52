package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// No grant ever arrives, and every relay refuses. Repair has no timeout, so it must end by itself.
func TestRepairGivesUpOnAServingTargetOnlyAfterAnAttempt(t *testing.T) {
	for name, test := range map[string]struct{ isTargetAbsent, losesFleet, expectsAttempt bool }{
		"long queue":    {expectsAttempt: true},
		"absent target": {isTargetAbsent: true},
		"lost fleet":    {losesFleet: true},
	} {
		f := startFakeFleet(t, 2)
		startTime, hasAttempted, hasEnded := f.now, false, false
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if reply.Notice.QueueDelay = 20 * time.Second; test.isTargetAbsent {
				reply.Notice.Serving = reply.Notice.Serving.Without(fakeTarget)
			}
			for index := range reply.Reports {
				reply.Reports[index].HasNumber = server != fakeTarget
			}
			if request.Op == wire.OpCollect {
				hasAttempted, reply.Collect = true, &wire.CollectReply{State: wire.CollectUnreachable}
			}
			return !test.losesFleet || f.now-startTime < time.Second
		}
		f.client.Repair(nil, 0, nil, func(report RepairReport, err error) {
			if hasEnded = true; err != nil || len(report.Unhealthy) != 2 || hasAttempted != test.expectsAttempt {
				t.Errorf("%s: Repair ended after %v with error %v, %d unhealthy coins and hasAttempted = %t; expected nil, 2 and %t",
					name, f.now-startTime, err, len(report.Unhealthy), hasAttempted, test.expectsAttempt)
			}
		})
		if f.runFor(time.Hour); !hasEnded {
			t.Errorf("%s: Repair did not end", name)
		}
	}
}
