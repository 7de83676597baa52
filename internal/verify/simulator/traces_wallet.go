package simulator

import (
	"time"

	"example.com/lodestone/internal/protocol/quorum"
)

// awaitCopyOutcome is awaitOutcome for the copy of wallet A.
func awaitCopyOutcome(expected string) Step {
	return Step{Action: actionAwaitOutcome, Wallet: walletA, Count: 1, Expected: expected}
}

func dropRequests(servers quorum.Set) Step {
	return drop(kindWalletRequest|kindRelayed, allOf9, servers)
}

func buildWalletTraces() []Schedule {
	return []Schedule{
		newTrace("saved_without_numbers", 5,
			// A's ballots reach three servers, and the others complete the transfer without ANs.
			healNetwork(), dropRequests(s3|s4), drop(kindWalletReply, allOf5, allOf5), operate(actionStartWallet, walletA), leakTokens(walletA),
			awaitStates("A2 A2 A2 A2? A2?"), crash(crashProcess, s0), healNetwork(), drop(kindTicketCheck, allOf5, allOf5),
			// Four servers show the record, and two of them the AN.
			operate(actionReceiveAgain, walletA), awaitOutcome(walletA, "pending"),
			healNetwork(), awaitStates("down A2 A2 A2 A2")),

		newTrace("copy_saves_again", 5,
			healNetwork(), operate(actionStartWallet, walletA), leakTokens(walletA), awaitOutcome(walletA, "saved"),
			operate(actionReceiveInCopy, walletA), awaitCopyOutcome("already_received"),
			// The copy repairs with the winner's memo.
			operate(actionCrashWallet, walletA), wipe(s4), start(s4), awaitStates("A2 A2 A2 A2 A2?"), awaitStates("A2 A2 A2 A2 A2"),
			// A rolled-back directory does not save it either.
			operate(actionOpenBackup, walletA), operate(actionReceiveAgain, walletA), awaitOutcome(walletA, "already_received")),

		newTrace("restored_intent_saves_again", 5,
			dropRequests(allOf5), operate(actionStartWallet, walletA), leakTokens(walletA), wait(settleTime), operate(actionBackUpWallet, walletA),
			healNetwork(), awaitOutcome(walletA, "saved"),
			operate(actionReceiveInCopy, walletA), awaitCopyOutcome("already_received")),

		newTrace("votes_of_copies_are_added_up", 5,
			crash(crashProcess, s4), dropRequests(s2|s3), operate(actionStartWallet, walletA), leakTokens(walletA),
			awaitStates("P1>A P1>A P1 P1 down"), operate(actionCrashWallet, walletA), allow(kindWalletRequest|kindRelayed, allOf5, allOf5),
			// Four votes for one root would be a fast quorum, but they have two memos.
			operate(actionReceiveInCopy, walletA), awaitCopyOutcome("pending"), expectStatesAfter(0, "P1>A P1>A P1>A P1>A down"),
			start(s4), allowQueries(allOf5), operate(actionReceiveInCopy, walletA), awaitCopyOutcome("saved")),

		newTrace("scan_hides_votes", 5,
			vote(walletA, 0, s0|s1|s2|s3), wait(settleTime), crash(crashProcess, s0), operate(actionStartWallet, walletA),
			operate(actionScan, walletA), awaitOutcome(walletA, "no quorum"),
			start(s0), allowQueries(allOf5), operate(actionScan, walletA), awaitOutcome(walletA, "1 found")),

		newForgottenRecordTrace("scan_hides_fences",
			// The only holders that A reaches have lost the record.
			dropRequests(s0|s1|s2|s3), operate(actionStartWallet, walletA), operate(actionScan, walletA),
			awaitOutcome(walletA, "no quorum"),
			healNetwork(), operate(actionScan, walletA), awaitOutcome(walletA, "1 found")),

		newCompletionTrace("scan_hides_vote_without_number",
			// The faulty S4 certifies the votes, and five locks decide with its own. A reaches no voter but S5.
			query(s0|s1|s2|s3, firstSix), allow(kindPropose, s4, allOf9), coordinate(s4, walletA, firstSix),
			wait(endorsementTime), drop(kindPropose, s4, allOf9),
			expectStates("P1/1>A* P1/1>A* P1/1>A* P1/1>A* P1/1>A0- P1/1>A?* P1/1- P1/1- P1/1-"),
			corruptCoin(s4, forgetVote), tellLie(s4, lieDeny, allOf9),
			dropRequests(s0|s1|s2|s3), operate(actionStartWallet, walletA), operate(actionScan, walletA),
			awaitOutcome(walletA, "no quorum")),

		newTrace("permit_refuses_mint", 5,
			// The servers ignore a valid signature: first without a permit, and then because its ballots are a
			// round late.
			closeRound(allOf5).onCoin(unmintedCoin), operate(actionStartWallet, walletA), operate(actionMint, walletA),
			awaitOutcome(walletA, "pending"), hold(kindWalletRequest, allOf5, allOf5), allowQueries(allOf5),
			awaitStates("0/1 0/1 0/1 0/1 0/1").onCoin(unmintedCoin), closeRound(allOf5).onCoin(unmintedCoin),
			awaitStates("0/2 0/2 0/2 0/2 0/2").onCoin(unmintedCoin), healNetwork(), release(kindWalletRequest, allOf5),
			awaitStates("A1 A1 A1 A1 A1").onCoin(unmintedCoin)),

		newTrace("invalid_payment_gets_votes", 9,
			// Five tokens are valid. Their votes would let the servers complete the transfer after A has given it up.
			healNetwork(), operate(actionStartWallet, walletA), leakTokens(walletA).alteredOn(s5|s6|s7|s8),
			awaitOutcome(walletA, "invalid"), expectStatesAfter(20*time.Second, "P1 P1 P1 P1 P1 P1 P1 P1 P1")),
	}
}
