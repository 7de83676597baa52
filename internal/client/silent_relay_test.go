package client

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// drawServers returns count random servers of candidates.
func drawServers(random *rand.Rand, candidates quorum.Set, count int) (servers quorum.Set) {
	for servers.Len() < count {
		servers |= (candidates &^ servers).Select(1, random.IntN(coin.MaxServers))
	}
	return servers
}

// Only 13 servers reach fakeTarget, and the wallet reaches one of them. Its subscriptions are at other servers.
func TestWalletFindsItsOnlyReachableRelay(t *testing.T) {
	const maxDelay = 15 * time.Second
	for name, test := range map[string]struct {
		coinCount  int
		hasNotices bool
	}{"small": {2, true}, "large": {1000, true}, "without a notice": {2, false}} {
		silentRequestCount := 0
		for seed := range uint64(20) {
			f, random := startFakeFleet(t, test.coinCount), rand.New(rand.NewPCG(seed, 0))
			candidates := f.client.engine.Size.All().Without(fakeTarget)
			for server := range candidates.Members() {
				if f.requestCounts[wire.OpPoll][server] > 0 {
					candidates = candidates.Without(server)
				}
			}
			relays := drawServers(random, candidates, 13)
			silent := drawServers(random, relays, 12)
			var startedAt, reachedAt time.Duration
			f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
				if request.Op == wire.OpPoll {
					addRecovery(request, reply, 2, 0)
					if reply.Notice.IsSubscribed = test.hasNotices; test.hasNotices && request.Poll.Busy == 0 && !request.Poll.IsBackup {
						reply.Notice.Repairs = []wire.RepairNotice{{ID: request.Poll.Sequence, Target: fakeTarget, Relays: relays}}
					}
				}
				if request.Op == wire.OpCollect {
					startedAt, reply.Collect = cmp.Or(startedAt, f.now), &wire.CollectReply{State: wire.CollectUnreachable, Relays: relays}
					if silent.Has(server) {
						silentRequestCount++
					} else if relays.Has(server) {
						reachedAt, reply.Collect = cmp.Or(reachedAt, f.now), &wire.CollectReply{Wait: time.Second}
					}
				}
				return !silent.Has(server)
			}
			for reachedAt == 0 && f.now < time.Hour {
				f.runFor(time.Second)
			}
			if reachedAt == 0 || reachedAt-startedAt > maxDelay {
				t.Errorf("%s, seed %d: the first request was at %v and the first to the reachable relay at %v, expected within %v", name, seed, startedAt, reachedAt, maxDelay)
			}
		}
		if silentRequestCount == 0 {
			t.Errorf("%s: no request went to a silent relay", name)
		}
	}
}

// Every reply after the notice waits in a queue at the wallet, which requests would only lengthen.
func TestRelayTimeoutsStillDoubleBehindAQueue(t *testing.T) {
	const duration, maxCollectCount = 2 * time.Minute, 30
	f, collectCount, checkCount := startFakeFleet(t, 2), 0, 0
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		switch f.queueDelay = time.Minute; request.Op {
		case wire.OpPoll:
			addRecovery(request, reply, 2, 0)
			f.queueDelay, reply.Notice.Repairs = 0, []wire.RepairNotice{{ID: 1, Target: fakeTarget}}
		case wire.OpCollect:
			collectCount, reply.Collect = collectCount+1, &wire.CollectReply{}
		default:
			checkCount++
		}
		return true
	}
	if f.runFor(duration); collectCount < 8 || collectCount > maxCollectCount || checkCount > 4*coin.MaxServers {
		t.Errorf("%d ticket requests and %d checks in %v, expected 8 to %d and at most %d", collectCount, checkCount, duration, maxCollectCount, 4*coin.MaxServers)
	}
}
