package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// The answer to a poll tells the wallet that its primary has recovered, and so is the target of its repair.
func TestWalletLeavesAHealingPrimaryThatHasAQueueOfNotices(t *testing.T) {
	for _, queueDelay := range []time.Duration{0, time.Second} {
		f := startFakeFleet(t, 2)
		// primaries holds the receiver of each poll of the primary subscription, and backup that of the other's latest.
		var primaries []coin.ServerIndex
		var backup coin.ServerIndex
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if request.Op != wire.OpPoll {
				return false
			}
			if reply.Notice.Sequence = request.Poll.Sequence; request.Poll.IsBackup {
				backup = server
				return true
			}
			if primaries = append(primaries, server); len(primaries) == 1 {
				reply.Notice.QueueDelay = queueDelay
				reply.Notice.Recoveries = []wire.Recovery{{Server: server, From: 1, To: 2, Horizon: 50}}
			}
			if server == primaries[0] {
				reply.Incarnations = 2
			}
			return true
		}
		// The horizon spares the key coin, without which the wallet would move in any case.
		f.restartWith(append(f.client.GetEntries(), Entry{Kind: EntrySaved, Version: coin.Version{Coin: 5, Generation: 1}, Stamp: 100}))
		for deadline := f.now + wire.PollInterval; len(primaries) == 0 && f.now < deadline; {
			f.runFor(fakeRoundTrip)
		}
		f.runFor(3 * time.Second)
		if len(primaries) < 2 || f.client.GetBalance().Suspect != 1 {
			t.Fatalf("queueDelay = %v: %d polls and balance %+v, expected another poll for 1 suspect coin", queueDelay, len(primaries), f.client.GetBalance())
		}
		if hasMoved := primaries[1] != primaries[0]; hasMoved != (queueDelay > 0) || primaries[1] == backup {
			t.Errorf("queueDelay = %v: the primaries are %v and the backup is %d, expected a move to a third server only behind a queue", queueDelay, primaries, backup)
		}
	}
}

func TestWalletSubscribesToNoServerWhoseNoticeItAwaits(t *testing.T) {
	const healthyServers quorum.Set = 1<<3 | 1<<11
	f := startFakeFleet(t, 2)
	var polledServers quorum.Set
	f.editReply = func(server coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
		if request.Op == wire.OpPoll {
			polledServers = polledServers.With(server)
		}
		return request.Op == wire.OpPoll
	}
	unconfirmed := f.client.engine.Size.All() &^ healthyServers
	f.restartWith(append(f.client.GetEntries(), Entry{Kind: EntrySaved, Version: coin.Version{Coin: 5, Generation: 1}, UnconfirmedServers: unconfirmed}))
	for deadline := f.now + wire.PollInterval; polledServers == 0 && f.now < deadline; {
		f.runFor(fakeRoundTrip)
	}
	if polledServers != healthyServers {
		t.Errorf("the wallet polled servers %b, expected %b", polledServers, healthyServers)
	}
}

func TestWalletLeavesAHealingPrimaryOnItsBackupsAnswer(t *testing.T) {
	f := startFakeFleet(t, 2)
	var primaries []coin.ServerIndex
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		if request.Op != wire.OpPoll {
			return false
		}
		reply.Notice.Sequence = request.Poll.Sequence
		if !request.Poll.IsBackup {
			primaries = append(primaries, server)
		} else if request.Poll.Sequence == 2 {
			reply.Notice.Recoveries = []wire.Recovery{{Server: request.Poll.Partner, From: 1, To: 2, Horizon: 50}}
		}
		return true
	}
	f.restartWith(f.client.GetEntries())
	f.runFor(3 * wire.PollInterval)
	if len(primaries) < 3 || primaries[1] != primaries[0] || primaries[2] == primaries[0] {
		t.Errorf("the primaries are %v, expected another one in the third poll", primaries)
	}
}
