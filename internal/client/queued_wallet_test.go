package client

import (
	"cmp"
	"testing"
	"time"

	"example.com/lodestone/internal/client/subscription"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// restartWithUnconfirmedCoin replaces the wallet by one that awaits a notice for fakeTarget.
func (f *fakeFleet) restartWithUnconfirmedCoin() {
	f.restartWith(append(f.client.GetEntries(), Entry{
		Kind: EntrySaved, Version: coin.Version{Coin: 5, Generation: 1}, UnconfirmedServers: 1 << fakeTarget,
	}))
}

// Millions of wallets wait like this after a wipe.
func TestQueuedWalletSendsOnlyItsPeriodicPolls(t *testing.T) {
	const intervalCount = 40
	f := startFakeFleet(t, 2)
	var requestCounts [wire.OpCount]int
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		requestCounts[request.Op]++
		reply.Notice.QueueDelay = time.Minute
		return request.Op == wire.OpPoll
	}
	f.restartWithUnconfirmedCoin()
	f.runFor(intervalCount * wire.PollInterval)
	minPollCount, maxPollCount := subscription.Count*(intervalCount-1), subscription.Count*(intervalCount+4)
	if pollCount := requestCounts[wire.OpPoll]; pollCount < minPollCount || pollCount > maxPollCount ||
		requestCounts[wire.OpCollect] > 0 {
		t.Errorf("%d polls and %d requests for tickets, expected %d to %d and none",
			pollCount, requestCounts[wire.OpCollect], minPollCount, maxPollCount)
	}
}

func TestServersThatInventAQueueDelayARepairByAFewPolls(t *testing.T) {
	for liarCount, maxDelay := range map[int]time.Duration{1: 4 * wire.PollInterval, 2: 7 * wire.PollInterval} {
		f := startFakeFleet(t, 2)
		var liars quorum.Set
		var startedAt, requestedAt time.Duration
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if request.Op == wire.OpCollect {
				requestedAt = cmp.Or(requestedAt, f.now)
			}
			if request.Op != wire.OpPoll {
				return false
			}
			if request.Poll.Sequence == 1 && (!request.Poll.IsBackup || liarCount == subscription.Count) {
				liars, startedAt = liars.With(server), f.now
			}
			if liars.Has(server) {
				reply.Notice.QueueDelay = time.Minute
			} else if !request.Poll.IsBackup && request.Poll.Pending.Has(fakeTarget) {
				reply.Notice.Repairs = []wire.RepairNotice{{ID: request.Poll.Sequence, Target: fakeTarget}}
			}
			return true
		}
		f.restartWithUnconfirmedCoin()
		f.runFor(2 * maxDelay)
		if delay := requestedAt - startedAt; liars.Len() != liarCount || delay < wire.PollInterval || delay > maxDelay {
			t.Errorf("%d liars delayed the request by %v, expected %d and %v to %v",
				liars.Len(), delay, liarCount, wire.PollInterval, maxDelay)
		}
	}
}

// An overloaded relay answers only some requests.
func TestOccasionalRepliesDoNotResetTheBackoffOfRequests(t *testing.T) {
	const replyPeriod, duration, maxCollectCount = 3, 2 * time.Minute, 40
	f, collectCount := startFakeFleet(t, 2), 0
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		if request.Op != wire.OpCollect {
			reply.Notice.IsSubscribed = false
			return true
		}
		collectCount, reply.Collect = collectCount+1, &wire.CollectReply{}
		return collectCount%replyPeriod == 0
	}
	f.restartWithUnconfirmedCoin()
	if f.runFor(duration); collectCount < 4*replyPeriod || collectCount > maxCollectCount {
		t.Errorf("%d requests for tickets in %v, expected %d to %d", collectCount, duration, 4*replyPeriod, maxCollectCount)
	}
}
