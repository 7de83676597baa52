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
		reply.Notice.Grants, hasPolled = []wire.Grant{{ID: 1, Target: fakeTarget}}, true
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
