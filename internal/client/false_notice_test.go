package client

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// addRecovery adds to the answer to a poll that fakeTarget has taken the incarnations up to number, with horizon.
func addRecovery(request *wire.Request, reply *wire.Reply, number uint32, horizon replica.Stamp) {
	if from := request.Poll.Handled[fakeTarget]; from < number {
		reply.Notice.Recoveries = []wire.Recovery{{Server: fakeTarget, From: from, To: number, Horizon: horizon}}
	}
}

// fakeTarget is wiped, which gives it incarnation 2. The wallet first hears only its primary.
func TestFalseNoticeOfOneServerHidesNoRecovery(t *testing.T) {
	for name, falsify := range map[string]func(*wire.Request, *wire.Reply){
		"false horizon":     func(request *wire.Request, reply *wire.Reply) { addRecovery(request, reply, 2, 1000) },
		"false incarnation": func(request *wire.Request, reply *wire.Reply) { addRecovery(request, reply, 9, 1000) },
		"absent target": func(_ *wire.Request, reply *wire.Reply) {
			reply.Notice.Serving = reply.Notice.Serving.Without(fakeTarget)
		},
		"notices for another target": func(request *wire.Request, reply *wire.Reply) {
			reply.Notice.Repairs = []wire.RepairNotice{{ID: request.Poll.Sequence, Target: fakeTarget + 1}}
		},
	} {
		for _, restarts := range []bool{false, true} {
			f := startFakeFleet(t, 2)
			var faulty quorum.Set
			falsifiedCount, isWiped, hasRequestedTickets := 0, false, false
			f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
				hasRequestedTickets = hasRequestedTickets || request.Op == wire.OpCollect && request.Target == fakeTarget
				// A correct server answers a keepalive only with news.
				if request.Op != wire.OpPoll || request.Poll.IsKeepalive && request.Poll.IsBackup && !isWiped || server == fakeTarget {
					return false
				}
				if faulty == 0 && !request.Poll.IsBackup {
					faulty = faulty.With(server)
				}
				if faulty.Has(server) {
					falsify(request, reply)
					falsifiedCount++
				} else if isWiped {
					addRecovery(request, reply, 2, 0)
				}
				return true
			}
			if f.runFor(wire.PollInterval); falsifiedCount == 0 {
				t.Fatalf("%s: no notice was falsified", name)
			}
			if isWiped = true; restarts {
				f.restartWith(f.client.GetEntries())
			}
			if f.runFor(4 * wire.PollInterval); !hasRequestedTickets {
				t.Errorf("%s, restarts = %t: the wallet requested no tickets for server %d", name, restarts, fakeTarget)
			}
		}
	}
}

// A wallet without a coin takes incarnation 2 from the vote of fakeTarget. Another epoch means that this was false, and that a wipe has taken the number since.
func TestServersOwnIncarnationNumberCountsOnlyInTheEpochOfItsReply(t *testing.T) {
	for noticeEpoch, expectedSuspectCount := range map[quorum.Epoch]int{1: 0, 2: 1} {
		f := startFakeFleet(t, 1)
		f.restartWith(append(f.client.GetEntries(), Entry{Kind: EntrySpent, Version: coin.Version{Generation: 1}}))
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if reply.Epoch = 1; server == fakeTarget {
				reply.Incarnations = 2
			}
			if request.Op == wire.OpPoll {
				reply.Epoch = noticeEpoch
				addRecovery(request, reply, 2, 0)
			}
			if request.Op == wire.OpCheck && server == fakeTarget {
				reply.Reports[0].HasNumber = false
			}
			return request.Op != wire.OpCollect
		}
		f.receiveCoin(5)
		f.runFor(2 * wire.PollInterval)
		stored := New(f.client.engine.Config, slices.Values(f.client.GetEntries()))
		if balance := stored.GetBalance(); balance.Owned != 1 || balance.Suspect != expectedSuspectCount || stored.engine.Ledger.GetHandled(fakeTarget) != 2 {
			t.Errorf("noticeEpoch = %d: balance %+v and stored incarnation %d, expected 1 coin, %d suspect and incarnation 2",
				noticeEpoch, balance, stored.engine.Ledger.GetHandled(fakeTarget), expectedSuspectCount)
		}
	}
}

// Every server hears only 11 peers, so no move helps.
func TestWalletBacksOffWhileNoServerHearsAQuorum(t *testing.T) {
	const intervalCount, maxPollCount = 10, 40
	f := startFakeFleet(t, 2)
	pollCount := 0
	f.editReply = func(server coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
		reply.Notice.Serving = f.client.engine.Size.All().Select(12, int(server))
		pollCount++
		return true
	}
	if f.runFor(intervalCount*wire.PollInterval + time.Second); pollCount > maxPollCount {
		t.Errorf("pollCount = %d in %d intervals, expected at most %d", pollCount, intervalCount, maxPollCount)
	}
}

// A command saves the wallet's first coin with a vote of fakeTarget in incarnation 2 and epoch 1, and exits before any poll.
func TestServersOwnIncarnationNumberSurvivesARestart(t *testing.T) {
	for noticeEpoch, expectedSuspectCount := range map[quorum.Epoch]int{1: 0, 2: 1} {
		f := startFakeFleet(t, 1)
		f.restartWith(nil)
		isRestarted := false
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if reply.Epoch = 1; server == fakeTarget {
				reply.Incarnations = 2
			}
			if request.Op == wire.OpPoll {
				reply.Epoch = noticeEpoch
				addRecovery(request, reply, 2, 0)
			}
			return isRestarted == (request.Op == wire.OpPoll)
		}
		f.receiveCoin(5)
		f.runFor(time.Second)
		isRestarted = true
		f.restartWith(f.client.GetEntries())
		f.runFor(2 * wire.PollInterval)
		stored := New(f.client.engine.Config, slices.Values(f.client.GetEntries()))
		if balance, handled := stored.GetBalance(), stored.engine.Ledger.ListHandledFor(fakeTarget + 1)[fakeTarget]; balance.Owned != 1 || balance.Suspect != expectedSuspectCount || handled != 2 {
			t.Errorf("noticeEpoch = %d: balance %+v and verified incarnation %d, expected 1 coin, %d suspect and incarnation 2", noticeEpoch, balance, handled, expectedSuspectCount)
		}
	}
}

// Each move from a running server leads to a stopped one, and its timeout leads back.
func TestWalletBacksOffWhileMostServersAreStopped(t *testing.T) {
	const runningCount, intervalCount, maxPollCount = 10, 10, 50
	f := startFakeFleet(t, 2)
	running := f.client.engine.Size.All().Select(runningCount, 0)
	answeredCount, unansweredCount := 0, 0
	f.editReply = func(server coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
		if reply.Notice.Serving = running; running.Has(server) {
			answeredCount++
		} else {
			unansweredCount++
		}
		return running.Has(server)
	}
	f.runFor(4 * wire.PollInterval)
	answeredCount, unansweredCount = 0, 0
	f.runFor(intervalCount * wire.PollInterval)
	if answeredCount > maxPollCount || unansweredCount == 0 {
		t.Errorf("%d polls of running servers and %d of stopped ones in %d intervals, expected at most %d and at least 1", answeredCount, unansweredCount, intervalCount, maxPollCount)
	}
}
