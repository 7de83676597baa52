package gateway

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

func TestNothingIsNotifiedForASilentTargetOrWithoutAQuorum(t *testing.T) {
	for name, serving := range map[string]quorum.Set{
		"a silent target":    fleetSize.All().Without(testTarget),
		"no quorum":          fleetSize.All().Select(fleetSize.Quorum()-1, 0),
		"a recovering relay": fleetSize.All().Without(self),
	} {
		s := newTestServer(t)
		s.setServing(serving)
		s.runFor(tickInterval)
		w := s.addWallet()
		s.requestNotice(w)
		s.runFor(wire.PollInterval)
		s.requireNoticeCount("with "+name+", the wallet", w, 0)
		s.setServing(fleetSize.All())
		s.runFor(tickInterval)
		s.requireNoticeCount("after "+name+", the wallet", w, 1)
	}
}

// requestAllNotices polls with every server pending, and returns the number of pushes that follow.
func (s *testServer) requestAllNotices(w *testSubscriber, afterPoll func()) int {
	w.poll.Pending = fleetSize.All()
	s.sendPoll(w)
	afterPoll()
	previousCount := s.GetCounts().NoticesPushed
	s.runFor(wire.PollInterval)
	return int(s.GetCounts().NoticesPushed - previousCount)
}

func TestPushesToAnUnprovenAddressStayWithinMaxAmplification(t *testing.T) {
	const maxPushCount = wire.MaxAmplification * wire.MinPollSize / plainNoticeSize
	for name, test := range map[string]struct {
		// The wallet polls from port 1 and then from lastPort, and may then answer its first notice.
		lastPort             uint16
		isAnswered, isProven bool
	}{"no answer": {1, false, false}, "an answer": {1, true, true},
		"an answer to a notice for an earlier address": {2, true, false}} {
		s := newTestServer(t)
		w := s.addWallet()
		w.isAsleep = true
		w.origin.Route.Endpoint = buildUDPEndpoint(1)
		s.requestNotice(w)
		w.origin.Route.Endpoint = buildUDPEndpoint(test.lastPort)
		pushCount := s.requestAllNotices(w, func() {
			if test.isAnswered {
				s.endNotice(w.notices[0].ID, w.origin.Route.Endpoint, s.now)
			}
		})
		if pushCount == 0 || pushCount > maxPushCount != test.isProven {
			t.Errorf("%s: %d notices were pushed, with a limit of %d for an unproven address", name, pushCount,
				maxPushCount)
		}
	}
}

func TestNoticeProvesOnlyItsOwnAddressAndOnlyOnce(t *testing.T) {
	for port := range uint16(2) {
		s := newTestServer(t)
		w := s.addWallet()
		w.origin.Route.Endpoint = buildUDPEndpoint(0)
		id := s.requestNotice(w).Repairs[0].ID
		if isProven := s.endNotice(id, buildUDPEndpoint(port), s.now); isProven != (port == 0) ||
			s.endNotice(id, buildUDPEndpoint(port), s.now) {
			t.Errorf("port %d: the first answer is accepted: %t; expected that only for port 0, and never for a second answer", port, isProven)
		}
	}
}

func TestNoticesFollowThePacer(t *testing.T) {
	s := newTestServer(t)
	wallets := s.subscribeWallets(4 * noticeRate)
	s.recoverTarget(0)
	if s.runFor(time.Second); s.GetCounts().NoticesIssued != noticeRate {
		t.Errorf("counts = %+v after 1s, expected %d notices", s.GetCounts(), noticeRate)
	}
	if notice := s.requestNotice(wallets[len(wallets)-1]); len(notice.Repairs) != 0 || notice.QueueDelay == 0 {
		t.Errorf("the poll of a waiting wallet got %+v, expected a queue delay and no notice", notice)
	}
}

func TestLargeWalletIsNotifiedFirstAfterARecovery(t *testing.T) {
	s := newTestServer(t)
	large := s.subscribeWallets(noticeRate)[noticeRate-1]
	large.poll.IsLarge = true
	s.sendPoll(large)
	s.recoverTarget(0)
	s.awaitAnswers(2*tickInterval, large)
}

func TestUnansweredNoticeIsRepeatedAndThenQueuedLast(t *testing.T) {
	s := newTestServer(t)
	wallets := s.subscribeWallets(4 * noticeRate)
	sleeping := wallets[0]
	sleeping.isAsleep = true
	s.recoverTarget(0)
	s.runFor(wire.SubscriptionTTL)
	s.requireNoticeCount("the sleeping wallet", sleeping, flow.MaxSendCount)
	lastOtherAt := wallets[len(wallets)-1].noticeTimes[0]
	if sleeping.noticeTimes[maxTicketPushCount-1] >= lastOtherAt ||
		sleeping.noticeTimes[maxTicketPushCount] < lastOtherAt {
		t.Errorf("notices were sent at %v, expected %d of them before the last other wallet's at %v",
			sleeping.noticeTimes, maxTicketPushCount, lastOtherAt)
	}
	if counts := s.GetCounts(); counts.NoticesLapsed != 1 || len(s.repairs) != 0 ||
		sleeping.notices[0].ID != sleeping.notices[flow.MaxSendCount-1].ID {
		t.Errorf("counts = %+v with %d open notices, expected one lapsed notice with one ID", counts, len(s.repairs))
	}
}

// Each way to end a stall returns the wallet that then has the coins of w.
func TestHealTimeAfterAStallDoesNotDependOnItsLength(t *testing.T) {
	for name, endStall := range map[string]func(s *testServer, w *testSubscriber) *testSubscriber{
		"lost notices": func(_ *testServer, w *testSubscriber) *testSubscriber { return w },
		"late notices": func(s *testServer, w *testSubscriber) *testSubscriber {
			s.endNotice(w.notices[0].ID, w.origin.Route.Endpoint, s.now)
			return w
		},
		"restart": func(s *testServer, w *testSubscriber) *testSubscriber {
			restarted := s.addWallet()
			restarted.origin.KeyCoin, restarted.poll.Subscriber = w.origin.KeyCoin, w.poll.Subscriber+1
			return restarted
		},
	} {
		for _, stall := range []time.Duration{4 * time.Second, 10 * time.Second, 40 * time.Second} {
			t.Run(fmt.Sprintf("%s/stall=%v", name, stall), func(t *testing.T) {
				s := newTestServer(t)
				wallets := s.subscribeWallets(noticeRate)
				for _, w := range wallets {
					w.isAsleep = true
				}
				s.recoverTarget(0)
				if s.runFor(stall); s.GetCounts().NoticesPushed <= s.GetCounts().NoticesIssued {
					t.Fatalf("counts = %+v, expected repeated notices", s.GetCounts())
				}
				for index, w := range wallets {
					w.isAsleep, wallets[index] = false, endStall(s, w)
					s.requestNotice(wallets[index])
				}
				s.awaitAnswers(1100*time.Millisecond, wallets...)
			})
		}
	}
}

func TestWalletsThatAskAgainAndAgainDoNotStarveAnotherOne(t *testing.T) {
	for _, isAsleep := range []bool{false, true} {
		s := newTestServer(t)
		wallets := s.subscribeWallets(noticeRate)
		honest := wallets[len(wallets)-1]
		s.recoverTarget(0)
		s.waitUntil("the honest wallet has a notice", 4*time.Second, func() bool {
			for _, w := range wallets[:len(wallets)-1] {
				w.isAsleep, w.poll.IsLarge = isAsleep, true
				s.requestNotice(w)
			}
			return honest.hasAnswered
		})
	}
}

func TestWalletsThatNeverFixDoNotDelayOneThatDoes(t *testing.T) {
	s := newTestServer(t)
	for _, w := range s.subscribeWallets(noticeRate) {
		s.addOpenRepair(w)
		s.requestNotice(w)
	}
	honest := s.wallets[noticeRate-1]
	for range 3 {
		delete(s.senders, sender(honest.origin.KeyCoin))
		honest.hasAnswered = false
		s.requestNotice(honest)
		s.awaitAnswers(3*tickInterval, honest)
	}
}

func TestFirstNoticePrecedesThoseOfWalletsThatHaveJustHadOne(t *testing.T) {
	s := newTestServer(t)
	wallets := s.subscribeWallets(noticeRate)
	s.recoverTarget(0)
	s.awaitAnswers(2*time.Second, wallets...)
	for _, w := range append(wallets, s.addWallet()) {
		s.requestNotice(w)
	}
	s.awaitAnswers(3*tickInterval, s.wallets[noticeRate])
}

func TestWalletsThatAskForEveryTargetDoNotDelayAnotherOne(t *testing.T) {
	s := newTestServer(t)
	for _, w := range s.subscribeWallets(noticeRate) {
		w.poll.Pending = fleetSize.All()
		s.sendPoll(w)
	}
	honest := s.addWallet()
	s.requestNotice(honest)
	s.awaitAnswers(5*tickInterval, honest)
}

func TestRemovedNoticesDoNotAccumulateBehindAWaitingOne(t *testing.T) {
	const pollCount, maxQueueLength = 10_000, 100
	s := newTestServer(t)
	s.setServing(fleetSize.All().Without(testTarget))
	s.runFor(tickInterval)
	s.requestNotice(s.addWallet())
	w := s.addWallet()
	for range pollCount {
		s.requestNotice(w)
		w.poll.Pending = 0
		s.sendPoll(w)
	}
	if count := s.GetCounts().WaitingWallets; count < 2 || count > maxQueueLength {
		t.Errorf("the queue has %d notices for 2 subscriptions, expected 2 to %d", count, maxQueueLength)
	}
}
