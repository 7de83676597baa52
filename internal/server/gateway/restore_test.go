package gateway

import (
	"testing"
	"time"

	"example.com/lodestone/internal/server/route"
)

// restoreWallets returns count sleeping wallets with restored subscriptions, whose partner had partnerProcess.
func (s *testServer) restoreWallets(count int, partnerProcess uint64) []*testSubscriber {
	var records []byte
	for range count {
		w := s.addWallet()
		w.isAsleep = true
		records = appendRecord(records, &subscription{
			sender: sender(w.origin.KeyCoin), path: route.PushPath{Client: w.origin.Route.Client},
			subscriber: w.poll.Subscriber, partner: testPartner, partnerProcess: partnerProcess,
		})
	}
	s.RestoreRecords(records, s.now)
	return s.wallets
}

func TestRestoredSubscriptionIsAskedForAPollOnceItsPartnerRestarts(t *testing.T) {
	s := newTestServer(t)
	w := s.restoreWallets(1, s.view.Processes[testPartner])[0]
	s.runFor(time.Second)
	s.requireNoticeCount("the wallet with another subscription", w, 0)
	s.view.Processes[testPartner]++
	s.view.Version++
	s.runFor(tickInterval)
	s.requireNoticeCount("the wallet without one", w, 1)
}

func TestRestoredSubscriptionsDoNotDelayAWalletThatHasPolled(t *testing.T) {
	s := newTestServer(t)
	last := s.restoreWallets(10*noticeRate, 0)[0]
	s.runFor(tickInterval)
	s.requireNoticeCount("the last restored wallet", last, 0)
	for _, w := range []*testSubscriber{last, s.addWallet()} {
		w.isAsleep, w.poll.Pending = false, 1<<self
		s.sendPoll(w)
		s.awaitAnswers(200*time.Millisecond, w)
	}
}
