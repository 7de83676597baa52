package subscription

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

func TestNothingIsGrantedForASilentTargetOrWithoutAQuorum(t *testing.T) {
	for name, serving := range map[string]quorum.Set{
		"a silent target":    fleetSize.All().Without(testTarget),
		"no quorum":          fleetSize.All().Select(fleetSize.Quorum()-1, 0),
		"a recovering relay": fleetSize.All().Without(self),
	} {
		s := newTestServer(t)
		s.setServing(serving)
		s.runFor(tickInterval)
		w := s.addWallet()
		s.requestGrant(w)
		s.runFor(wire.PollInterval)
		s.requireGrantCount("with "+name+", the wallet", w, 0)
		s.setServing(fleetSize.All())
		s.runFor(tickInterval)
		s.requireGrantCount("after "+name+", the wallet", w, 1)
	}
}

// requestAllGrants polls with every server pending, and returns the number of pushes that follow.
func (s *testServer) requestAllGrants(w *testWallet, afterPoll func()) int {
	w.poll.Pending = fleetSize.All()
	s.sendPoll(w)
	afterPoll()
	previousCount := s.GetCounts().NoticesPushed
	s.runFor(wire.PollInterval)
	return int(s.GetCounts().NoticesPushed - previousCount)
}

func TestPushesToAnUnprovenAddressStayWithinMaxAmplification(t *testing.T) {
	const maxPushCount = wire.MaxAmplification * wire.MinPollSize / maxNoticeSize
	for name, test := range map[string]struct {
		// The wallet polls from port 1 and then from lastPort, and may then answer its first grant.
		lastPort             uint16
		isAnswered, isProven bool
	}{"no answer": {1, false, false}, "an answer": {1, true, true}, "an answer to a grant for an earlier address": {2, true, false}} {
		s := newTestServer(t)
		w := s.addWallet()
		w.isAsleep = true
		w.origin.Route.Endpoint = buildUDPEndpoint(1)
		s.requestGrant(w)
		w.origin.Route.Endpoint = buildUDPEndpoint(test.lastPort)
		pushCount := s.requestAllGrants(w, func() {
			if test.isAnswered {
				s.AnswerGrant(w.grants[0].ID, w.origin.Route.Endpoint, s.now)
			}
		})
		if pushCount == 0 || pushCount > maxPushCount != test.isProven {
			t.Errorf("%s: %d notices were pushed, with a limit of %d for an unproven address", name, pushCount, maxPushCount)
		}
	}
}

func TestGrantProvesOnlyItsOwnAddressAndOnlyOnce(t *testing.T) {
	for port := range uint16(2) {
		s := newTestServer(t)
		w := s.addWallet()
		w.origin.Route.Endpoint = buildUDPEndpoint(0)
		id := s.requestGrant(w).Grants[0].ID
		if isProven := s.AnswerGrant(id, buildUDPEndpoint(port), s.now); isProven != (port == 0) || s.AnswerGrant(id, buildUDPEndpoint(port), s.now) {
			t.Errorf("port %d: the first answer is accepted: %t; expected that only for port 0, and never for a second answer", port, isProven)
		}
	}
}

func TestGrantsFollowThePacer(t *testing.T) {
	s := newTestServer(t)
	wallets := s.subscribeWallets(4 * grantRate)
	s.recoverTarget(0)
	if s.runFor(time.Second); s.GetCounts().GrantsIssued != grantRate {
		t.Errorf("counts = %+v after 1s, expected %d grants", s.GetCounts(), grantRate)
	}
	if notice := s.requestGrant(wallets[len(wallets)-1]); len(notice.Grants) != 0 || notice.QueueDelay == 0 {
		t.Errorf("the poll of a waiting wallet got %+v, expected a queue delay and no grant", notice)
	}
}

func TestGrantsContinueWithoutCredit(t *testing.T) {
	s := newTestServer(t)
	wallets := s.subscribeWallets(10)
	s.pacer.Spend(1<<30, 0)
	s.recoverTarget(0)
	s.awaitAnswers(time.Second, wallets...)
}

func TestLargeWalletIsGrantedFirstAfterARecovery(t *testing.T) {
	s := newTestServer(t)
	large := s.subscribeWallets(grantRate)[grantRate-1]
	large.poll.IsLarge = true
	s.sendPoll(large)
	s.recoverTarget(0)
	s.awaitAnswers(2*tickInterval, large)
}

func TestUnansweredGrantIsRepeatedAndThenQueuedLast(t *testing.T) {
	s := newTestServer(t)
	wallets := s.subscribeWallets(4 * grantRate)
	sleeping := wallets[0]
	sleeping.isAsleep = true
	s.recoverTarget(0)
	s.runFor(wire.SubscriptionTTL)
	s.requireGrantCount("the sleeping wallet", sleeping, flow.MaxSendCount)
	lastOtherAt := wallets[len(wallets)-1].grantTimes[0]
	if sleeping.grantTimes[promptSendCount-1] >= lastOtherAt || sleeping.grantTimes[promptSendCount] < lastOtherAt {
		t.Errorf("grants were sent at %v, expected %d of them before the last other wallet's at %v", sleeping.grantTimes, promptSendCount, lastOtherAt)
	}
	if counts := s.GetCounts(); counts.GrantsLapsed != 1 || len(s.sent) != 0 || sleeping.grants[0].ID != sleeping.grants[flow.MaxSendCount-1].ID {
		t.Errorf("counts = %+v with %d open grants, expected one lapsed grant with one ID", counts, len(s.sent))
	}
}

// Each way to end a stall returns the wallet that then has the coins of w.
func TestHealTimeAfterAStallDoesNotDependOnItsLength(t *testing.T) {
	for name, endStall := range map[string]func(s *testServer, w *testWallet) *testWallet{
		"lost grants": func(_ *testServer, w *testWallet) *testWallet { return w },
		"late grants": func(s *testServer, w *testWallet) *testWallet {
			s.AnswerGrant(w.grants[0].ID, w.origin.Route.Endpoint, s.now)
			return w
		},
		"restart": func(s *testServer, w *testWallet) *testWallet {
			restarted := s.addWallet()
			restarted.origin.KeyCoin, restarted.poll.Subscriber = w.origin.KeyCoin, w.poll.Subscriber+1
			return restarted
		},
	} {
		for _, stall := range []time.Duration{4 * time.Second, 10 * time.Second, 40 * time.Second} {
			t.Run(fmt.Sprintf("%s/stall=%v", name, stall), func(t *testing.T) {
				s := newTestServer(t)
				wallets := s.subscribeWallets(grantRate)
				for _, w := range wallets {
					w.isAsleep = true
				}
				s.recoverTarget(0)
				if s.runFor(stall); s.GetCounts().NoticesPushed <= s.GetCounts().GrantsIssued {
					t.Fatalf("counts = %+v, expected repeated grants", s.GetCounts())
				}
				for index, w := range wallets {
					w.isAsleep, wallets[index] = false, endStall(s, w)
					s.requestGrant(wallets[index])
				}
				s.awaitAnswers(1100*time.Millisecond, wallets...)
			})
		}
	}
}

func TestWalletsThatAskAgainAndAgainDoNotStarveAnotherOne(t *testing.T) {
	for _, isAsleep := range []bool{false, true} {
		s := newTestServer(t)
		wallets := s.subscribeWallets(grantRate)
		honest := wallets[len(wallets)-1]
		s.recoverTarget(0)
		s.waitUntil("the honest wallet has a grant", 4*time.Second, func() bool {
			for _, w := range wallets[:len(wallets)-1] {
				w.isAsleep, w.poll.IsLarge = isAsleep, true
				s.requestGrant(w)
			}
			return honest.hasAnswered
		})
	}
}

func TestWalletsThatNeverFixDoNotDelayOneThatDoes(t *testing.T) {
	s := newTestServer(t)
	for _, w := range s.subscribeWallets(grantRate) {
		w.origin.HasOpenRepair = true
		s.requestGrant(w)
	}
	honest := s.wallets[grantRate-1]
	for range 3 {
		honest.origin.HasOpenRepair, honest.hasAnswered = false, false
		s.requestGrant(honest)
		s.awaitAnswers(3*tickInterval, honest)
	}
}

func TestFirstGrantPrecedesThoseOfWalletsThatHaveJustHadOne(t *testing.T) {
	s := newTestServer(t)
	wallets := s.subscribeWallets(grantRate)
	s.recoverTarget(0)
	s.awaitAnswers(2*time.Second, wallets...)
	for _, w := range append(wallets, s.addWallet()) {
		s.requestGrant(w)
	}
	s.awaitAnswers(3*tickInterval, s.wallets[grantRate])
}

func TestWalletsThatAskForEveryTargetDoNotDelayAnotherOne(t *testing.T) {
	s := newTestServer(t)
	for _, w := range s.subscribeWallets(grantRate) {
		w.poll.Pending = fleetSize.All()
		s.sendPoll(w)
	}
	honest := s.addWallet()
	s.requestGrant(honest)
	s.awaitAnswers(5*tickInterval, honest)
}

func TestRemovedGrantsDoNotAccumulateBehindAWaitingOne(t *testing.T) {
	const pollCount, maxQueueLength = 10_000, 100
	s := newTestServer(t)
	s.setServing(fleetSize.All().Without(testTarget))
	s.runFor(tickInterval)
	s.requestGrant(s.addWallet())
	w := s.addWallet()
	for range pollCount {
		s.requestGrant(w)
		w.poll.Pending = 0
		s.sendPoll(w)
	}
	if count := s.GetCounts().WaitingWallets; count < 2 || count > maxQueueLength {
		t.Errorf("the queue has %d grants for 2 subscriptions, expected 2 to %d", count, maxQueueLength)
	}
}
