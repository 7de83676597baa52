package client

import (
	"fmt"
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

// 13 servers answer at once, slowCount are slow, and the others are down.
func TestLargePaymentEndsOnSlowServersThatTheQuorumNeeds(t *testing.T) {
	const promptCount, coinCount = 13, 3 * transfer.MaxCoins
	for _, slowCount := range []int{1, 11} {
		for _, serviceTime := range []time.Duration{4 * time.Second, 20 * time.Second} {
			t.Run(fmt.Sprint(slowCount, " servers take ", serviceTime), func(t *testing.T) {
				f, running := startFakeFleet(t, 1), quorum.Size(promptCount+slowCount).All()
				f.client.engine.Config.Fleet.GetLiveStreams = func() quorum.Set { return running }
				var idleAt [coin.MaxServers]time.Duration
				f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
					if f.queueDelay, reply.Notice.Serving = 0, running; request.Op == wire.OpVote && server >= promptCount {
						idleAt[server] = max(idleAt[server], f.now) + serviceTime
						f.queueDelay = idleAt[server] - f.now
					}
					confirmVotes(request, reply)
					return running.Has(server)
				}
				f.receiveLargePayment(coinCount)
				for f.now < 40*serviceTime && f.client.GetBalance().Owned <= coinCount {
					f.runFor(time.Second)
				}
				f.requireOwnedCount(1 + coinCount)
			})
		}
	}
}

// confirmVotes makes the votes of reply final, as fewer than a fast quorum must.
func confirmVotes(request *wire.Request, reply *wire.Reply) {
	for index := range request.Ballots {
		reply.Reports[index] = quorum.Report{Record: quorum.Record{Generation: request.Coins[index].Generation + 1, Tag: reply.Reports[index].Vote}, HasNumber: true}
	}
}

// 12 servers are down, and the 13th answers every request after a long sync.
func TestPaymentAcceptsLateRepliesThatTheQuorumNeeds(t *testing.T) {
	const slowServer, replyDelay = 12, 22 * time.Second
	for _, coinCount := range []int{1, 100} {
		t.Run(fmt.Sprint(coinCount, " coins"), func(t *testing.T) {
			f, running := startFakeFleet(t, 1), quorum.Size(slowServer+1).All()
			f.client.engine.Config.Fleet.GetLiveStreams = func() quorum.Set { return running }
			f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
				if f.queueDelay, reply.Notice.Serving = 0, running; server == slowServer {
					f.queueDelay = replyDelay
				}
				confirmVotes(request, reply)
				return running.Has(server)
			}
			f.receiveLargePayment(coinCount)
			f.runFor(2 * replyDelay)
			f.requireOwnedCount(1 + coinCount)
		})
	}
}
