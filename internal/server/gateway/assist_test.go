package gateway

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

// subscribeGroups adds walletsPerGroup wallets to each group, and returns them in the order of their groups.
func (s *testServer) subscribeGroups(walletsPerGroup int) (wallets []*testSubscriber) {
	for index := range groupCount * walletsPerGroup {
		w := s.addWallet()
		w.poll.Subscriber = uint32(index / walletsPerGroup)
		s.sendPoll(w)
		wallets = append(wallets, w)
	}
	return wallets
}

func (s *testServer) subscribeBackup(group uint32, partner coin.ServerIndex) *testSubscriber {
	w := s.addWallet()
	w.poll.Subscriber, w.poll.IsBackup, w.poll.Partner = group, true, partner
	s.sendPoll(w)
	return w
}

func TestBackupClaimsTheLaggingGroupsAfterItsOwnNotices(t *testing.T) {
	const laggingCount = 10
	s := newTestServer(t)
	own := s.subscribeWallets(10 * noticeRate)
	claimed := s.subscribeBackup(groupCount-laggingCount, testPartner)
	reached := s.subscribeBackup(groupCount-laggingCount-1, testPartner)
	other := s.subscribeBackup(groupCount-1, testPartner+1)
	s.laggingGroups[testPartner] = laggingCount
	s.recoverTarget(0)
	s.runFor(time.Second)
	s.requireNoticeCount("a backup behind a long queue", claimed, 0)
	s.awaitAnswers(10*time.Second, append(own, claimed)...)
	s.runFor(time.Second)
	s.requireNoticeCount("the backup of a group that does not lag", reached, 0)
	s.requireNoticeCount("the backup of a primary that does not lag", other, 0)
	if expected := [coin.MaxServers]uint8{testPartner: laggingCount}; s.assistance.ownClaims != expected {
		t.Errorf("claims = %v, expected %v", s.assistance.ownClaims, expected)
	}
	s.laggingGroups[testPartner] = 0
	s.runFor(tickInterval)
	if count := s.assistance.ownClaims[testPartner]; count != 0 {
		t.Errorf("%d groups are claimed from a peer that no longer lags, expected 0", count)
	}
}

func TestBackupClaimsNothingBeforeARecoveryOrWhileMostPeersLag(t *testing.T) {
	s := newTestServer(t)
	w := s.subscribeBackup(0, testPartner)
	s.laggingGroups[testPartner] = groupCount
	s.runFor(time.Second)
	if count := s.assistance.ownClaims[testPartner]; count != 0 {
		t.Errorf("%d groups are claimed before the recovery, expected 0", count)
	}
	for peer := range s.laggingGroups {
		s.laggingGroups[peer] = groupCount
	}
	s.recoverTarget(0)
	s.runFor(time.Second)
	s.requireNoticeCount("a backup while all peers lag", w, 0)
}

func TestPrimaryAnnouncesItsLagAndPostponesClaimedGroups(t *testing.T) {
	// Each group takes 100 ms.
	const walletsPerGroup, claimedCount = noticeRate / 10, 40
	s := newTestServer(t)
	wallets := s.subscribeGroups(walletsPerGroup)
	unclaimed := s.addWallet()
	unclaimed.poll.Subscriber, unclaimed.poll.Partner = groupCount-1, testPartner+1
	s.sendPoll(unclaimed)
	s.recoverTarget(0)
	s.runFor(time.Second)
	if count := s.countLaggingGroups(); count < groupCount-15 || count > groupCount-12 {
		t.Errorf("%d groups lag after 10 were served, expected all but about 3 more", count)
	}
	s.claimedGroups[testPartner] = claimedCount
	s.awaitAnswers(1100*time.Millisecond, unclaimed)
	s.requireNoticeCount("a wallet of a claimed group", wallets[(groupCount-claimedCount+1)*walletsPerGroup], 0)
	if count := s.countLaggingGroups(); count != 0 {
		t.Errorf("%d groups lag beside the claimed ones, expected 0", count)
	}
	s.runFor(claimTime / 2)
	s.requireNoticeCount("a postponed wallet", wallets[(groupCount-claimedCount)*walletsPerGroup], 0)
	s.awaitAnswers(6*time.Second, wallets...)
}

// A healing target's own pacer is slow, and it is no relay for itself.
func TestTargetAnnouncesTheLagOfItsOwnSubscribers(t *testing.T) {
	s := newTestServer(t)
	for range 2 * noticeRate {
		w := s.addWallet()
		w.poll.Pending = 1 << self
		s.sendPoll(w)
	}
	s.runFor(maxLag)
	if s.countLaggingGroups() == 0 {
		t.Errorf("no group lags with counts %+v, expected some", s.GetCounts())
	}
}
