package simulator

import "time"

// newFencedTrace returns a trace of 5 servers in which S4 has forgotten its vote for A, and cannot rejoin.
func newFencedTrace(name string, steps ...Step) Schedule {
	return newTrace(name, 5, append([]Step{
		vote(walletA, 0, allOf5&^s3), wait(settleTime), query(s0, allOf5),
		drop(kindCompare, s4, s2), restore(s4, 0), start(s4), awaitStates("A2 P1>A P1>A P1 P1!"),
	}, steps...)...)
}

// newForgottenRecordTrace continues newLaggingTrace: S4 and S5 forget the record, and reach too few holders to
// adopt it.
func newForgottenRecordTrace(name string, steps ...Step) Schedule {
	return newLaggingTrace(name, append([]Step{
		drop(kindCompare, s4|s5, s2|s3), restore(s4|s5, 0), start(s4 | s5),
		awaitStates("A2 A2 A2 A2 P1! P1! P1 P1 P1"),
	}, steps...)...)
}

func buildFenceTraces() []Schedule {
	return []Schedule{
		newTrace("recovery_drops_own_vote", 5,
			vote(walletA, 0, s0|s1|s2), wait(settleTime), crash(crashPower, s0), start(s0),
			awaitStates("P1/1>A0-+ P1>A P1>A P1 P1"),
			vote(walletB, 0, s0), vote(walletB, 1, s0), expectStates("P1/1>A0-+ P1>A P1>A P1 P1")),

		newTrace("lone_rejoined_server_blocks_others", 5,
			// S1 rejoins in round 1. The others have no recovery quorum for round 0 without it.
			vote(walletA, 0, s0), wait(settleTime), crash(crashProcess, s4), crash(crashPower, s1), start(s1),
			awaitStates("P1>A P1/1-+ P1 P1 down"), crash(crashPower, s0|s2|s3), start(s0|s2|s3), healNetwork(),
			awaitStates("P1/1 P1/1 P1/1 P1/1 down")),

		newLaggingTrace("rejoined_holders_wait_for_lagging_servers",
			// The holders reboot during the next transfer. Their fences clear only once S6 to S8 have adopted the
			// record.
			vote(walletB, 0, s0|s1|s2|s3).spending(2), wait(settleTime), crash(crashPower, firstSix), start(firstSix),
			healNetwork(),
			awaitStates("A2/1 A2/1 A2/1 A2/1 A2/1 A2/1 A2?/1 A2?/1 A2?/1")),

		newFencedTrace("fence_not_durable",
			crash(crashProcess, s4), start(s4), vote(walletB, 0, s3|s4), expectStates("A2 P1>A P1>A P1>B P1!")),

		newTrace("fenced_vote_counts_as_attestation", 5,
			vote(walletA, 0, s0|s1|s2), wait(settleTime), crash(crashPower, s0), start(s0),
			awaitStates("P1/1>A0-+ P1>A P1>A P1 P1"),
			vote(walletA, 0, s3), wait(settleTime), query(s1, allOf5), expectStates("P1/1>A0-+ P1>A P1>A P1>A P1")),

		// In both traces the voters recover while only S8 holds the record.
		newTrace("lone_holder_raises_false_alert", 9,
			vote(walletA, 0, firstSix|s8), wait(settleTime), query(s8, allOf9),
			awaitStates("P1>A P1>A P1>A P1>A P1>A P1>A P1 P1 A2"),
			restore(s0|s1, 0), crash(crashPower, s2|s3), start(s0|s1|s2|s3), healNetwork(), wait(3*time.Second)),

		newTrace("absent_holder_raises_false_alert", 9,
			vote(walletA, 0, firstSix|s8), wait(settleTime), query(s8, allOf9), crash(crashProcess, s8),
			restore(s0|s1, 0), crash(crashPower, s2|s3), start(s0|s1|s2|s3),
			expectStatesAfter(3*time.Second, "P1/1-+ P1/1-+ P1/1>A0-+ P1/1>A0-+ P1>A P1>A P1 P1 down")),

		newTrace("fix_clears_fence", 9,
			// Five servers can issue tickets, but S8 has reached only four of them.
			vote(walletA, 0, s0|s1|s2|s8), wait(settleTime), drop(kindCompare, s8, s3), wipe(s8), start(s8),
			awaitStates("P1>A P1>A P1>A P1 P1 P1 P1 P1 P1?/1-+"), wait(settleTime),
			collectTickets(allOf9, s8), wait(settleTime), presentTickets(s8), awaitFixResult("fenced"),
			expectStates("P1>A P1>A P1>A P1 P1 P1 P1 P1 P1/1-+")),

		newTrace("adoption_clears_fence", 5,
			vote(walletA, 0, allOf5), wait(settleTime), allowQueries(allOf5), resolve(allOf5), awaitStates("A2 A2 A2 A2 A2"), dropQueries(allOf5),
			vote(walletB, 0, s0|s1|s2|s4).spending(2), wait(settleTime),
			restore(s4, 0), drop(kindCompare, s4, s2), start(s4), awaitStates("A2>B A2>B A2>B A2 A2?/1-+"),
			vote(walletC, 0, s3|s4).spending(2), expectStatesAfter(settleTime, "A2>B A2>B A2>B A2>C A2?/1-+")),

		newTrace("rejoin_ignores_votes", 5,
			vote(walletA, 0, allOf5&^s3), wait(settleTime), wipe(s4), start(s4),
			awaitStates("P1>A P1>A P1>A P1 P1?/1-+"),
			vote(walletB, 0, s3|s4), expectStates("P1>A P1>A P1>A P1>B P1?/1-+")),

		newTrace("rejoin_ignores_higher_round", 5,
			closeRound(allOf5), query(allOf5, allOf5), closeRound(allOf5), query(allOf5, allOf5),
			restore(s4, 0), start(s4), awaitStates("P1/2 P1/2 P1/2 P1/2 P1/2")),

		newAbandonedVoteTrace("ended_round_keeps_fence", awaitStates("P1/1 P1/1 P1/1 P1/1 P1/1"),
			crash(crashProcess, s4), crash(crashPower, s0), start(s0), awaitStates("P1/1 P1/1 P1/1 P1/1 down"),
			wipe(s1), start(s1), awaitStates("P1/1 P1?/1 P1/1 P1/1 down")),

		newTrace("rejoin_without_recovery_quorum", 5,
			// Of the three peers that S4 reaches, one holds the record.
			closeRound(allOf5), query(allOf5, allOf5), vote(walletA, 1, allOf5&^s3), wait(settleTime),
			query(s0, allOf5),
			drop(kindCompare, s4, s2), wipe(s4), start(s4), awaitStates("A2 P1/1>A P1/1>A P1/1 P1?!")),

		newTrace("comparison_from_other_epoch", 5,
			drop(kindCompare, s4, allOf5), crash(crashPower, s4), start(s4), wait(recoveryTime),
			// S3 vouches for S4's incarnation, and does not hear of S2's.
			drop(kindHeartbeat, allOf5, s3), crash(crashPower, s2), start(s2), awaitStates("P1 P1 P1 P1 recovering"),
			allow(kindCompare, s4, s1|s2|s3), expectStatesAfter(8*time.Second, "P1 P1 P1 P1 recovering")),

		newForgottenRecordTrace("unreliable_reports_clear_fence",
			// S4 and S5 see a majority without the record only by counting each other.
			allow(kindQuery, s4|s5, s4|s5|s6|s7|s8), expectStatesAfter(5*time.Second, "A2 A2 A2 A2 P1! P1! P1 P1 P1")),

		newTrace("reports_before_incarnation", 5,
			// An empty disk that answered in the old epoch would count as a server that never had a vote.
			vote(walletA, 0, s0), drop(kindSetReply, allOf5, s4), wipe(s4), start(s4), wait(2*heartbeatInterval),
			query(s0, allOf5), expectStates("P1>A P1 P1 P1 recovering")),
	}
}

func buildIncarnationTraces() []Schedule {
	return []Schedule{
		newTrace("abandoned_timeline_trusted", 5,
			vote(walletA, 0, s4), wait(settleTime), takeSnapshot(s4, 1), wipe(s4), start(s4),
			awaitStates("P1 P1 P1 P1 P1?"),
			vote(walletB, 0, s4), awaitStates("P1 P1 P1 P1 P1?>B"), restore(s4, 1), start(s4),
			awaitStates("P1 P1 P1 P1 P1")),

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
			vote(walletA, 0, s4).onCoin(1), wait(settleTime), takeSnapshot(s4, 1),
			// A flush has three operations: the witness, the write and the sync.
			armCrash(crashProcess, s4, 3), vote(walletA, 0, s4), awaitStates("P1 P1 P1 P1 down"), takeSnapshot(s4, 2),
			restore(s4, 1), start(s4), awaitStates("P1 P1 P1 P1 P1"), vote(walletB, 0, s4),
			awaitStates("P1 P1 P1 P1 P1>B"),
			// The second copy is discarded with its vote for A.
			restore(s4, 2), start(s4), awaitStates("P1 P1 P1 P1 P1")),

		newTrace("heartbeat_shows_unsynced_id", 5,
			vote(walletA, 0, s0|s1), wait(settleTime),
			crash(crashPower, allOf5), start(allOf5), Step{Action: actionSlowDisk, Servers: allOf5, Duration: 100 * time.Millisecond},
			wait(80*time.Millisecond), crash(crashPower, allOf5),
			start(allOf5), allowQueries(allOf5), awaitStates("P1/1 P1/1 P1/1 P1/1 P1/1")),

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
			vote(walletA, 0, s0|s8), wait(settleTime), takeSnapshot(s8, 1),
			wipe(s8), start(s8), awaitStates("P1>A P1 P1 P1 P1 P1 P1 P1 P1?"),
			// S8 discards the snapshot and stays in catch-up, while S0 and the wiped S7 ask every peer.
			drop(kindCompare, s8, allOf9), restore(s8, 1), start(s8), wait(recoveryTime), query(s0, allOf9),
			wipe(s7), start(s7), awaitStates("P1>A P1 P1 P1 P1 P1 P1 P1? recovering")),
	}
}
