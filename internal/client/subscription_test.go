package client

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client/repair"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// A wallet without a subscription needs a second poll to tell. One with a subscription first lets three polls time out.
func TestWalletRepairsWithoutAGrantOnlyAfterRepeatedPolls(t *testing.T) {
	for isSubscribed, expectedPollCount := range map[bool]int{true: 4, false: 2} {
		f := startFakeFleet(t, 2)
		entries := append(f.client.GetEntries(), Entry{Kind: EntrySaved, Version: coin.Version{Coin: 5, Generation: 1}, UnconfirmedServers: 1 << fakeTarget})
		f.client.Close()
		f.client = New(f.client.engine.Config, slices.Values(entries))
		pollCount, hasRequestedTickets := 0, false
		f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			hasRequestedTickets = hasRequestedTickets || request.Op == wire.OpCollect
			if reply.Notice.IsSubscribed = isSubscribed; request.Op == wire.OpPoll && !request.Poll.IsBackup && !hasRequestedTickets {
				pollCount++
			}
			return request.Op == wire.OpPoll
		}
		f.client.Start()
		if f.runFor(20 * time.Second); !hasRequestedTickets || pollCount != expectedPollCount {
			t.Errorf("isSubscribed %t: hasRequestedTickets = %t after %d polls, expected true after %d", isSubscribed, hasRequestedTickets, pollCount, expectedPollCount)
		}
	}
}

func TestWalletBehindALongQueueDoesNotRepeatItsPolls(t *testing.T) {
	const intervalCount = 10
	f := startFakeFleet(t, 2)
	f.client.Start()
	f.runFor(wire.PollInterval)
	f.queueDelay = 5 * time.Second
	f.runFor(3 * wire.PollInterval)
	pollCount := 0
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
		if request.Op == wire.OpPoll {
			pollCount++
		}
		return true
	}
	if f.runFor(intervalCount * wire.PollInterval); pollCount < repair.SubscriptionCount*intervalCount || pollCount > repair.SubscriptionCount*(intervalCount+2) {
		t.Errorf("pollCount = %d in %d intervals, expected %d in each", pollCount, intervalCount, repair.SubscriptionCount)
	}
}
