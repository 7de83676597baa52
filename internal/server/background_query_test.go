package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

// noteOverload serves an empty vote request at server, as the frontend does while its gate needs admissions.
func (f *repairFleet) noteOverload(server coin.ServerIndex) {
	call, writer := step.NewCall(), f.drivers[server].node.writer
	call.Request.Op, call.Reply.Load.NeedsAdmission = wire.OpVote, true
	call.Session, _ = channel.NewKeyedSession(repairKeyCoin, f.deriveNumber(repairKeyCoin, server), channel.Nonce{}, nil)
	writer.RunStep(func(s *step.Step) { writer.transfers.ServeVote(s, call) })
}

func TestBackgroundQueriesAreLimitedOnlyDuringAnOverload(t *testing.T) {
	t.Parallel()
	const voter, voteCount, phaseDuration = 3, 5 * wire.MaxRequestCoins, 3500 * time.Millisecond
	// The votes are due after 1 s. A burst of 64 coins then precedes 32 a second, in queries of 16.
	const expectedDuringOverload = 64 + 4*16
	f := newRepairFleet(t, 1)
	queriedCoins := map[coin.ID]bool{}
	f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
		if query := parseAs[*wire.Query](data); query != nil && from == voter && to == 0 {
			for _, id := range query.Coins {
				queriedCoins[id] = true
			}
		}
		return false
	}
	for id := range coin.ID(voteCount) {
		f.castVote(voter, 1+id)
	}
	for _, isOverloaded := range []bool{true, false} {
		for deadline := f.now + phaseDuration; f.now < deadline; f.now += TickInterval {
			if isOverloaded {
				f.noteOverload(voter)
			}
			for server := range f.size.All().Members() {
				f.runServer(server, nil)
			}
		}
		if expected := map[bool]int{true: expectedDuringOverload, false: voteCount}[isOverloaded]; len(queriedCoins) != expected {
			t.Errorf("isOverloaded = %t: %d of %d votes have been queried, expected %d", isOverloaded, len(queriedCoins), voteCount, expected)
		}
	}
}

func TestNoRoundIsClosedDuringAnOverload(t *testing.T) {
	t.Parallel()
	const voter = 3
	f, closeCount := newRepairFleet(t, 1), 0
	f.isDropped = func(_, _ coin.ServerIndex, data []byte) bool {
		if parseAs[*wire.Close](data) != nil {
			closeCount++
		}
		return false
	}
	f.castVote(voter, 0)
	for deadline := f.now + 2*time.Second; f.now < deadline; f.runSteps(1) {
		f.noteOverload(voter)
	}
	if queryCount := f.drivers[voter].node.GetStatus().Counters.Queries; queryCount == 0 || closeCount > 0 {
		t.Errorf("%d queries led to %d requests to close a round, expected some and 0", queryCount, closeCount)
	}
	if f.runFor(2 * time.Second); closeCount == 0 {
		t.Error("the stalled round got no request to close it after the overload")
	}
}

// No proposal gets an answer, as if all waited in the links' queues.
func TestBackupCoordinatorsWaitLongerDuringAnOverload(t *testing.T) {
	t.Parallel()
	const backup = 1
	for isOverloaded, expected := range map[bool]time.Duration{false: 0, true: 2 * time.Second} {
		f, proposedAt := newRepairFleet(t, 1), time.Duration(0)
		f.isDropped = func(from, _ coin.ServerIndex, data []byte) bool {
			isProposal := parseAs[*wire.Propose](data) != nil
			if isProposal && from == backup && proposedAt == 0 {
				proposedAt = f.now
			}
			return isProposal
		}
		votedAt := f.now
		f.castVote(backup, 0)
		for ; f.now < votedAt+3*time.Second; f.runSteps(1) {
			if isOverloaded {
				f.noteOverload(backup)
			}
		}
		if delay := proposedAt - votedAt; delay < expected || delay > expected+500*time.Millisecond {
			t.Errorf("isOverloaded = %t: the backup proposed after %v, expected within 500ms after %v",
				isOverloaded, delay, expected)
		}
	}
}

// measureMissedRecordDelay returns how long a server with stuckVoteCount votes takes to learn a record in an overload,
// or 10 s if it takes longer.
func measureMissedRecordDelay(t *testing.T, stuckVoteCount int) time.Duration {
	const voter, timeout = 3, 10 * time.Second
	f, missedID := newRepairFleet(t, 1), coin.ID(1+stuckVoteCount)
	for id := range coin.ID(stuckVoteCount) {
		f.castVote(voter, 1+id)
	}
	for peer := range f.size.All().Without(voter).Members() {
		f.drivers[peer].node.store.Put(missedID, computeIdleState(missedID, 2))
	}
	missedAt := f.now
	for f.drivers[voter].node.store.Get(missedID).Record.Generation < 2 && f.now < missedAt+timeout {
		f.noteOverload(voter)
		f.runSteps(1)
	}
	return f.now - missedAt
}

// This is an expected failure: due votes precede missed records, and take all the queries that an overload allows.
func TestStuckVotesDelayTheQueryOfAMissedRecordInAnOverload(t *testing.T) {
	t.Parallel()
	const limit = 5 * time.Second
	if delay := measureMissedRecordDelay(t, 0); delay > limit {
		t.Errorf("without stuck votes the record took %v, expected at most %v", delay, limit)
	}
	if delay := measureMissedRecordDelay(t, wire.MaxRequestCoins); delay <= limit {
		t.Errorf("the record took %v, expected over %v; if that is fixed, remove the known issue", delay, limit)
	}
}
