package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// slowVoter is the last of the 14 servers that a slowVoterFleet connects.
const slowVoter coin.ServerIndex = 13

// slowVoterFleet has 14 votes on coin 0, and delays the messages from and to slowVoter.
type slowVoterFleet struct {
	*repairFleet
	deliveries map[time.Duration][]func()
}

func newSlowVoterFleet(t *testing.T, delay time.Duration) *slowVoterFleet {
	f := &slowVoterFleet{newRepairFleet(t, 1), map[time.Duration][]func(){}}
	f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
		if max(from, to) == slowVoter {
			queue := &f.drivers[to].queues[from]
			f.deliveries[f.now+delay] = append(f.deliveries[f.now+delay], func() { *queue = append(*queue, data) })
		}
		return max(from, to) >= slowVoter
	}
	f.runWithDelay(10 * time.Second) // The servers notice the absence of the others.
	for server := range slowVoter + 1 {
		f.castVote(server, 0)
	}
	return f
}

// runWithDelay runs the 14 servers for duration.
func (f *slowVoterFleet) runWithDelay(duration time.Duration) {
	for deadline := f.now + duration; f.now < deadline; f.now += TickInterval {
		for _, deliver := range f.deliveries[f.now] {
			deliver()
		}
		for server := range slowVoter + 1 {
			f.runMember(server)
		}
	}
}

func (f *slowVoterFleet) requireDecisionInFirstRound() {
	f.tb.Helper()
	for server := range slowVoter {
		node := f.drivers[server].node
		generation, advanceCount := node.store.Get(0).Record.Generation, node.GetStatus().Counters.RoundAdvances
		if generation != 2 || advanceCount != 0 {
			f.tb.Fatalf("server %d has generation %d and has left %d rounds, expected 2 and 0", server, generation, advanceCount)
		}
	}
}

func TestQueryAcceptsTheLateReplyThatALockNeeds(t *testing.T) {
	const delay = 2 * time.Second
	f := newSlowVoterFleet(t, delay)
	f.runWithDelay(8 * delay)
	f.requireDecisionInFirstRound()
}

// The second pass of a large payment is such a check.
func TestCheckDoesNotEndALockedRound(t *testing.T) {
	const delay = 550 * time.Millisecond
	f := newSlowVoterFleet(t, delay)
	for server := range slowVoter {
		request := &wire.Request{Op: wire.OpCheck, Resolve: true, Coins: []coin.Version{{Generation: 1}}}
		packet, _ := f.appendRequest(nil, server, request)
		f.requests[server] = []wire.Packet{{Endpoint: wire.Endpoint{Stream: 1}, Data: packet}}
		f.runWithDelay(50 * time.Millisecond)
	}
	f.runWithDelay(10 * delay)
	f.requireDecisionInFirstRound()
}
