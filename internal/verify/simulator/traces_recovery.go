package simulator

import "time"

func buildFenceTraces() []Schedule {
	return []Schedule{
		newTrace("recovery_drops_own_vote", 5,
			vote(walletA, 0, s0|s1|s2|s3), wait(settleTime),
			restore(s0, 0), crash(crashPower, s1), start(s0), awaitStates("P1! down P1>A P1>A P1"),
			drop(kindCompare, s1, s4), start(s1), awaitStates("P1! P1>A! P1>A P1>A P1"),
			allowQueries(s1), awaitStates("P1! P1>A P1>A P1>A P1")),

		newTrace("rule_a_readopts_own_generation", 5,
			vote(walletA, 0, s0|s1|s2), wait(settleTime),
			crash(crashPower, s0), start(s0), awaitStates("P1>A P1>A P1>A P1 P1"),
			vote(walletB, 0, s0), expectStatesAfter(settleTime, "P1>A P1>A P1>A P1 P1")),

		newTrace("fence_not_durable", 5,
			vote(walletA, 0, s1|s2|s4), wait(settleTime), allowQueries(allOf5), resolve(s1|s2|s4), awaitStates("P1 A2 A2 P1 A2"), dropQueries(allOf5),
			drop(kindCompare, s4, s2), restore(s4, 0), start(s4), awaitStates("P1 A2 A2 P1 P1!"),
			crash(crashProcess, s4), start(s4),
			vote(walletB, 0, s0|s3|s4), expectStatesAfter(settleTime, "P1>B A2 A2 P1>B P1!")),

		newTrace("fenced_vote_counts_as_attestation", 5,
			vote(walletA, 0, s0|s1|s2), wait(settleTime), drop(kindCompare, s0, s4), crash(crashPower, s0), start(s0), awaitStates("P1>A! P1>A P1>A P1 P1"),
			allowQueries(s1), resolve(s1), expectStatesAfter(settleTime, "P1>A! P1>A P1>A P1 P1")),

		// In both traces S2 and S3 see a clean quorum, and keep their votes for the record that only S8 holds.
		newTrace("lone_holder_raises_false_alert", 9,
			vote(walletA, 0, s0|s1|s2|s3|s8), wait(settleTime), allowQueries(s8), resolve(s8), awaitStates("P1>A P1>A P1>A P1>A P1 P1 P1 P1 A2"),
			restore(s0|s1, 0), crash(crashPower, s2|s3), start(s0|s1|s2|s3), healNetwork(), wait(3*time.Second)),

		newTrace("absent_holder_raises_false_alert", 9,
			vote(walletA, 0, s0|s1|s2|s3|s8), wait(settleTime), allowQueries(s8), resolve(s8), awaitStates("P1>A P1>A P1>A P1>A P1 P1 P1 P1 A2"),
			crash(crashProcess, s8), restore(s0|s1, 0), crash(crashPower, s2|s3), start(s0|s1|s2|s3),
			expectStatesAfter(3*time.Second, "P1! P1! P1>A P1>A P1 P1 P1 P1 down")),

		newTrace("fix_clears_fence", 9,
			vote(walletA, 0, s0|s1|s2), vote(walletB, 0, s3|s4|s5), vote(walletC, 0, s6|s7), wait(settleTime),
			allowQueries(s3), resolve(s3), wait(settleTime), allowQueries(s4|s5|s6), resolve(s4|s5|s6), wait(settleTime), dropQueries(allOf9),
			drop(kindCompare, s7, s4|s5|s6), restore(s7, 0), start(s7), awaitStates("P1>A P1>A P1>A P1/1 P1/1 P1/1 P1/1 P1! P1"), wait(settleTime),
			collectTickets(allOf9, s7), wait(settleTime), presentTickets(s7), awaitFixResult("fenced"),
			// S7's vote would complete a certificate for A in the dead round 0.
			vote(walletA, 0, s7|s8), wait(settleTime), allowQueries(s0|s1), resolve(s0), wait(settleTime), resolve(s1), wait(settleTime),
			vote(walletB, 1, s0|s1|s3|s4|s5|s6), expectStatesAfter(settleTime, "P1/1>B P1/1>B P1>A P1/1>B P1/1>B P1/1>B P1/1>B P1! P1>A")),

		newTrace("adoption_clears_fence", 5,
			vote(walletA, 0, allOf5), wait(settleTime), allowQueries(allOf5), resolve(allOf5), awaitStates("A2 A2 A2 A2 A2"), dropQueries(allOf5),
			vote(walletB, 0, s0|s1|s2|s4).spending(2), wait(settleTime),
			restore(s4, 0), drop(kindCompare, s4, s2), start(s4), awaitStates("A2>B A2>B A2>B A2 A2?!"),
			vote(walletC, 0, s3|s4).spending(2), expectStatesAfter(settleTime, "A2>B A2>B A2>B A2>C A2?!")),

		newTrace("rule_b_ignores_votes", 5,
			vote(walletA, 0, s0|s1|s4), vote(walletB, 0, s2|s3), wait(settleTime),
			allowQueries(s0), resolve(s0), awaitStates("A2 P1>A P1>B P1>B P1>A"),
			// The wiped S4 does not reach S0, the only server with the record.
			drop(kindCompare, s4, s0), wipe(s4), start(s4), awaitStates("A2 P1>A P1>B P1>B P1?!"),
			vote(walletB, 0, s4), wait(settleTime), allow(kindQuery, s2, s3|s4), resolve(s2),
			expectStatesAfter(settleTime, "A2 P1>A P1>B P1>B P1?!")),

		newTrace("rejoin_ignores_higher_round", 5,
			vote(walletA, 0, s0|s1), vote(walletB, 0, s2|s3), vote(walletC, 0, s4), wait(settleTime),
			allowQueries(s2|s3), resolve(s2|s3), awaitStates("P1>A P1>A P1/1 P1/1 P1>C"), dropQueries(allOf5), vote(walletB, 1, s2|s3), wait(settleTime),
			restore(s4, 0), start(s4), allowQueries(s4), awaitStates("P1>A P1>A P1/1>B P1/1>B P1/1")),

		newAbandonedVoteTrace("ended_round_keeps_fence", awaitStates("P1/1 P1/1 P1/1 P1/1 P1/1"),
			crash(crashProcess, s4), crash(crashPower, s0), start(s0), awaitStates("P1/1 P1/1 P1/1 P1/1 down"),
			wipe(s1), start(s1), awaitStates("P1/1 P1?/1 P1/1 P1/1 down")),

		newTrace("rejoin_without_all_peers", 5,
			vote(walletA, 0, s0|s1|s2|s4), wait(settleTime),
			crash(crashProcess, s0), wipe(s4), start(s4), allowQueries(s4),
			expectStatesAfter(4*time.Second, "down P1>A P1>A P1 P1?!")),

		newTrace("comparison_from_other_epoch", 5,
			vote(walletA, 0, s0|s1), wait(settleTime), drop(kindCompare, s4, allOf5), crash(crashPower, s4), start(s4), wait(recoveryTime),
			// S3 vouches for S4's incarnation, and does not hear of S2's.
			drop(kindHeartbeat, allOf5, s3), crash(crashPower, s2), start(s2), awaitStates("P1>A P1>A P1! P1 recovering"),
			allow(kindCompare, s4, allOf5), awaitStates("P1>A P1>A P1! P1 P1!")),

		newTrace("unreliable_reports_clear_fence", 9,
			vote(walletA, 0, s4|s5|s6|s7|s8), wait(settleTime), allowQueries(allOf9), resolve(s4|s5|s6|s7|s8),
			awaitStates("P1 P1 P1 P1 A2 A2 A2 A2 A2"), dropQueries(allOf9),
			// S7 and S8 are restored, and each sees a quorum without the record only by counting the other.
			drop(kindCompare, s7|s8, s5|s6), restore(s7|s8, 0), start(s7|s8), awaitStates("P1 P1 P1 P1 A2 A2 A2 P1! P1!"),
			allow(kindQuery, s7|s8, allOf9&^(s4|s5|s6)), expectStatesAfter(5*time.Second, "P1 P1 P1 P1 A2 A2 A2 P1! P1!")),

		newTrace("reports_before_incarnation", 9,
			vote(walletA, 0, s4|s5|s6|s7|s8), wait(settleTime), allowQueries(allOf9), resolve(s4|s5|s6|s7|s8),
			awaitStates("P1 P1 P1 P1 A2 A2 A2 A2 A2"),
			// S8 is wiped, stays in its first new epoch, and sends one query whose copies arrive one by one.
			hold(kindQuery, s8, allOf9), drop(kindCompare, s8, s6|s7), wipe(s8), start(s8),
			awaitStates("P1 P1 P1 P1 A2 A2 A2 A2 P1?!"), wait(recoveryTime),
			drop(kindHeartbeat, allOf9&^s6, s8), release(kindQuery, s0|s1|s2|s3),
			drop(kindSetReply, allOf9, s7), wipe(s7), start(s7), wait(settleTime), release(kindQuery, s7), wait(settleTime),
			drop(kindHeartbeat, s6, s8), allow(kindSetReply, allOf9, s7), awaitStates("P1 P1 P1 P1 A2 A2 A2 A2? P1?!"),
			drop(kindSetReply|kindHeartbeat, allOf9&^s8, s6), wipe(s6), start(s6), allow(kindHeartbeat, s6, s8), wait(settleTime),
			release(kindQuery, s6), expectStatesAfter(3*time.Second, "P1 P1 P1 P1 A2 A2 recovering A2? P1?!")),
	}
}

func buildIncarnationTraces() []Schedule {
	return []Schedule{
		newTrace("abandoned_timeline_trusted", 5,
			vote(walletA, 0, s0|s1|s4), vote(walletB, 0, s2|s3), wait(settleTime),
			allowQueries(s4), resolve(s4), awaitStates("P1>A P1>A P1>B P1>B A2"), takeSnapshot(s4, 1),
			wipe(s4), start(s4), awaitStates("P1>A P1>A P1>B P1>B P1?"),
			vote(walletB, 0, s4), wait(settleTime), allowQueries(s2|s3), resolve(s2|s3|s4), awaitStates("P1>A P1>A B2 B2 B2"),
			restore(s4, 1), start(s4), awaitStates("P1>A P1>A B2 B2 B2?")),

		newTrace("unknown_own_id_discards_disk", 5,
			// S4 takes an ID that reaches no peer before S4 is wiped.
			hold(kindHeartbeat, s4, allOf5), crash(crashPower, s4), start(s4), wait(recoveryTime),
			wipe(s4), allow(kindHeartbeat, s4, allOf5), start(s4), awaitStates("P1 P1 P1 P1 P1?"),
			vote(walletA, 0, s4), wait(settleTime), release(kindHeartbeat, allOf5), wait(recoveryTime),
			crash(crashPower, s4), start(s4), awaitStates("P1 P1 P1 P1 P1?>A")),

		newTrace("serving_before_id_stored", 5,
			// The ID that reaches no peer has the restored disk's last served ID as its predecessor.
			hold(kindHeartbeat, s4, allOf5), crash(crashPower, s4), start(s4), wait(recoveryTime),
			restore(s4, 0), allow(kindHeartbeat, s4, allOf5), start(s4), awaitStates("P1 P1 P1 P1 P1"),
			vote(walletA, 0, s4), wait(settleTime), crash(crashPower, s4), release(kindHeartbeat, allOf5), wait(settleTime),
			start(s4), awaitStates("P1 P1 P1 P1 P1>A")),

		newTrace("witness_advanced_after_write", 5,
			vote(walletA, 0, s4).onCoin(1), vote(walletA, 0, s0|s1), vote(walletB, 0, s2|s3), wait(settleTime), takeSnapshot(s4, 1),
			// A flush has three operations: the witness, the write and the sync.
			armCrash(crashProcess, s4, 3), vote(walletA, 0, s4), awaitStates("P1>A P1>A P1>B P1>B down"), takeSnapshot(s4, 2),
			restore(s4, 1), start(s4), allowQueries(s4), awaitStates("P1>A P1>A P1>B P1>B P1"),
			vote(walletB, 0, s4), wait(settleTime), resolve(s4), awaitStates("P1>A P1>A P1>B P1>B B2"),
			// The second copy is discarded with its vote for A.
			restore(s4, 2), start(s4), awaitStates("P1>A P1>A P1>B P1>B P1")),

		newTrace("heartbeat_shows_unsynced_id", 5,
			vote(walletA, 0, s0|s1), wait(settleTime),
			crash(crashPower, allOf5), start(allOf5), Step{Action: actionSlowDisk, Servers: allOf5, Duration: 100 * time.Millisecond},
			wait(80*time.Millisecond), crash(crashPower, allOf5),
			start(allOf5), allowQueries(allOf5), awaitStates("P1>A P1>A P1 P1 P1")),

		newTrace("set_read_in_one_pass", 9,
			// S8 recovers from an empty disk without S0, S1 and S2 hearing of it. Then its first disk is restored.
			drop(kindHeartbeat, allOf9, s0|s1|s2), wipe(s8), start(s8), awaitStates("P1 P1 P1 P1 P1 P1 P1 P1 P1?"),
			drop(kindHeartbeat, allOf9, s8), drop(kindSetRead, s8, s3|s4|s5|s6|s7), restore(s8, 0), start(s8), wait(settleTime),
			// Three of the servers that know of that recovery are wiped in turn, and each answers S8 while it is empty.
			allow(kindHeartbeat, allOf9, s0|s1|s2), drop(kindHeartbeat|kindSetReply, allOf9, s3),
			wipe(s3), start(s3), allow(kindSetRead, s8, s3), wait(recoveryTime), drop(kindSetRead, s8, s3), allow(kindHeartbeat|kindSetReply, allOf9, s3),
			awaitStates("P1 P1 P1 P1? P1 P1 P1 P1 recovering"), drop(kindHeartbeat|kindSetReply, allOf9, s4),
			wipe(s4), start(s4), allow(kindSetRead, s8, s4), wait(recoveryTime), drop(kindSetRead, s8, s4), allow(kindHeartbeat|kindSetReply, allOf9, s4),
			awaitStates("P1 P1 P1 P1? P1? P1 P1 P1 recovering"), drop(kindHeartbeat|kindSetReply, allOf9, s5),
			wipe(s5), start(s5), allow(kindSetRead, s8, s5), wait(recoveryTime)),

		newTrace("discarded_bytes_reported", 9,
			vote(walletA, 0, s0|s1|s2|s3|s8), vote(walletB, 0, s4|s5|s6|s7), wait(settleTime),
			allowQueries(s8), resolve(s8), awaitStates("P1>A P1>A P1>A P1>A P1>B P1>B P1>B P1>B A2"), takeSnapshot(s8, 1),
			wipe(s8), start(s8), awaitStates("P1>A P1>A P1>A P1>A P1>B P1>B P1>B P1>B P1?"), vote(walletB, 0, s8), wait(settleTime),
			// S8 discards the snapshot and stays in catch-up, while the wiped S7 asks every peer.
			drop(kindCompare, s8, allOf9), restore(s8, 1), start(s8), wait(recoveryTime),
			wipe(s7), start(s7), allowQueries(s7), awaitStates("P1>A P1>A P1>A P1>A P1>B P1>B P1>B P1? recovering")),
	}
}
