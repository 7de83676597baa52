package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/client/transfer"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

func TestLargePaymentEndsOnSlowServers(t *testing.T) {
	const coinCount = 10 * transfer.MaxCoins
	for _, serviceTime := range []time.Duration{time.Second, 4 * time.Second, 20 * time.Second} {
		f := startFakeFleet(t, 1)
		f.client.engine.Config.Fleet.GetLiveStreams = f.client.engine.Size.All
		// Each server takes serviceTime for each copy of a request, in order.
		var idleAt [coin.MaxServers]time.Duration
		f.editReply = func(server coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
			if f.queueDelay = 0; request.Op == wire.OpVote {
				idleAt[server] = max(idleAt[server], f.now) + serviceTime
				f.queueDelay = idleAt[server] - f.now
			}
			return true
		}
		f.receiveLargePayment(coinCount)
		f.runFor(100 * serviceTime)
		f.requireOwnedCount(1 + coinCount)
	}
}

func TestLargePaymentResumesSoonAfterAnOutage(t *testing.T) {
	for name, test := range map[string]struct {
		liveServers quorum.Set
		// isRecovering means that the servers reply without serving. Otherwise they are silent.
		isRecovering bool
	}{
		"12 servers read their connections": {quorum.Size(12).All(), false},
		"all servers recover":               {quorum.Size(coin.MaxServers).All(), true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFakeFleet(t, 1)
			f.client.engine.Config.Fleet.GetLiveStreams = func() quorum.Set { return test.liveServers }
			f.editReply = func(_ coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
				reply.Status, reply.Reports = wire.StatusRecovering, nil
				return test.isRecovering
			}
			f.receiveLargePayment(100)
			f.runFor(5 * time.Minute)
			f.requireOwnedCount(1)
			f.editReply = nil
			f.runFor(3 * transfer.MaxRetryInterval)
			f.requireOwnedCount(101)
		})
	}
}

func TestHungServerDoesNotDelayALargePaymentAfterAnOutage(t *testing.T) {
	const hungServer = 12
	// The outages end at different points of the longest wait for slow servers, which is a minute.
	for outage := 2 * time.Minute; outage < 3*time.Minute; outage += 10 * time.Second {
		f := startFakeFleet(t, 1)
		f.client.engine.Config.Fleet.GetLiveStreams = quorum.Size(hungServer + 1).All
		endsAt := f.now + outage
		f.editReply = func(server coin.ServerIndex, _ *wire.Request, _ *wire.Reply) bool {
			return server < hungServer || server > hungServer && f.now >= endsAt
		}
		f.receiveLargePayment(100)
		f.runFor(outage)
		f.requireOwnedCount(1)
		f.runFor(3 * transfer.MaxRetryInterval)
		f.requireOwnedCount(101)
	}
}
