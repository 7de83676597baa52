package simulator

import "example.com/lodestone/internal/protocol/quorum"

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
			allowQueries(allOf5), operate(actionScan, walletA), awaitOutcome(walletA, "1 found")),

		newTrace("scan_hides_fences", 5,
			vote(walletA, 0, s1|s2|s4), wait(settleTime), allowQueries(allOf5), resolve(s1|s2|s4), awaitStates("P1 A2 A2 P1 A2"), dropQueries(allOf5),
			drop(kindCompare, s4, s2), restore(s4, 0), start(s4), awaitStates("P1 A2 A2 P1 P1!"),
			// The only holder that A reaches has lost the record.
			dropRequests(s1|s2), operate(actionStartWallet, walletA), operate(actionScan, walletA), awaitOutcome(walletA, "no quorum"),
			healNetwork(), operate(actionScan, walletA), awaitOutcome(walletA, "1 found")),
	}
}
