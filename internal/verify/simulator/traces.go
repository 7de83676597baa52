package simulator

import (
	"slices"
	"sync"
	"time"
)

// GetTraces returns the named schedules. The caller must not modify them.
func GetTraces() []Schedule { return getTraces() }

var getTraces = sync.OnceValue(func() []Schedule {
	return slices.Concat(buildTransferTraces(), buildRepairTraces(), buildFenceTraces(), buildIncarnationTraces(), buildVouchingTraces(),
		buildConvergenceTraces(), buildHorizonTraces(), buildGrantTraces(), buildWalletTraces(),
		buildFaultyServerTraces(), buildRelayTraces(), buildSuccessionTraces(), buildFailoverTraces())
})

// Each trace is named after the mistake that it exposes, and its expectations
// describe a system without that mistake. describeState explains their notation.

func buildTransferTraces() []Schedule {
	return []Schedule{
		newTrace("saved_at_bare_quorum", 5,
			// A's ballots reach only a quorum, which is not "saved".
			drop(kindWalletRequest|kindRelayed, allOf5, s3|s4),
			operate(actionStartWallet, walletA), leakTokens(walletA),
			awaitOutcome(walletA, "pending"), awaitStates("P1>A P1>A P1>A P1 P1"),
			// One voter is wiped, and B wins.
			operate(actionCrashWallet, walletA), allow(kindWalletRequest, allOf5, allOf5),
			wipe(s2), start(s2), allowQueries(s2), awaitStates("P1>A P1>A P1? P1 P1"),
			vote(walletB, 0, s2|s3|s4), wait(settleTime), resolve(s2), awaitStates("P1>A P1>A B2 P1>B P1>B")),

		newTrace("no_epoch_in_queries", 5,
			vote(walletA, 0, s0|s1|s4), vote(walletB, 0, s2|s3), wait(settleTime),
			// The reports that would certify A are delayed on their way to S0.
			allowQueries(s0), hold(kindQueryReply, allOf5, s0), resolve(s0), wait(settleTime), dropQueries(s0),
			wipe(s4), start(s4), allowQueries(s4), awaitStates("P1>A P1>A P1>B P1>B P1?"),
			vote(walletB, 0, s4), wait(settleTime), resolve(s4), awaitStates("P1>A P1>A P1>B P1>B B2"),
			release(kindQueryReply, s0), expectStatesAfter(settleTime, "P1>A P1>A P1>B P1>B B2")),

		newTrace("no_epoch_in_endorsements", 5,
			// The coordinator S0 certifies A, and its certificate for S1 is delayed.
			allow(kindPropose, s0, allOf5), hold(kindCertify, s0, s1), drop(kindCertify, s0, s2|s3|s4),
			drop(kindEndorse, s2|s3, s0), hold(kindEndorse, s4, s0),
			vote(walletA, 0, s0|s1|s4), vote(walletB, 0, s2|s3), wait(100*time.Millisecond),
			// S0 and S1 keep the key of S4's old process, and learn the new epoch from the others.
			drop(kindHeartbeat, s4, s0|s1),
			wipe(s4), start(s4), allowQueries(s4), awaitStates("P1>A P1>A P1>B P1>B P1?"),
			vote(walletB, 0, s4), wait(settleTime), resolve(s4), awaitStates("P1>A P1>A P1>B P1>B B2"),
			release(kindEndorse, s0), wait(settleTime), release(kindCertify, s1),
			expectStatesAfter(settleTime, "P1>A P1>A P1>B P1>B B2")),

		newTrace("no_rounds", 5,
			vote(walletA, 0, s0|s1), vote(walletB, 0, s2|s3), vote(walletC, 0, s4), awaitStates("P1>A P1>A P1>B P1>B P1>C"),
			healNetwork(), operate(actionStartWallet, walletC), leakTokens(walletC),
			awaitOutcome(walletC, "saved"), awaitStates("C2 C2 C2 C2 C2")),

		newTrace("wallet_keeps_rolled_back_round", 9,
			// C's votes end round 0, but only S7 and S8 learn that, and both are then wiped.
			vote(walletA, 0, s0|s1|s2), vote(walletB, 0, s3|s4|s5|s6), wait(settleTime), allowQueries(s7|s8), drop(kindWalletRequest, allOf9, allOf9&^(s7|s8)),
			operate(actionStartWallet, walletC), leakTokens(walletC), awaitStates("P1>A P1>A P1>A P1>B P1>B P1>B P1>B P1/1>C P1/1>C"),
			wipe(s7|s8), start(s7|s8), healNetwork(), drop(kindAbstain, allOf9, allOf9), awaitStates("C2 C2 C2 C2 C2 C2 C2 C2 C2")),

		newTrace("request_round_obeyed", 5,
			vote(walletA, 0, s0|s1|s2|s3), wait(settleTime),
			vote(walletB, 1, allOf5), expectStatesAfter(3*time.Second, "P1>A P1>A P1>A P1>A P1")),

		newTrace("old_dead_round_proof", 5,
			vote(walletA, 0, s0|s1), vote(walletB, 0, s2|s3), vote(walletC, 0, s4), wait(settleTime),
			// The reports that show round 0 dead are delayed on their way to S0.
			allowQueries(s0), hold(kindQueryReply, allOf5, s0), resolve(s0), wait(settleTime), allow(kindQueryReply, allOf5, s0),
			allowQueries(allOf5), resolve(allOf5), awaitStates("P1/1 P1/1 P1/1 P1/1 P1/1"),
			vote(walletA, 1, allOf5), wait(settleTime), resolve(allOf5), awaitStates("A2 A2 A2 A2 A2"), dropQueries(allOf5),
			// They arrive during round 0 of the next generation.
			vote(walletB, 0, s0|s1|s2|s3).spending(2), wait(settleTime),
			release(kindQueryReply, s0), expectStatesAfter(settleTime, "A2>B A2>B A2>B A2>B A2")),

		newTrace("dead_round_counts_old_generation", 5,
			vote(walletA, 0, s0|s1|s2), vote(walletB, 0, s3|s4), wait(settleTime), allowQueries(s0|s1|s2), resolve(s0|s1|s2),
			awaitStates("A2 A2 A2 P1>B P1>B"),
			// The votes of S3 and S4 are for generation 2, so both may still vote for B in round 0 of generation 3.
			vote(walletB, 0, s0|s1).spending(2), vote(walletC, 0, s2).spending(2), wait(settleTime),
			resolve(s2), expectStatesAfter(settleTime, "A2>B A2>B A2>C P1>B P1>B")),

		newTrace("certificate_mixes_rounds", 5,
			vote(walletA, 0, s0|s1), vote(walletB, 0, s2|s3), vote(walletC, 0, s4), wait(settleTime),
			allowQueries(s2|s3|s4), resolve(s2|s3|s4), awaitStates("P1>A P1>A P1/1 P1/1 P1/1"),
			// Three servers have a vote for A, but not in one round.
			vote(walletA, 1, s4), wait(settleTime), resolve(s4), expectStatesAfter(settleTime, "P1>A P1>A P1/1 P1/1 P1/1>A")),

		newTrace("round_advanced_while_undecided", 5,
			vote(walletA, 0, s0|s1), vote(walletB, 0, s2|s3), wait(settleTime),
			allowQueries(allOf5), resolve(allOf5), expectStatesAfter(settleTime, "P1>A P1>A P1>B P1>B P1")),

		newTrace("lagging_servers_not_confirmed", 5,
			vote(walletA, 0, s0|s1|s2), wait(settleTime), allowQueries(allOf5), resolve(s0|s1|s2), awaitStates("A2 A2 A2 P1 P1"),
			operate(actionStartWallet, walletA), drop(kindTicketCheck, allOf5, allOf5), dropQueries(allOf5),
			vote(walletB, 0, s0).spending(2), awaitStates("A2>B A2 A2 P1 P1"),
			// A cancels the abandoned transfer, which needs a vote of S3 or S4.
			allowQueries(allOf5), operate(actionScan, walletA), awaitOutcome(walletA, "1 found"),
			operate(actionRotate, walletA), awaitOutcome(walletA, "saved")),

		newTrace("vote_without_final_record", 5,
			// A pays onward on the minority that has voted for it.
			vote(walletA, 0, s0|s1), wait(settleTime), allowQueries(allOf5),
			vote(walletB, 0, allOf5).spending(votedGeneration), expectStatesAfter(settleTime, "P1>A P1>A P1 P1 P1")),

		newTrace("vote_without_spend_token", 5,
			wipe(s4), start(s4), awaitStates("P1 P1 P1 P1 P1?"),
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
