package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

func TestWalletPollsAServerWithoutAKeyCoinIfTheOthersAreStopped(t *testing.T) {
	const stoppedCount, startCount, maxDelay = 11, 20, 10 * time.Second
	f := startFakeFleet(t, 2)
	stopped := f.client.engine.Size.All().Select(stoppedCount, 0)
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		for index := range reply.Reports {
			reply.Reports[index].HasNumber = false
		}
		return request.Op == wire.OpCheck && !stopped.Has(server)
	}
	f.client.Check([]coin.ID{0, 1}, time.Second, func([]CoinStatus, error) {})
	f.runFor(2 * time.Second)
	entries := f.client.GetEntries()
	for start := range startCount {
		var polled quorum.Set
		f.restartWith(entries)
		if keyed := f.client.engine.Ledger.FindKeyedServers(f.client.engine.Size.All()); keyed != stopped {
			t.Fatalf("servers %b have a key coin, expected the stopped ones, %b", keyed, stopped)
		}
		f.editReply = func(server coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
			if request.Op == wire.OpPoll {
				polled = polled.With(server)
			}
			return false
		}
		for polled == 0 {
			f.runFor(fakeRoundTrip)
		}
		if f.runFor(maxDelay); polled&^stopped == 0 {
			t.Errorf("start %d: the wallet polled only the stopped servers %b within %v", start, polled, maxDelay)
		}
	}
}
