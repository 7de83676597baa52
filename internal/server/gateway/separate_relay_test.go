package gateway

import (
	"testing"
	"time"

	"example.com/lodestone/internal/wire"
)

func TestReleasedSubscriptionGetsNoNoticeUntilItPollsAgain(t *testing.T) {
	s := newTestServer(t)
	w := s.subscribeWallets(1)[0]
	requireEqual(t, "the release by a replayed poll", s.ReleaseSubscription(&w.poll, &w.origin, s.now), false)
	w.poll.Sequence++
	requireEqual(t, "the release by a new poll", s.ReleaseSubscription(&w.poll, &w.origin, s.now), true)
	s.recoverTarget(0)
	s.runFor(time.Second)
	s.requireNoticeCount("the referred wallet", w, 0)
	// The referral was lost, and no relay is ready for the retransmission.
	s.repeatPoll(w)
	s.awaitAnswers(time.Second, w)
}

func TestBackupTakesOverOnlyFromALostRelay(t *testing.T) {
	s, wallets := newTestServer(t), [2]*testSubscriber{}
	var ids RelayIDs
	for index := range wallets {
		ids[testPartner][index], wallets[index] = uint32(1+index), s.addWallet()
		wallets[index].poll.IsBackup, wallets[index].poll.PartnerRelay = true, uint32(1+index)
		s.SetRelays(new(RelayIDs), s.now)
		requireEqual(t, "IsPartnerRelayLost of a new process", s.sendPoll(wallets[index]).IsPartnerRelayLost, false)
	}
	s.runFor(wire.RelayLinkTime)
	s.SetRelays(&ids, s.now)
	requireEqual(t, "IsPartnerRelayLost", s.sendPoll(wallets[0]).IsPartnerRelayLost, false)
	s.recoverTarget(0)
	s.runFor(time.Second)
	s.requireNoticeCount("a wallet with a relay", wallets[0], 0)
	// Another operator's relay claims the lost one's ID.
	ids[testPartner][0], ids[testPartner+1][0] = 0, 1
	s.SetRelays(&ids, s.now)
	s.awaitAnswers(time.Second, wallets[0])
	s.requireNoticeCount("the wallet of the other relay", wallets[1], 0)
	wallets[0].poll.IsKeepalive, wallets[0].poll.Handled = true, s.view.Incarnations
	requireEqual(t, "IsPartnerRelayLost of a keepalive", s.sendPoll(wallets[0]).IsPartnerRelayLost, true)
}

func TestChangingRelayDoesNotRestartTheSweepOfARecovery(t *testing.T) {
	s := newTestServer(t)
	for range 2 * sweepBatchSize {
		w := s.addWallet()
		w.poll.IsBackup = true
		s.sendPoll(w)
	}
	last := s.subscribeWallets(1)[0]
	s.recoverTarget(0)
	var ids RelayIDs
	s.waitUntil("the last wallet has its notice", time.Second, func() bool {
		ids[testPartner][0]++
		s.SetRelays(&ids, s.now)
		return last.hasAnswered
	})
}

func TestEarlierOwnerOfTheKeyCoinEvictsNoSubscriptionAtARelay(t *testing.T) {
	s := newTestServer(t)
	owner := s.addWallet()
	owner.origin.SessionExpiry = 200
	s.sendPoll(owner)
	for range 3 {
		s.runFor(tickInterval)
		earlier := s.addWallet()
		earlier.origin.KeyCoin, earlier.origin.SessionExpiry, earlier.isAsleep = owner.origin.KeyCoin, 100, true
		earlier.poll.Subscriber = owner.poll.Subscriber + uint32(len(s.wallets))
		s.sendPoll(earlier)
	}
	s.recoverTarget(0)
	s.awaitAnswers(time.Second, owner)
}
