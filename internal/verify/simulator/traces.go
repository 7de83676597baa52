package simulator

import (
	"slices"
	"sync"
	"time"
)

// GetTraces returns the named schedules. The caller must not modify them.
func GetTraces() []Schedule { return getTraces() }

var getTraces = sync.OnceValue(func() []Schedule {
	return slices.Concat(buildTransferTraces(), buildLockTraces(), buildPermitTraces(),
		buildRepairTraces(), buildFenceTraces(), buildIncarnationTraces(), buildVouchingTraces(),
		buildConvergenceTraces(), buildHorizonTraces(), buildNoticeTraces(), buildWalletTraces(),
		buildFaultyServerTraces(), buildRelayTraces(), buildSuccessionTraces(), buildFailoverTraces(),
		buildHostTraces(), buildEarlyFixTraces(), buildSeparateRelayTraces())
})

// Each trace is named after the mistake that it exposes, and its expectations
// describe a system without that mistake. describeState explains their notation.

func buildTransferTraces() []Schedule {
	return []Schedule{
		newTrace("saved_at_bare_quorum", 9,
			// A's ballots reach only a lock quorum, which is not "saved".
			dropRequests(s6|s7|s8), operate(actionStartWallet, walletA), leakTokens(walletA),
			awaitOutcome(walletA, "pending"), awaitStates("P1>A P1>A P1>A P1>A P1>A P1>A P1 P1 P1"),
			// Two voters are wiped, and B wins.
			operate(actionCrashWallet, walletA), allow(kindWalletRequest, allOf9, allOf9),
			wipe(s4|s5), start(s4|s5), wait(recoveryTime), closeRound(allOf9), allowQueries(allOf9),
			awaitStates("P1/1 P1/1 P1/1 P1/1 P1?/1 P1?/1 P1/1 P1/1 P1/1"),
			vote(walletB, 1, allOf9), awaitStates("B2 B2 B2 B2 B2 B2 B2 B2 B2")),

		newTrace("no_epoch_in_queries", 5,
			// S4 shows its vote to S0, and is wiped. The same query then reaches two later voters.
			vote(walletA, 0, s0|s4), wait(settleTime),
			allowQueries(s0), hold(kindQuery, s0, s1|s2), resolve(s0), wait(settleTime), dropQueries(s0),
			wipe(s4), start(s4), awaitStates("P1>A P1 P1 P1 P1?"), vote(walletA, 0, s1|s2), wait(settleTime),
			release(kindQuery, allOf5), expectStates("P1>A P1>A P1>A P1 P1?")),

		newTrace("no_epoch_in_endorsements", 5,
			// The coordinator S0 collects three votes, and its certificate for S2 is delayed.
			allow(kindPropose, s0, allOf5), hold(kindCertify, s0, s2), vote(walletA, 0, s0|s1|s4),
			wait(100*time.Millisecond),
			// S2 keeps the key of S4's old process, and learns the new epoch from the others.
			drop(kindPropose, s0, allOf5), drop(kindHeartbeat, s4, s2),
			wipe(s4), start(s4), awaitStates("P1>A P1>A P1 P1 P1?/1-+"), wait(heartbeatInterval),
			vote(walletA, 0, s2), wait(settleTime), release(kindCertify, s2),
			expectStates("P1>A P1>A P1>A P1 P1?/1-+")),

		newTrace("no_rounds", 5,
			vote(walletA, 0, s0|s1), vote(walletB, 0, s2|s3), vote(walletC, 0, s4), awaitStates("P1>A P1>A P1>B P1>B P1>C"),
			healNetwork(), operate(actionStartWallet, walletC), leakTokens(walletC),
			awaitOutcome(walletC, "saved"), awaitStates("C2 C2 C2 C2 C2")),

		newTrace("wallet_keeps_rolled_back_round", 9,
			// C hears of round 1 from S7 and S8, which are then wiped.
			closeRound(s7|s8), dropRequests(allOf9&^(s7|s8)), operate(actionStartWallet, walletC),
			leakTokens(walletC), wait(settleTime),
			wipe(s7|s8), start(s7|s8), awaitStates("P1 P1 P1 P1 P1 P1 P1 P1? P1?"),
			healNetwork(), awaitStates("C2 C2 C2 C2 C2 C2 C2 C2 C2")),

		newTrace("request_round_obeyed", 5,
			vote(walletA, 0, s0|s1|s2|s3), wait(settleTime),
			vote(walletB, 1, allOf5), expectStatesAfter(3*time.Second, "P1>A P1>A P1>A P1>A P1")),

		newTrace("reports_of_earlier_generation_end_round", 5,
			vote(walletA, 0, s0|s1), vote(walletB, 0, s2|s3), vote(walletC, 0, s4), wait(settleTime),
			// The reports that show round 0 blocked are delayed on their way to S0.
			allowQueries(s0), hold(kindQueryReply, allOf5, s0), resolve(s0), wait(settleTime), allow(kindQueryReply, allOf5, s0),
			allowQueries(allOf5), resolve(allOf5), awaitStates("P1/1 P1/1 P1/1 P1/1 P1/1"),
			vote(walletA, 1, allOf5), wait(settleTime), resolve(allOf5), awaitStates("A2 A2 A2 A2 A2"), dropQueries(allOf5),
			// They arrive during round 0 of the next generation.
			vote(walletB, 0, s0|s1|s2|s3).spending(2), wait(settleTime),
			release(kindQueryReply, s0), expectStatesAfter(settleTime, "A2>B A2>B A2>B A2>B A2")),

		newTrace("lagging_servers_exclude_tag", 9,
			vote(walletA, 0, firstSix), wait(settleTime), allowQueries(firstSix),
			awaitStates("A2 A2 A2 A2 A2 A2 P1 P1 P1"),
			// S6 to S8 are in round 1 of the earlier generation, so each may still vote for B in round 0 of this one.
			dropQueries(allOf9), vote(walletB, 0, s0|s1|s2|s3).spending(2), wait(settleTime), closeRound(allOf9),
			query(s4, allOf9),
			expectStates("A2/1>B0- A2/1>B0- A2/1>B0- A2/1>B0- A2/1=B A2/1- P1/1- P1/1- P1/1-")),

		newTrace("certificate_mixes_rounds", 5,
			vote(walletA, 0, s0|s1), wait(settleTime), closeRound(allOf5), query(s2|s3, allOf5),
			// Four servers have a vote for A, but not in one round.
			vote(walletA, 1, s2|s3), wait(settleTime), query(s2, allOf5),
			expectStates("P1/1>A0- P1/1>A0- P1/1>A P1/1>A P1/1-")),

		newTrace("round_closed_while_a_tag_can_win", 5,
			vote(walletA, 0, s0|s1), vote(walletB, 0, s2), wait(settleTime),
			query(allOf5, allOf5), expectStates("P1>A P1>A P1>B P1 P1")),

		newTrace("lagging_servers_not_confirmed", 5,
			vote(walletA, 0, allOf5&^s4), wait(settleTime), query(allOf5&^s4, allOf5), crash(crashProcess, s3),
			awaitStates("A2 A2 A2 down P1"), drop(kindTicketCheck, allOf5, allOf5),
			// The next transfer needs the vote of S4, which only the ballot makes query its peers.
			allowQueries(allOf5), vote(walletB, 0, allOf5).spending(2), awaitStates("B3 B3 B3 down B3")),

		newTrace("vote_without_final_record", 5,
			// A pays onward on the minority that has voted for it.
			vote(walletA, 0, s0|s1), wait(settleTime), allowQueries(allOf5),
			vote(walletB, 0, allOf5).spending(votedGeneration), expectStatesAfter(settleTime, "P1>A P1>A P1 P1 P1")),

		newTrace("vote_without_spend_token", 5,
			wipe(s4), start(s4), awaitStates("P1 P1 P1 P1 P1?"),
			vote(walletC, 0, allOf5).forged(forgeryOtherGeneration).withoutTokenPaths(),
			vote(walletC, 0, allOf5).forged(forgeryCredentials).withoutTokenPaths(),
			vote(walletA, 0, allOf5).forged(forgeryCredentials), vote(walletB, 0, allOf5).forged(forgeryOtherServer),
			expectStatesAfter(settleTime, "P1 P1 P1 P1 P1?"),
			vote(walletA, 0, allOf5).forged(forgeryCredentials).onCoin(unmintedCoin),
			expectStatesAfter(settleTime, "0 0 0 0 0").onCoin(unmintedCoin)),

		newTrace("foreign_number_counted_for_rival", 5,
			// A sends its own ANs with B's Merkle paths. Each is a vote for a tag of its own.
			vote(walletB, 0, s0|s1), vote(walletA, 0, s2|s3|s4).forged(forgeryForeignNumber), awaitStates("P1>B P1>B P1>X P1>X P1>X"),
			healNetwork(), operate(actionStartWallet, walletB), leakTokens(walletB),
			awaitOutcome(walletB, "saved"), awaitStates("B2 B2 B2 B2 B2")),
	}
}
