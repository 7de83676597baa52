package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/transfer"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// delayServers makes the servers from firstDistant on answer delay later, and puts delays into every reply.
func (f *fakeFleet) delayServers(firstDistant coin.ServerIndex, delay time.Duration, delays wire.Delays) {
	f.editReply = func(server coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
		f.queueDelay, reply.Delays = 0, delays
		if server >= firstDistant {
			f.queueDelay = delay
		}
		return true
	}
}

func TestWaitIdleOutlastsItsTimeoutOnlyForServersThatServe(t *testing.T) {
	const timeout, delay = 250 * time.Millisecond, 2 * time.Second
	for absentCount, expected := range map[uint8]time.Duration{6: fakeRoundTrip + timeout, 5: fakeRoundTrip + delay} {
		f := startFakeFleet(t, 1)
		f.client.engine.Config.Fleet.GetLiveStreams = func() quorum.Set { return 0 }
		f.delayServers(19, delay, wire.Delays{AbsentCount: absentCount})
		startedAt, duration := f.now, time.Duration(0)
		f.receiveLargePayment(100)
		f.runFor(fakeRoundTrip)
		f.requireOwnedCount(101)
		f.client.WaitIdle(timeout, func() { duration = f.now - startedAt })
		f.runFor(2 * delay)
		if duration != expected {
			t.Errorf("with %d absent servers, the wallet was idle after %v, expected %v", absentCount, duration, expected)
		}
	}
}

func TestFirstPaymentAwaitsTheServersThatTheNearOnesCallDistant(t *testing.T) {
	const distance = 300 * time.Millisecond
	f := startFakeFleet(t, 1)
	f.delayServers(12, distance-time.Millisecond, wire.Delays{FleetRoundTrip: wire.ConvertRoundTrip(distance)})
	f.receiveCoin(firstReceivedCoin)
	f.runFor(time.Second)
	f.requireOwnedCount(2)
	f.requireRequestCount(wire.OpVote, coin.MaxServers)
}

func TestLateReplyOfAnAnnouncedSlowDiskConfirmsTheCoin(t *testing.T) {
	const delay = 2 * time.Second
	for announced, expected := range map[time.Duration]int{0: 1, delay: 0} {
		f := startFakeFleet(t, 1)
		f.delayServers(22, delay, wire.Delays{SlowSyncDelay: wire.ConvertSyncDelay(announced)})
		f.receiveCoin(firstReceivedCoin)
		f.runFor(delay + 2*fakeRoundTrip)
		if count := f.client.GetBalance().Suspect; count != expected {
			t.Errorf("with an announced delay of %v, %d coins are suspect, expected %d", announced, count, expected)
		}
	}
}

func TestLargePaymentOpensItsWindowForDistantServers(t *testing.T) {
	const latency, transferCount = 3 * time.Second, 39
	f := startFakeFleet(t, 1)
	f.client.engine.Config.Fleet.GetLiveStreams = f.client.engine.Size.All
	f.delayServers(0, latency-fakeRoundTrip, wire.Delays{})
	f.receiveLargePayment(transferCount * transfer.MaxCoins)
	// Windows of 1, 2 and 4 transfers precede the full ones.
	f.runFor(8 * latency)
	f.requireOwnedCount(1 + transferCount*transfer.MaxCoins)
}

func TestMinimumRoundTripFollowsARouteChange(t *testing.T) {
	f := startFakeFleet(t, 1)
	f.queueDelay = 600 * time.Millisecond
	for id := range coin.ID(30) {
		f.receiveCoin(firstReceivedCoin + id)
		f.runFor(time.Second)
	}
	if actual, expected := f.client.rpc.GetMinRoundTrip(), fakeRoundTrip+f.queueDelay; actual != expected {
		t.Errorf("the minimum round trip is %v, expected %v", actual, expected)
	}
}

func TestSilentServerDelaysNoBatchOfACheck(t *testing.T) {
	const coinCount, timeout = 9000, 5 * fakeRoundTrip
	f := startFakeFleet(t, coinCount)
	f.editReply = func(server coin.ServerIndex, _ *wire.Request, _ *wire.Reply) bool { return server != fakeTarget }
	fracturedCount := 0
	f.client.Check(nil, timeout, func(statuses []CoinStatus, _ error) {
		for index := range statuses {
			if statuses[index].Health == check.HealthFractured {
				fracturedCount++
			}
		}
	})
	f.runFor(timeout)
	if fracturedCount != coinCount {
		t.Errorf("%d of %d coins have the verdict of the 24 servers that answer", fracturedCount, coinCount)
	}
}

func TestWaitIdleAfterATimedOutCallAwaitsNoDistantServer(t *testing.T) {
	const timeout = 250 * time.Millisecond
	f, isIdle := startFakeFleet(t, 1), false
	f.delayServers(19, 2*time.Second, wire.Delays{})
	f.receiveLargePayment(100)
	f.runFor(fakeRoundTrip / 2)
	f.client.WaitIdle(timeout, func() { isIdle = true })
	f.runFor(timeout)
	f.requireOwnedCount(101)
	if !isIdle {
		t.Errorf("WaitIdle still waits after its timeout of %v", timeout)
	}
}

func TestCheckOutlastsARollingRestart(t *testing.T) {
	const coinCount, stoppedCount, timeout = 20_000, 7, 5 * time.Minute
	f, missed := startFakeFleet(t, coinCount), quorum.Set(0)
	// Servers 0 to 6 miss more batches than can be open at once, and servers 7 to 13 miss the rest.
	f.editReply = func(server coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
		isStopped := request.Op == wire.OpCheck && int(server)/stoppedCount == int(request.Coins[0].Coin)/18_000
		if isStopped {
			missed = missed.With(server)
		}
		return !isStopped
	}
	fracturedCount := 0
	f.client.Check(nil, timeout, func(statuses []CoinStatus, _ error) {
		for index := range statuses {
			if statuses[index].Health == check.HealthFractured {
				fracturedCount++
			}
		}
	})
	f.runFor(timeout)
	if fracturedCount != coinCount || missed.Len() != 2*stoppedCount {
		t.Errorf("%d of %d coins have the verdict of 18 servers, after %d servers missed a batch; expected all, after %d",
			fracturedCount, coinCount, missed.Len(), 2*stoppedCount)
	}
}
