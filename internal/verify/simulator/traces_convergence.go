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

// newAbandonedVoteTrace returns a trace of 5 servers in which S0 and S1 have a vote that nobody completes.
func newAbandonedVoteTrace(name string, steps ...Step) Schedule {
	return newTrace(name, 5, append([]Step{vote(walletA, 0, s0|s1), wait(settleTime), allow(kindQuery|kindAbstain, allOf5, allOf5)}, steps...)...)
}

func buildConvergenceTraces() []Schedule {
	return []Schedule{
		newMissedRecordTrace("missed_record_never_learned", expectStatesAfter(4*time.Second, "A2 A2 A2 A2 A2?")),

		newMissedRecordTrace("late_ballot_refused",
			// A pass finds the record within a second, and the ballot arrives less than 2 s later.
			wait(1900*time.Millisecond), vote(walletA, 0, s4), expectStatesAfter(4*time.Second, "A2 A2 A2 A2 A2")),

		newTrace("saved_record_frozen_by_two_outages", 9,
			// Three of the five holders remain, with the four servers that missed the transfer.
			vote(walletA, 0, s0|s1|s2|s3|s4), wait(settleTime), allowQueries(allOf9), resolve(s0|s1|s2|s3|s4), awaitStates("A2 A2 A2 A2 A2 P1 P1 P1 P1"),
			crash(crashProcess, s3|s4), allow(kindDiff, allOf9, allOf9), expectStatesAfter(10*time.Second, "A2 A2 A2 down down A2? A2? A2? A2?")),

		newTrace("recovering_peer_counts_against_saved_record", 9,
			// As before, but S4 runs and stays in its set read.
			vote(walletA, 0, s0|s1|s2|s3|s4), wait(settleTime), allowQueries(allOf9), resolve(s0|s1|s2|s3|s4), awaitStates("A2 A2 A2 A2 A2 P1 P1 P1 P1"),
			crash(crashPower, s3|s4), drop(kindSetReply, allOf9, s4), start(s4), allow(kindDiff, allOf9, allOf9),
			expectStatesAfter(10*time.Second, "A2 A2 A2 down recovering A2? A2? A2? A2?")),

		newTrace("missed_record_needs_no_certificate", 5,
			// Only S0 has the record, and the other voters are out of S4's reach.
			vote(walletA, 0, s0|s1|s2), wait(settleTime), allowQueries(s0), resolve(s0), awaitStates("A2 P1>A P1>A P1 P1"),
			allow(kindDiff|kindQuery, s4, s0|s3), expectStatesAfter(20*time.Second, "A2 P1>A P1>A P1 P1")),

		newTrace("discarded_vote_loses_number", 5,
			vote(walletA, 0, allOf5), wait(settleTime), takeSnapshot(s4, 1), allowQueries(s0|s1|s2|s3), resolve(s0|s1|s2|s3), wait(settleTime),
			wipe(s4), start(s4), awaitStates("A2 A2 A2 A2 A2?"), restore(s4, 1), start(s4), awaitStates("A2 A2 A2 A2 A2")),

		newTrace("votes_wait_for_backoff", 5,
			// S0's queries have backed off to 8 s when the other voters return.
			vote(walletA, 0, s0|s1|s2), wait(settleTime), crash(crashProcess, s1|s2), allowQueries(s0), wait(16*time.Second),
			start(s1|s2), expectStatesAfter(200*time.Millisecond, "A2 P1>A P1>A P1 P1")),

		newAbandonedVoteTrace("abandoned_votes_stay", expectStatesAfter(20*time.Second, "P1/1 P1/1 P1/1 P1/1 P1/1"),
			// The payment is still good.
			vote(walletA, 1, allOf5), awaitStates("A2 A2 A2 A2 A2")),

		newAbandonedVoteTrace("check_ends_any_round_at_once",
			resolve(s0), wait(settleTime), resolve(s0), expectStatesAfter(stallTime, "P1>A P1>A P1 P1 P1"),
			resolve(s0), expectStatesAfter(stallTime, "P1/1 P1/1 P1/1 P1/1 P1/1"),
			vote(walletA, 1, s0|s1), wait(settleTime), resolve(s0), wait(stallTime),
			resolve(s0), expectStatesAfter(stallTime, "P1/1>A P1/1>A P1/1 P1/1 P1/1")),

		newAbandonedVoteTrace("abstention_blocks_round",
			// Without S4, abstentions would leave the round undecided, and A unable to win it.
			crash(crashProcess, s4), expectStatesAfter(30*time.Second, "P1>A P1>A P1 P1 down"),
			vote(walletA, 0, s2), awaitStates("A2 A2 A2 P1 down")),

		newAbandonedVoteTrace("abstention_replaces_vote",
			// A's ballot overtakes the request to abstain, and completes a quorum.
			resolve(s0), wait(stallTime), hold(kindAbstain, allOf5, allOf5), resolve(s0), wait(settleTime), dropQueries(allOf5),
			vote(walletA, 0, s2), wait(settleTime), release(kindAbstain, allOf5), awaitStates("P1>A P1>A P1>A P1>- P1>-"),
			allowQueries(allOf5), awaitStates("A2 A2 A2 A2? A2?")),

		newAbandonedVoteTrace("abstention_in_later_generation",
			// S2 completes A's quorum, and only then hears that S3 and S4 have abstained.
			hold(kindAbstain, allOf5, s2), resolve(s0), wait(stallTime), resolve(s0), awaitStates("P1>A P1>A P1 P1>- P1>-"),
			vote(walletA, 0, s2), awaitStates("A2 A2 A2 A2? A2?"),
			release(kindAbstain, allOf5), expectStatesAfter(settleTime, "A2 A2 A2 A2? A2?")),

		newAbandonedVoteTrace("abstention_from_old_epoch",
			resolve(s0), wait(stallTime), hold(kindAbstain, allOf5, allOf5), resolve(s0), wait(settleTime), dropQueries(allOf5),
			crash(crashPower, s0), start(s0), awaitStates("P1>A P1>A P1 P1 P1"), wait(recoveryTime),
			release(kindAbstain, allOf5), expectStatesAfter(settleTime, "P1>A P1>A P1 P1 P1")),

		newTrace("fenced_server_abstains", 5,
			// S4 has lost its vote in a round that the others can end without it.
			vote(walletA, 0, s0|s4), wait(settleTime), drop(kindCompare, s4, s3), wipe(s4), start(s4), awaitStates("P1>A P1 P1 P1 P1?!"),
			allow(kindQuery|kindAbstain, s0, allOf5), awaitStates("P1/1 P1>- P1>- P1>- P1?!")),
	}
}
