package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestPushUnderAnUnansweredPollIsNoRoundTripSample(t *testing.T) {
	const pushDelay = 7 * time.Second
	f := startFakeFleet(t, 1)
	expected, hasPolled := f.client.rpc.GetRoundTrip(), false
	f.editReply = func(_ coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
		reply.Notice.IsPushed = true
		reply.Notice.Repairs, hasPolled = []wire.RepairNotice{{ID: 1, Target: fakeTarget}}, true
		return true
	}
	for !hasPolled {
		f.runFor(fakeRoundTrip / 2)
	}
	for _, event := range f.events {
		event.at += pushDelay
	}
	if f.runFor(pushDelay + fakeRoundTrip); f.client.rpc.GetRoundTrip() != expected {
		t.Errorf("the round trip is estimated at %v, expected %v", f.client.rpc.GetRoundTrip(), expected)
	}
}

// A request that is delivered after a partition is answered seconds late.
func TestLateReplyDoesNotDelayAPaymentAfterAnOutage(t *testing.T) {
	for sampleAge, maxDelay := range map[time.Duration]time.Duration{0: 2500 * time.Millisecond, 6 * time.Second: 1500 * time.Millisecond} {
		f := startFakeFleet(t, 1)
		f.client.rpc.AddRoundTrip(8 * time.Second)
		f.runFor(sampleAge)
		f.editReply = func(coin.ServerIndex, *wire.Request, *wire.Reply) bool { return false }
		f.receiveCoin(firstReceivedCoin)
		f.runFor(fakeRoundTrip)
		f.requireOwnedCount(1)
		f.editReply = nil
		f.runFor(maxDelay)
		f.requireOwnedCount(2)
	}
}
