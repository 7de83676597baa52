package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/transfer"
)

// newFleetWithEarlyRespend returns a fleet in which coin 2 was confirmed idleTime ago. Every
// server has then voted for a payment of coin 1, and its requests hold the next payment of that coin.
func newFleetWithEarlyRespend(t *testing.T, idleTime time.Duration) *repairFleet {
	t.Helper()
	f := newRepairFleet(t, 3)
	(&walletFleet{repairFleet: f}).setTargetNumber(1, true)
	f.confirmVote(2)
	f.runFor(idleTime)
	f.queueBallots(coin.Version{Coin: 1, Generation: 1}, repairKeyCoin)
	f.runRequests(f.size.All())
	f.queueBallots(coin.Version{Coin: 1, Generation: 2}, repairKeyCoin)
	return f
}

// confirmVote gives every server a vote on id, and runs the fleet until all have confirmed it.
func (f *repairFleet) confirmVote(id coin.ID) {
	for server := range f.size.All().Members() {
		f.castVote(server, id)
	}
	f.runUntil(func() bool {
		for _, driver := range f.drivers {
			if driver.node.store.Get(id).HasVote {
				return false
			}
		}
		return true
	})
}

// runRequests runs each of servers once on its queued requests, and returns the number of replies.
func (f *repairFleet) runRequests(servers quorum.Set) (replyCount int) {
	for server := range servers.Members() {
		replyCount += len(f.runServer(server, f.requests[server]))
		f.requests[server] = nil
	}
	return replyCount
}

// requireRespend runs servers for timeout, and fails unless each has answered the ballot with its third vote after expectedQueries queries.
func (f *repairFleet) requireRespend(servers quorum.Set, timeout time.Duration, expectedQueries uint64) {
	f.tb.Helper()
	replyCount := 0
	for deadline := f.now + timeout; f.now < deadline; f.now += TickInterval {
		replyCount += f.runRequests(servers)
	}
	if replyCount != servers.Len() {
		f.tb.Errorf("%d servers answered within %v, expected %d", replyCount, timeout, servers.Len())
	}
	for server := range servers.Members() {
		if counters := f.drivers[server].node.GetStatus().Counters; counters.Votes != 3 || counters.Queries != expectedQueries {
			f.tb.Errorf("server %d cast %d votes with %d queries, expected 3 with %d", server, counters.Votes, counters.Queries, expectedQueries)
		}
	}
}

func TestEarlyRespendGetsAnExpeditedCertificateInsteadOfQueries(t *testing.T) {
	f := newFleetWithEarlyRespend(t, 0)
	f.requireRespend(f.size.All(), transfer.ProposalInterval-2*TickInterval, 0)
}

func TestEarlyRespendIsQueriedAtOnceInAnIdleFleet(t *testing.T) {
	f := newFleetWithEarlyRespend(t, time.Second)
	f.requireRespend(f.size.All().Without(0), 3*TickInterval, 1)
}

func TestEarlyRespendIsQueriedIfTheCoordinatorStops(t *testing.T) {
	f := newFleetWithEarlyRespend(t, 0)
	f.requireRespend(f.size.All().Without(0), transfer.BackupDelay-2*TickInterval, 1)
}
