package gateway

import (
	"testing"
	"time"
)

func TestBackupAssistsALaggingPrimaryAfterItsOwnNotices(t *testing.T) {
	s := newTestServer(t)
	own := s.subscribeWallets(10 * noticeRate)
	assisted, other := s.addWallet(), s.addWallet()
	assisted.poll.IsBackup, other.poll.IsBackup, other.poll.Partner = true, true, testPartner+1
	s.sendPoll(assisted)
	s.sendPoll(other)
	s.lagging = 1 << testPartner
	s.recoverTarget(0)
	if s.runFor(time.Second); !s.isLagging() || len(assisted.notices) > 0 {
		t.Fatalf("with a long queue, IsLagging = %t and a backup got %d notices, expected true and 0", s.isLagging(),
			len(assisted.notices))
	}
	s.awaitAnswers(10*time.Second, append(own, assisted)...)
	if s.runFor(time.Second); s.isLagging() {
		t.Error("IsLagging = true without a queue")
	}
	s.requireNoticeCount("the backup of a primary that does not lag", other, 0)
}
