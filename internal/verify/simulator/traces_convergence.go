package simulator

import "time"

// stallTime is longer than a check lets round 0 stall, and shorter than it lets round 1.
const stallTime = 400 * time.Millisecond

// newMissedRecordTrace returns a trace of 5 servers in which S4 has missed the transfer to A, and may catch up.
func newMissedRecordTrace(name string, steps ...Step) Schedule {
	return newTrace(name, 5, append([]Step{
		vote(walletA, 0, s0|s1|s2|s3), wait(settleTime), allowQueries(allOf5), resolve(s0 | s1 | s2 | s3), awaitStates("A2 A2 A2 A2 P1"),
		allow(kindDiff, allOf5, allOf5),
	}, steps...)...)
}

// newLaggingTrace returns a trace of 9 servers in which S0 to S5 have decided for A by their locks, and the others
// missed that.
func newLaggingTrace(name string, steps ...Step) Schedule {
	return newTrace(name, 9, append([]Step{
		vote(walletA, 0, firstSix), wait(settleTime), allowQueries(firstSix), resolve(firstSix),
		awaitStates("A2 A2 A2 A2 A2 A2 P1 P1 P1"), dropQueries(allOf9),
	}, steps...)...)
}

// newAbandonedVoteTrace returns a trace of 5 servers in which S0 and S1 have a vote that nobody completes.
func newAbandonedVoteTrace(name string, steps ...Step) Schedule {
	return newTrace(name, 5, append([]Step{vote(walletA, 0, s0|s1), wait(settleTime),
		allow(kindQuery|kindClose, allOf5, allOf5)}, steps...)...)
}

func buildConvergenceTraces() []Schedule {
	return []Schedule{
		newMissedRecordTrace("missed_record_never_learned", expectStatesAfter(4*time.Second, "A2 A2 A2 A2 A2?")),

		newMissedRecordTrace("late_ballot_refused",
			// A pass finds the record within a second, and the ballot arrives less than 2 s later.
			wait(1900*time.Millisecond), vote(walletA, 0, s4), expectStatesAfter(4*time.Second, "A2 A2 A2 A2 A2")),

		newLaggingTrace("saved_record_frozen_by_two_outages",
			// Three of the six holders remain, with the three servers that missed the transfer.
			crash(crashProcess, s3|s4|s5), allow(kindDiff|kindQuery, allOf9, allOf9),
			expectStatesAfter(10*time.Second, "A2 A2 A2 down down down A2? A2? A2?")),

		newLaggingTrace("recovering_peer_counts_against_saved_record",
			// As before, but S4 and S5 run and stay in their set reads.
			crash(crashPower, s3|s4|s5), drop(kindSetReply, allOf9, s4|s5), start(s4|s5),
			allow(kindDiff|kindQuery, allOf9, allOf9),
			expectStatesAfter(10*time.Second, "A2 A2 A2 down recovering recovering A2? A2? A2?")),

		newTrace("record_of_one_holder_adopted", 5,
			// Only S0 has the record, and two of the voters are out of S4's reach.
			vote(walletA, 0, allOf5&^s4), wait(settleTime), query(s0, allOf5), awaitStates("A2 P1>A P1>A P1>A P1"),
			allow(kindDiff|kindQuery, s4, s0|s3), expectStatesAfter(20*time.Second, "A2 P1>A P1>A P1>A P1")),

		newTrace("discarded_vote_loses_number", 5,
			vote(walletA, 0, allOf5), wait(settleTime), takeSnapshot(s4, 1), allowQueries(s0|s1|s2|s3), resolve(s0|s1|s2|s3), wait(settleTime),
			wipe(s4), start(s4), awaitStates("A2 A2 A2 A2 A2?"), restore(s4, 1), start(s4), awaitStates("A2 A2 A2 A2 A2")),

		newTrace("votes_wait_for_backoff", 5,
			// S0's queries have backed off to 8 s when the other voters return.
			vote(walletA, 0, allOf5&^s4), wait(settleTime), crash(crashProcess, s1|s2), allowQueries(s0),
			wait(16*time.Second),
			start(s1|s2), expectStatesAfter(200*time.Millisecond, "A2 P1>A P1>A P1>A P1")),

		newAbandonedVoteTrace("abandoned_votes_stay",
			expectStatesAfter(10*time.Second, "P1>A P1>A P1 P1 P1"),
			expectStatesAfter(10*time.Second, "P1/1 P1/1 P1/1 P1/1 P1/1"),
			// The payment is still good.
			vote(walletA, 1, allOf5), awaitStates("A2 A2 A2 A2 A2")),

		newAbandonedVoteTrace("check_ends_any_round_at_once",
			resolve(s0), wait(settleTime), resolve(s0), expectStatesAfter(stallTime, "P1>A P1>A P1 P1 P1"),
			resolve(s0), expectStatesAfter(stallTime, "P1/1 P1/1 P1/1 P1/1 P1/1"),
			vote(walletA, 1, s0|s1), wait(settleTime), resolve(s0), wait(stallTime),
			resolve(s0), expectStatesAfter(stallTime, "P1/1>A P1/1>A P1/1 P1/1 P1/1")),

		newAbandonedVoteTrace("round_closed_without_round_quorum",
			// Three servers could leave round 0, but not begin round 1.
			// A query without a quorum awaits late replies for a minute, and only its end can request a closing.
			crash(crashProcess, s3|s4), expectStatesAfter(3*time.Minute, "P1>A P1>A P1 down down"),
			start(s3), wait(handshakeTime), vote(walletA, 0, s2|s3), awaitStates("A2 A2 A2 A2 down")),

		newTrace("closing_drops_vote", 5,
			vote(walletA, 0, allOf5&^s4), wait(settleTime), closeRound(allOf5),
			expectStates("P1/1>A0- P1/1>A0- P1/1>A0- P1/1>A0- P1/1-"),
			allowQueries(allOf5), awaitStates("A2 A2 A2 A2 A2?")),

		newTrace("round_without_permit_closed", 5, closeRound(allOf5), closeRound(allOf5),
			expectStates("P1/1- P1/1- P1/1- P1/1- P1/1-")),

		newAbandonedVoteTrace("close_in_later_generation",
			// The requests to leave round 0 arrive, a stall time apart, after A has won it.
			hold(kindClose, allOf5, allOf5), resolve(s0), wait(settleTime), vote(walletA, 0, allOf5),
			wait(settleTime), resolve(allOf5),
			awaitStates("A2 A2 A2 A2 A2"), release(kindClose, allOf5), wait(stallTime), dropQueries(allOf5),
			vote(walletB, 0, s0).spending(2), wait(settleTime), query(s0, allOf5), release(kindClose, allOf5),
			expectStates("A2>B A2 A2 A2 A2")),

		newAbandonedVoteTrace("close_from_old_epoch",
			resolve(s0), wait(stallTime), hold(kindClose, allOf5, allOf5), resolve(s0), wait(settleTime),
			dropQueries(allOf5),
			crash(crashPower, s0), start(s0), awaitStates("P1>A P1>A P1 P1 P1"), wait(recoveryTime),
			release(kindClose, allOf5), expectStates("P1>A P1>A P1 P1 P1")),

		newFencedTrace("fenced_server_closes_round", closeRound(s4), expectStates("A2 P1>A P1>A P1 P1!")),
	}
}
