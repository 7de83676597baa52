package subscription

import (
	"testing"
	"time"
)

func TestBackupAssistsALaggingPrimaryAfterItsOwnGrants(t *testing.T) {
	s := newTestServer(t)
	own := s.subscribeWallets(10 * grantRate)
	assisted, other := s.addWallet(), s.addWallet()
	assisted.poll.IsBackup, other.poll.IsBackup, other.poll.Partner = true, true, testPartner+1
	s.sendPoll(assisted)
	s.sendPoll(other)
	s.lagging = 1 << testPartner
	s.recoverTarget(0)
	if s.runFor(time.Second); !s.IsLagging() || len(assisted.grants) > 0 {
		t.Fatalf("with a long queue, IsLagging = %t and a backup got %d grants, expected true and 0", s.IsLagging(), len(assisted.grants))
	}
	s.awaitAnswers(10*time.Second, append(own, assisted)...)
	if s.runFor(time.Second); s.IsLagging() {
		t.Error("IsLagging = true without a queue")
	}
	s.requireGrantCount("the backup of a primary that does not lag", other, 0)
}
