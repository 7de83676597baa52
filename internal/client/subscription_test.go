package client

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client/subscription"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// A wallet without a subscription needs a second poll to tell. One with a subscription first lets three polls time out.
func TestWalletRepairsWithoutANoticeOnlyAfterRepeatedPolls(t *testing.T) {
	for isSubscribed, expectedPollCount := range map[bool]int{true: 4, false: 2} {
		f := startFakeFleet(t, 2)
		entries := append(f.client.GetEntries(), Entry{Kind: EntrySaved, Version: coin.Version{Coin: 5, Generation: 1}, UnconfirmedServers: 1 << fakeTarget})
		pollCount, hasRequestedTickets := 0, false
		f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			hasRequestedTickets = hasRequestedTickets || request.Op == wire.OpCollect
			if reply.Notice.IsSubscribed = isSubscribed; request.Op == wire.OpPoll && !request.Poll.IsBackup && !hasRequestedTickets {
				pollCount++
			}
			return request.Op == wire.OpPoll
		}
		f.restartWith(entries)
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
	// Each server is asked for a reply in this time.
	f.runFor(intervalCount * wire.PollInterval)
	pollCount := 0
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
		if request.Op == wire.OpPoll {
			pollCount++
		}
		return true
	}
	if f.runFor(intervalCount * wire.PollInterval); pollCount < subscription.Count*intervalCount || pollCount > subscription.Count*(intervalCount+2) {
		t.Errorf("pollCount = %d in %d intervals, expected %d in each", pollCount, intervalCount, subscription.Count)
	}
}

func TestSilentPrimaryMovesWithoutBackoffOnlyWhileTheBackupAnswers(t *testing.T) {
	const pollCount = 6
	// measureGrowth returns the time of six timeouts over that of the first two, which is about 3 without backoff.
	measureGrowth := func(isBackupAnswered bool) float64 {
		f := startFakeFleet(t, 2)
		f.client.Start()
		f.runFor(wire.PollInterval)
		var sendTimes []time.Duration
		f.editReply = func(_ coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
			if !request.Poll.IsBackup && !request.Poll.IsKeepalive {
				sendTimes = append(sendTimes, f.now)
			}
			return request.Poll.IsBackup && isBackupAnswered
		}
		if f.runFor(11 * wire.PollInterval); len(sendTimes) <= pollCount {
			t.Fatalf("the primary got %d polls, expected over %d", len(sendTimes), pollCount)
		}
		return float64(sendTimes[pollCount]-sendTimes[0]) / float64(sendTimes[2]-sendTimes[0])
	}
	if withBackup, inOutage := measureGrowth(true), measureGrowth(false); withBackup > 3.5 || inOutage < 4 {
		t.Errorf("the growth is %.1f while the backup answers and %.1f in an outage, expected at most 3.5 and at least 4", withBackup, inOutage)
	}
}

// restartWith replaces the wallet by a started one that has entries.
func (f *fakeFleet) restartWith(entries []Entry) {
	f.client.Close()
	f.client = New(f.client.engine.Config, slices.Values(entries))
	f.client.Start()
}

// No subscription reports the loss of a relay that has sent no notice.
func TestWalletLeavesADeadRelayBeforeItsAnnouncedWait(t *testing.T) {
	const maxDelay = 5 * time.Second
	f := startFakeFleet(t, 2)
	var firstRelay coin.ServerIndex
	var failedAt, movedAt time.Duration
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		switch reply.Notice.IsSubscribed = false; {
		case request.Op != wire.OpCollect:
		case failedAt == 0:
			firstRelay, failedAt, reply.Collect = server, f.now, &wire.CollectReply{Wait: wire.MaxRepairWait}
			return true
		case server != firstRelay && movedAt == 0:
			movedAt = f.now
		}
		return request.Op == wire.OpPoll
	}
	f.restartWith(append(f.client.GetEntries(), Entry{Kind: EntrySaved, Version: coin.Version{Coin: 5, Generation: 1}, UnconfirmedServers: 1 << fakeTarget}))
	if f.runFor(time.Minute); movedAt == 0 || movedAt-failedAt > maxDelay {
		t.Errorf("the relay failed at %v and the wallet moved at %v, expected within %v", failedAt, movedAt, maxDelay)
	}
}

func TestWalletPollsAgainOnceOnlyItsBackupHasAnsweredAKeepalive(t *testing.T) {
	f := startFakeFleet(t, 2)
	var answeredAt, polledAt time.Duration
	isPrimaryKeepalive := false
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		switch poll := request.Poll; {
		case poll == nil:
		case answeredAt != 0:
			polledAt = cmp.Or(polledAt, f.now)
		case !poll.IsBackup:
			isPrimaryKeepalive = poll.IsKeepalive
			return !poll.IsKeepalive
		case isPrimaryKeepalive:
			answeredAt, reply.Notice.Sequence = f.now, poll.Sequence
			reply.Notice.Recoveries = []wire.Recovery{{Server: fakeTarget, From: 1, To: 2}}
		}
		return request.Op == wire.OpPoll
	}
	f.runFor(4 * wire.PollInterval)
	if answeredAt == 0 || polledAt-answeredAt > 2*time.Second {
		t.Errorf("the backup answered at %v and the wallet polled at %v, expected within 2s", answeredAt, polledAt)
	}
}

func TestPollThatDrawsOnlyAPushIsRepeated(t *testing.T) {
	f := startFakeFleet(t, 2)
	var sequences []uint32
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		if !request.Poll.IsBackup {
			sequences = append(sequences, request.Poll.Sequence)
			reply.Notice.IsPushed = len(sequences) == 1
		}
		return true
	}
	f.restartWith(f.client.GetEntries())
	f.runFor(wire.PollInterval / 2)
	if !slices.Equal(sequences, []uint32{1, 1}) {
		t.Errorf("the primary got the polls %v, expected the first one twice", sequences)
	}
}
