package simulator

import "time"

// Of 9 servers, 6 votes allow a lock, 7 votes or 6 locks decide, and 5 votes can be completed.
// A tag is excluded if 4 servers lack its vote and 5 its lock, or 5 and 7 with the fenced ones.

// newCompletionTrace returns a trace of 9 servers in round 1, in which S5 has voted for A without a ballot.
func newCompletionTrace(name string, steps ...Step) Schedule {
	return newTrace(name, 9, append([]Step{
		vote(walletA, 0, firstFive), wait(settleTime), closeRound(allOf9), query(s5, firstFive),
		expectStates("P1/1>A0- P1/1>A0- P1/1>A0- P1/1>A0- P1/1>A0- P1/1>A? P1/1- P1/1- P1/1-"),
	}, steps...)...)
}

func buildLockTraces() []Schedule {
	return []Schedule{
		newTrace("faulty_server_votes_for_both_rivals", 9,
			tellLie(s8, lieAgree, allOf9), dropRequests(s4|s5|s6|s7), operate(actionStartWallet, walletA),
			leakTokens(walletA),
			wait(settleTime), allow(kindWalletRequest, allOf9, allOf9), operate(actionStartWallet, walletB),
			leakTokens(walletB),
			awaitOutcome(walletA, "pending"), awaitOutcome(walletB, "pending"),
			expectStates("P1>A P1>A P1>A P1>A P1>B P1>B P1>B P1>B P1>A"), healNetwork(), wait(5*time.Second)),

		newTrace("lock_below_lock_quorum", 9,
			vote(walletA, 0, s0|s1|s2|s3), tellLie(s8, lieAgree, allOf9), wait(settleTime), query(s0, allOf9),
			allow(kindPropose, s8, allOf9), coordinate(s8, walletA, allOf9), wait(settleTime),
			expectStates("P1>A P1>A P1>A P1>A P1 P1 P1 P1 P1")),

		newTrace("decision_below_its_quorum", 9,
			// With S8, there are six votes and five locks.
			vote(walletA, 0, firstFive), tellLie(s8, lieAgree, allOf9), wait(settleTime), query(s0|s1|s2|s3, allOf9),
			expectStates("P1>A* P1>A* P1>A* P1>A* P1>A P1 P1 P1 P1"),
			query(s4, allOf9), expectStates("P1>A* P1>A* P1>A* P1>A* A2 P1 P1 P1 P1")),

		newTrace("votes_certified_as_locks", 9,
			vote(walletA, 0, firstFive), wait(settleTime), allow(kindPropose, s8, allOf9),
			coordinate(s8, walletA, s0|s1|s2|s3),
			wait(settleTime), expectStates("P1>A* P1>A* P1>A* P1>A* P1>A P1 P1 P1 P1")),

		newTrace("vote_locked_after_its_round", 9,
			// S0 has promised no lock in round 0 before the certificate arrives.
			vote(walletA, 0, firstFive), wait(settleTime), closeRound(s0), allow(kindPropose, s8, allOf9),
			coordinate(s8, walletA, s0),
			wait(settleTime), expectStates("P1/1>A0- P1>A P1>A P1>A P1>A P1 P1 P1 P1")),

		newTrace("tickets_outweigh_locks", 9,
			// A locked voter is wiped. The servers without a vote and the faulty one are one ticket short.
			vote(walletA, 0, firstFive), tellLie(s8, lieAgree, allOf9), wait(settleTime), query(s0|s1|s2|s3, allOf9),
			query(s4, allOf9),
			wipe(s4), start(s4), wait(recoveryTime), collectTickets(allOf9, s4), wait(3*time.Second),
			presentTickets(s4), awaitFixResult("too_few_tickets")),

		newCompletionTrace("vote_without_ballot_stores_zero_number",
			// S6 has a ballot's AN too by the time that the servers decide, and S5 recovers meanwhile.
			query(s6|s7|s8, firstSix), query(firstFive, firstSix), vote(walletA, 1, s6), wait(settleTime),
			allowQueries(allOf9&^s5),
			awaitStates("A2 A2 A2 A2 A2 P1/1>A? A2 A2? A2?"), crash(crashPower, s5), start(s5),
			awaitStates("A2 A2 A2 A2 A2 A2? A2 A2? A2?")),
	}
}

func buildPermitTraces() []Schedule {
	return []Schedule{
		newTrace("fast_decision_excluded", 9,
			// Six voters and S8 have decided. S6 hears three servers without a vote, itself and S8 included.
			vote(walletA, 0, firstSix), tellLie(s8, lieDeny, allOf9), wait(settleTime), closeRound(allOf9),
			query(s6, s0|s1|s2|s7|s8), vote(walletB, 1, s6),
			expectStates("P1/1>A0- P1/1>A0- P1/1>A0- P1/1>A0- P1/1>A0- P1/1>A0- P1/1=A P1/1- P1/1-")),

		newTrace("forgotten_votes_exclude_decision", 9,
			// Seven voters have decided, and two of them are wiped.
			vote(walletA, 0, firstSix|s6), wait(settleTime), wipe(s5|s6), start(s5|s6), wait(recoveryTime),
			closeRound(allOf9&^(s5|s6)),
			// Six reports, two of them fenced, may omit a tag with five locks.
			query(s7, s0|s1|s5|s6|s8),
			expectStates("P1/1>A0- P1/1>A0- P1/1>A0- P1/1>A0- P1/1>A0- P1?/1-+ P1?/1-+ P1/1- P1/1-"),
			query(s7, s0|s1|s2|s5|s6|s8), vote(walletB, 1, s7),
			expectStates("P1/1>A0- P1/1>A0- P1/1>A0- P1/1>A0- P1/1>A0- P1?/1-+ P1?/1-+ P1/1=A P1/1-")),

		newTrace("locked_decision_excluded", 9,
			// Five locks and S8 decide. S5 hears four servers without a lock, and two locks let it complete the
			// transfer.
			vote(walletA, 0, firstFive), wait(settleTime), allow(kindPropose, s8, allOf9),
			coordinate(s8, walletA, firstFive),
			wait(endorsementTime), drop(kindPropose, s8, allOf9), wait(settleTime), tellLie(s8, lieDeny, allOf9),
			closeRound(allOf9),
			query(s5, s0|s1|s6|s7|s8),
			expectStates("P1/1>A0*- P1/1>A0*- P1/1>A0*- P1/1>A0*- P1/1>A0*- P1/1>A? P1/1- P1/1- P1/1-")),

		newTrace("one_server_supersedes_decision", 9,
			vote(walletA, 0, firstSix), vote(walletB, 0, s7), tellLie(s8, lieSupersede, allOf9), wait(settleTime),
			closeRound(allOf9),
			query(s6, s0|s1|s2|s7|s8),
			expectStates("P1/1>A0- P1/1>A0- P1/1>A0- P1/1>A0- P1/1>A0- P1/1>A0- P1/1=A P1/1>B0- P1/1-")),

		newTrace("superseded_votes_block_permit", 9,
			// Three votes against three would wait for the absent servers, if B's were not from a later round.
			vote(walletA, 0, s0|s1|s2), wait(settleTime), closeRound(allOf9), query(s3|s4|s5, allOf9),
			vote(walletB, 1, s3|s4|s5), wait(settleTime), crash(crashProcess, s6|s7|s8), closeRound(s3|s4|s5),
			query(s0|s1|s2, allOf9), query(s0|s1|s2, allOf9),
			expectStates("P1/2=B P1/2=B P1/2=B P1/2>B1- P1/2>B1- P1/2>B1- down down down")),

		newTrace("permit_before_round_quorum", 9,
			closeRound(firstFive), query(s0, allOf9), expectStates("P1/1- P1/1- P1/1- P1/1- P1/1- P1 P1 P1 P1")),

		newTrace("minority_completes_transfer", 9,
			// Three ballots and a false vote are no quorum, and one false lock authorizes nothing.
			vote(walletA, 0, s0|s1|s2), tellLie(s8, lieAgree, allOf9), wait(settleTime), crash(crashProcess, s5|s6|s7),
			closeRound(allOf9), query(s3, allOf9),
			expectStates("P1/1>A0- P1/1>A0- P1/1>A0- P1/1=A P1/1- down down down P1/1-")),

		newTrace("even_split_ended_without_absent_servers", 9,
			// Either tag may have seven votes: its three, the absent three, and a false one.
			crash(crashProcess, s6|s7|s8), vote(walletA, 0, s0|s1|s2), vote(walletB, 0, s3|s4|s5), healNetwork(),
			expectStatesAfter(30*time.Second, "P1/1>A0- P1/1>A0- P1/1>A0- P1/1>B0- P1/1>B0- P1/1>B0- down down down"),
			start(s6), awaitStates("P1/1 P1/1 P1/1 P1/1 P1/1 P1/1 P1/1 down down")),
	}
}
