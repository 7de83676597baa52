package client

import (
	"cmp"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// fakeTarget is wiped and serves, but too few other servers do for a repair. No notice arrives.
func TestFracturedWalletBacksOffWithoutEnoughIssuers(t *testing.T) {
	const intervalCount, maxRequestCount = 10, 70
	for _, runningCount := range []int{10, 13} {
		f := startFakeFleet(t, 2)
		running := f.client.engine.Size.All().Select(runningCount, 0)
		requestCount, collectCount := 0, 0
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if !running.Has(server) {
				return false
			}
			requestCount++
			if reply.Notice.Serving = running; request.Op == wire.OpPoll {
				addRecovery(request, reply, 2, 0)
			} else if request.Op == wire.OpCollect {
				reply.Collect = &wire.CollectReply{State: wire.CollectUnreachable}
				collectCount++
			}
			return true
		}
		f.runFor(4 * wire.PollInterval)
		requestCount, collectCount = 0, 0
		if f.runFor(intervalCount * wire.PollInterval); requestCount > maxRequestCount || collectCount == 0 {
			t.Errorf("runningCount = %d: %d requests and %d collections in %d intervals, expected at most %d and at least 1",
				runningCount, requestCount, collectCount, intervalCount, maxRequestCount)
		}
		running, collectCount = f.client.engine.Size.All(), 0
		if f.runFor(wire.PollInterval + 5*time.Second); collectCount == 0 {
			t.Errorf("runningCount = %d: no collection followed the first poll after the outage", runningCount)
		}
	}
}

// runRepair runs a Repair without a timeout of the wallet's coins, which lack their ANs on targets, and returns its duration.
func (f *fakeFleet) runRepair(targets quorum.Set, editReply func(*wire.Request, *wire.Reply)) time.Duration {
	f.t.Helper()
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		for index := range reply.Reports {
			reply.Reports[index].HasNumber = !targets.Has(server)
		}
		editReply(request, reply)
		return true
	}
	startTime, duration := f.now, time.Duration(0)
	f.client.Repair(nil, 0, nil, func(result RepairResult, err error) {
		if duration = f.now - startTime; err != nil || len(result.Unhealthy) != result.CoinCount {
			f.t.Errorf("Repair returned %d unhealthy coins of %d and error %v, expected all and nil", len(result.Unhealthy), result.CoinCount, err)
		}
	})
	for duration == 0 && f.now-startTime < time.Hour {
		f.runFor(time.Second)
	}
	if duration == 0 {
		f.t.Fatal("Repair did not end within an hour")
	}
	return duration
}

func TestNoticesForAFailingTargetDoNotStarveAnother(t *testing.T) {
	const failingTarget = fakeTarget + 1
	f, hasAttempted := startFakeFleet(t, 2), false
	f.runRepair(quorum.Set(0).With(fakeTarget).With(failingTarget), func(request *wire.Request, reply *wire.Reply) {
		if request.Op == wire.OpPoll && request.Poll.Pending.Has(failingTarget) {
			reply.Notice.Repairs = []wire.RepairNotice{{ID: request.Poll.Sequence, Target: failingTarget}}
		}
		if request.Op == wire.OpCollect {
			hasAttempted, reply.Collect = hasAttempted || request.Target == fakeTarget, &wire.CollectReply{State: wire.CollectUnreachable}
		}
	})
	if f.runFor(10 * wire.PollInterval); !hasAttempted {
		t.Errorf("the wallet requested no tickets for server %d in %v", fakeTarget, f.now)
	}
}

// Every relay announces a wait, and delivers no ticket.
func TestRepairBacksOffItsChecksBehindStallingRelays(t *testing.T) {
	const minCheckInterval = 10 * time.Second
	f := startFakeFleet(t, 2)
	duration := f.runRepair(quorum.Set(0).With(fakeTarget), func(request *wire.Request, reply *wire.Reply) {
		if request.Op == wire.OpCollect {
			reply.Collect = &wire.CollectReply{Wait: time.Second}
		}
	})
	if checkCount := f.requestCounts[wire.OpCheck][fakeTarget]; duration < time.Minute || checkCount > int(duration/minCheckInterval) {
		t.Errorf("Repair checked its coins %d times in %v, expected a stall of minutes and at most one check for each %v", checkCount, duration, minCheckInterval)
	}
}

// A command saves the wallet's first coin with a vote of fakeTarget in incarnation 2. Another server recovers before the first poll.
func TestCoinsUnderAnUnverifiedIncarnationAreCheckedBeforeTheirRepair(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		f := startFakeFleet(t, 1)
		f.restartWith(nil)
		isRestarted, hasCollected, tag := false, false, coin.Tag{}
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if reply.Epoch = 1; isRestarted {
				reply.Epoch = 2
			}
			if server == fakeTarget {
				reply.Incarnations = 2
			}
			if request.Op == wire.OpPoll {
				addRecovery(request, reply, 2, 0)
				reply.Notice.Repairs = []wire.RepairNotice{{ID: request.Poll.Sequence, Target: fakeTarget}}
			}
			if request.Op == wire.OpVote {
				tag = reply.Reports[0].Vote
			}
			if request.Op == wire.OpCheck {
				reply.Reports[0].Record.Tag, reply.Reports[0].HasNumber = tag, !isWiped || server != fakeTarget
			}
			hasCollected = hasCollected || request.Op == wire.OpCollect
			return request.Op != wire.OpCollect && isRestarted == (request.Op != wire.OpVote)
		}
		f.receiveCoin(5)
		f.runFor(time.Second)
		isRestarted = true
		f.restartWith(f.client.GetEntries())
		f.runFor(2 * wire.PollInterval)
		if balance := f.client.GetBalance(); balance.Owned != 1 || hasCollected != isWiped || (balance.Suspect == 1) != isWiped {
			t.Errorf("isWiped = %t: balance %+v and hasCollected = %t, expected 1 coin that is suspect and repaired only after a wipe", isWiped, balance, hasCollected)
		}
	}
}

func TestWalletPollsWhenItsPrimaryTimesOutAsARelay(t *testing.T) {
	f := startFakeFleet(t, 2)
	var silent quorum.Set
	var silentAt, polledAt time.Duration
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		switch {
		case request.Op != wire.OpPoll:
			return false
		case silent != 0 && f.now > silentAt:
			polledAt = cmp.Or(polledAt, f.now)
		case !request.Poll.IsBackup:
			addRecovery(request, reply, 2, 0)
			reply.Notice.Repairs, silent, silentAt = []wire.RepairNotice{{ID: 1, Target: fakeTarget}}, silent.With(server), f.now
		}
		return true
	}
	f.runFor(3 * wire.PollInterval)
	if collectCount := f.requestCounts[wire.OpCollect][silent.First()]; collectCount < 2 || polledAt == 0 || polledAt-silentAt > 5*time.Second {
		t.Errorf("the primary lost %d requests from %v, and the next poll was at %v; expected several, and a poll within 5 s", collectCount, silentAt, polledAt)
	}
}
