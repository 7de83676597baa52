package membership

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// minLoggedWait is how long a recovery must lack its quorum before the log says so.
	minLoggedWait = 10 * time.Second
	// waitLogInterval is the time between two such lines.
	waitLogInterval = time.Minute
)

func formatServers(servers quorum.Set) string {
	return fmt.Sprintf("%d", slices.Collect(servers.Members()))
}

// LogRecoveryWait logs, at intervals, for which servers a recovery waits and what ends the wait. It runs on each tick of a recovery.
func (t *Table) LogRecoveryWait(now time.Duration) {
	rule, peers := t.GetRecoveryQuorum(), t.setRead.everAnswered
	if t.phase == PhaseCatchUp {
		if peers = t.FindVouchers(); rule.IsReached(peers, t.peers.serving) {
			t.nextWaitLogAt = now + minLoggedWait
		}
	}
	if now < t.nextWaitLogAt {
		return
	}
	t.nextWaitLogAt = now + waitLogInterval
	absent := formatServers(t.Others &^ (peers & t.peers.live))
	hasEnoughPeers := t.Size.IsRecoveryQuorum(0, (peers & t.peers.live).Len())
	switch unconfirmed, _ := t.findUnconfirmed(t.setRead.everAnswered); {
	case hasEnoughPeers && t.phase == PhaseCatchUp:
		t.logger.Warn("recovery waits, because too many servers have discarded their data: start the absent servers, or put discarded data back",
			"absent_servers", absent, "discarded_servers", formatServers(rule.Discarded&^t.peers.serving))
	case hasEnoughPeers && unconfirmed != 0:
		t.logger.Warn("recovery waits, because too few servers confirm some disks: start the absent servers on their own disks; "+
			"replace an unconfirmed disk only if it ran in another copy of this fleet", "absent_servers", absent, "unconfirmed_servers", formatServers(unconfirmed))
	default:
		t.logger.Warn("recovery waits for a quorum: start the absent servers, or replace their disks", "absent_servers", absent)
	}
}
