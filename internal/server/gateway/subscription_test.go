package gateway

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestNoticeNeedsAProvedCoinOrAConnection(t *testing.T) {
	for _, test := range []struct{ isKeyed, hasStream, expected bool }{{true, false, true}, {false, true, true}, {}} {
		s := newTestServer(t)
		w := s.addWallet()
		w.origin.IsKeyed = test.isKeyed
		if !test.hasStream {
			w.origin.Route.Endpoint = buildUDPEndpoint(1)
		}
		notice := s.requestNotice(w)
		s.runFor(time.Second)
		if notice.IsSubscribed != test.expected || len(notice.Repairs) > 0 != test.expected ||
			w.hasAnswered != test.expected {
			t.Errorf("%+v: notice = %+v, and the wallet got %d notices", test, notice, len(w.notices))
		}
	}
}

func TestOnlyWalletsAtRiskGetANotice(t *testing.T) {
	const horizon = 100
	for stamps, expected := range map[wire.Stamps]int{
		{Vote: horizon - 1}: 0,
		{Vote: horizon}:     1,
		{Repair: horizon, Repaired: 1 << testTarget}:     1,
		{Repair: horizon - 1, Repaired: 1 << testTarget}: 0,
		{Repair: horizon, Repaired: 1 << testPartner}:    0,
	} {
		s := newTestServer(t)
		subscribed, waking := s.addWallet(), s.addWallet()
		subscribed.poll.Stamps, waking.poll.Stamps = stamps, stamps
		s.sendPoll(subscribed)
		s.recoverTarget(horizon)
		s.runFor(time.Second)
		notice := s.sendPoll(waking)
		if len(subscribed.notices) != expected || len(waking.notices) != expected ||
			!slices.Equal(notice.Recoveries, []wire.Recovery{{Server: testTarget, To: 1, Horizon: horizon}}) {
			t.Errorf("%+v: %d notices were pushed and a poll got %+v, expected %d notices each and the recovery",
				stamps, len(subscribed.notices), notice, expected)
		}
	}
}

func TestBallotPutsASubscriptionAtRisk(t *testing.T) {
	s := newTestServer(t)
	wallets := s.subscribeWallets(2)
	stamp := s.CoverBallot(wallets[0].origin.KeyCoin, nil, 0, s.now)
	s.recoverTarget(stamp)
	s.runFor(time.Second)
	s.requireNoticeCount("the payee", wallets[0], 1)
	s.requireNoticeCount("the other wallet", wallets[1], 0)
	if stamp := s.CoverBallot(wallets[1].origin.KeyCoin, nil, 0, s.now); stamp != 0 {
		t.Errorf("a wallet that has not heard of the recovery is covered up to %d, expected 0", stamp)
	}
}

func TestBackupGetsNoticesOnceItsPrimaryIsLost(t *testing.T) {
	for name, losePrimary := range map[string]func(s *testServer){
		"a stopped primary": func(s *testServer) { s.setServing(fleetSize.All().Without(testPartner)) },
		"a restarted primary": func(s *testServer) {
			s.view.Processes[testPartner]++
			s.view.Version++
		},
	} {
		s := newTestServer(t)
		w := s.addWallet()
		w.poll.IsBackup, w.poll.Partner = true, testPartner
		s.requestNotice(w)
		s.runFor(time.Second)
		s.requireNoticeCount("the backup of a serving primary", w, 0)
		losePrimary(s)
		s.runFor(time.Second)
		s.requireNoticeCount("the backup of "+name, w, 1)
	}
}

func TestSubscriptionsAreBoundedAndExpire(t *testing.T) {
	s := newTestServer(t)
	w := s.addWallet()
	for w.poll.Subscriber = range 3 {
		s.sendPoll(w)
	}
	if count := s.GetCounts().Subscribers; count != 2 {
		t.Fatalf("one key coin has %d subscriptions, expected 2", count)
	}
	for w.origin.KeyCoin = range coin.ID(maxSubscriptions) {
		if isSubscribed := s.sendPoll(w).IsSubscribed; isSubscribed != (w.origin.KeyCoin < maxSubscriptions-1) {
			t.Fatalf("key coin %d is subscribed: %t, with a limit of %d", w.origin.KeyCoin, isSubscribed,
				maxSubscriptions)
		}
	}
	if w.origin.KeyCoin = 1; !s.sendPoll(w).IsSubscribed {
		t.Error("a full table refused a renewal")
	}
	if s.runFor(wire.SubscriptionTTL); s.GetCounts().Subscribers != maxSubscriptions {
		t.Fatalf("%d subscriptions lasted for their TTL, expected all", s.GetCounts().Subscribers)
	}
	s.waitUntil("all subscriptions expire", wire.SubscriptionTTL,
		func() bool { return s.GetCounts().Subscribers == 0 })
	if s.sendPoll(w); len(s.unjournaled) > maxSubscriptions {
		t.Errorf("%d subscriptions wait for TakeRecords, expected at most %d", len(s.unjournaled), maxSubscriptions)
	}
}

func TestExpiredSubscriptionsLeaveTheQueueOfASilentTarget(t *testing.T) {
	const walletCount = 1000
	s := newTestServer(t)
	s.setServing(fleetSize.All().Without(testTarget))
	for range 5 {
		for range walletCount {
			s.requestNotice(s.addWallet())
		}
		s.runFor(2 * wire.SubscriptionTTL)
	}
	if counts := s.GetCounts(); counts.Subscribers != 0 || counts.WaitingWallets > walletCount {
		t.Errorf("counts = %+v, expected no growth of the queue with expired subscriptions", counts)
	}
}

func TestReplayedPollNeitherRedirectsNorStopsPushes(t *testing.T) {
	for replayPort := range uint16(2) {
		s := newTestServer(t)
		w := s.addWallet()
		w.origin.Route.Endpoint = buildUDPEndpoint(0)
		s.sendPoll(w)
		w.origin.Route.Endpoint = buildUDPEndpoint(replayPort)
		for range 100 {
			s.repeatPoll(w)
		}
		s.recoverTarget(0)
		if s.runFor(time.Second); len(w.notices) != 1 || w.lastEndpoint != buildUDPEndpoint(0) {
			t.Errorf("after replays from port %d, %d notices were pushed to %v, expected one to port 0", replayPort,
				len(w.notices), w.lastEndpoint)
		}
	}
}

func TestAnsweredNoticePutsASubscriptionAtRisk(t *testing.T) {
	s := newTestServer(t)
	wallets := s.subscribeWallets(2)
	s.requestNotice(wallets[0])
	s.runFor(time.Second)
	s.recoverTarget(s.clock.GetStamp(s.now))
	s.runFor(time.Second)
	s.requireNoticeCount("the wallet that has repaired", wallets[0], 2)
	s.requireNoticeCount("the other wallet", wallets[1], 0)
}

func TestKeepaliveIsAnsweredOnlyWithNews(t *testing.T) {
	for name, change := range map[string]func(r *testRelay, w *testWallet){
		"":               func(*testRelay, *testWallet) {},
		"a lost partner": func(r *testRelay, _ *testWallet) { r.view.Serving = r.view.Serving.Without(testPartner) },
		"no quorum":      func(r *testRelay, _ *testWallet) { r.view.Serving = 1<<self | 1<<testPartner },
		"a recovery":     func(r *testRelay, _ *testWallet) { r.recoverTarget() },
		"a recovery that a backup's wallet must know": func(r *testRelay, w *testWallet) {
			w.poll.IsBackup = true
			r.recoverTarget()
		},
		"a new address": func(_ *testRelay, w *testWallet) { w.origin.Route.Endpoint = buildUDPEndpoint(2) },
		"no key coin":   func(_ *testRelay, w *testWallet) { w.origin.IsKeyed = false },
	} {
		r := newTestRelay(t)
		w := r.subscribeWallet()
		w.poll.IsKeepalive = true
		change(r, w)
		r.runFor(tickInterval)
		if answer := r.sendPoll(w); (answer != nil) != (name != "") {
			t.Errorf("after the change %q the answer is %+v, expected one only after a change", name, answer)
		}
	}
}

func TestKeepaliveOnAConnectionIsAnswered(t *testing.T) {
	s := newTestServer(t)
	w := s.subscribeWallets(1)[0]
	w.poll.IsKeepalive = true
	w.poll.Sequence++
	if answer := s.HandlePoll(&w.poll, &w.origin, new(s.view), s.now); answer == nil || answer.NeedsPoll {
		t.Errorf("the answer is %+v, expected one that asks for no poll", answer)
	}
}

func TestNewRunKeepsTheStampOfABallot(t *testing.T) {
	s := newTestServer(t)
	w := s.subscribeWallets(1)[0]
	stamp := s.CoverBallot(w.origin.KeyCoin, nil, 0, s.now)
	w.poll.Subscriber, w.origin.Route.Client = 2, s.addWallet().origin.Route.Client
	s.sendPoll(w)
	s.recoverTarget(stamp)
	s.runFor(time.Second)
	s.requireNoticeCount("the run whose poll the ballot overtook", s.wallets[1], 1)
}

func TestSubscriptionOutlastsAPartitionOfItsRelay(t *testing.T) {
	s := newTestServer(t)
	w := s.subscribeWallets(1)[0]
	s.setServing(1 << self)
	s.runFor(2 * wire.SubscriptionTTL)
	s.setServing(fleetSize.All())
	s.recoverTarget(0)
	s.awaitAnswers(time.Second, w)
}

func TestKeepaliveGetsNoNewsOfARecoveryWhileItsNoticesLeave(t *testing.T) {
	s := newTestServer(t)
	w := s.addWallet()
	w.origin.Route.Endpoint, w.poll.Subscriber = buildUDPEndpoint(1), groupCount-1
	s.sendPoll(w)
	s.subscribeWallets(noticeRate)
	s.recoverTarget(0)
	s.runFor(tickInterval)
	w.poll.IsKeepalive = true
	w.poll.Sequence++
	if answer := s.HandlePoll(&w.poll, &w.origin, new(s.view), s.now); answer != nil {
		t.Errorf("the answer behind a long queue is %+v, expected none", answer)
	}
	s.awaitAnswers(2*time.Second, w)
	if answer := s.sendPoll(w); len(answer.Recoveries) != 1 {
		t.Errorf("the answer after the queue is %+v, expected the recovery", answer)
	}
}

// The keepalive to the restarted primary is lost, so that one never asks for a poll.
func TestKeepaliveLeavesABackupInChargeAfterItsPrimaryRestarted(t *testing.T) {
	s := newTestServer(t)
	w := s.addWallet()
	w.poll.IsBackup = true
	s.sendPoll(w)
	s.view.Processes[testPartner]++
	s.setServing(s.view.Serving)
	s.runFor(2 * pollSkew)
	w.poll.IsKeepalive = true
	s.sendPoll(w)
	s.recoverTarget(0)
	s.awaitAnswers(time.Second, w)
}
