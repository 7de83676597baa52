package simulator

import "testing"

func TestEachKindOfTransferIsRepairedBeforeItIsSaved(t *testing.T) {
	for name, c := range map[string]struct {
		hasKeyCoins bool
		payee       WalletIndex
		transfer    Step
	}{
		"payment":       {true, walletA, pay(walletP, walletA)},
		"first payment": {false, walletA, pay(walletP, walletA)},
		"rotation":      {true, walletP, operate(actionRotate, walletP)},
	} {
		t.Run(name, func(t *testing.T) {
			owner := c.payee.String() + "2"
			schedule := newSituation(5,
				drop(kindWalletRequest, allOf5, s3|s4), drop(kindWalletReply, allOf5, allOf5), c.transfer,
				awaitStates(repeatState(owner, 3)+" "+repeatState(owner+"?", 2)), crash(crashProcess, s0), healNetwork(),
				awaitStates("down "+repeatState(owner, 4)))
			schedule.Layout.HasKeyCoins = c.hasKeyCoins
			w := startWorld(t, schedule)
			w.runFor(operationTimeout)
			if holding, _ := w.wallets[c.payee].run.client.GetHolding(0); holding.Generation != 2 || w.err != nil {
				t.Fatalf("the payee holds generation %d and the error is %v, expected 2 and nil", holding.Generation, w.err)
			}
		})
	}
}

func TestSavedCoinIsRepairedWhileAnotherOfItsTransferIsPending(t *testing.T) {
	requireSuccess(t, newSituation(9,
		// No server has a permit for coin 0, since none hears its peers' reports.
		drop(kindQuery|kindClose, allOf9, allOf9), closeRound(allOf9), crash(crashProcess, s8),
		Step{Action: actionPay, Wallet: walletP, Payee: walletA, Count: 2}, awaitOutcome(walletA, "pending saved"),
		wipe(s7), start(s7), awaitStates(repeatState("A2", 7)+" A2? down").onCoin(1),
		awaitStates(repeatState("A2", 8)+" down").onCoin(1)))
}

func TestDroppedVoteConfirmsNothingWithoutAFastQuorum(t *testing.T) {
	const voters = allOf5 &^ s4
	trace := newWalletTrace("dropped_vote_without_fast_quorum",
		// A's last report from S4 is a vote that round 1 drops.
		drop(kindPropose|kindQuery, allOf5, allOf5), dropRequests(voters), pay(walletP, walletA),
		awaitStates("P1 P1 P1 P1 P1>A"), wait(settleTime), dropRequests(s4),
		closeRound(allOf5), query(allOf5, allOf5), expectStates("P1/1 P1/1 P1/1 P1/1 P1/1"),
		// A sees only two of the four votes that decide round 1.
		drop(kindWalletReply, s0|s1, allOf5), allow(kindWalletRequest, allOf5, voters),
		awaitStates("P1/1>A P1/1>A P1/1>A P1/1>A P1/1"), query(voters, allOf5), awaitStates("A2 A2 A2 A2 P1/1"),
		// It saves the coin on the reports of holders, which do not show the round of the decision.
		allow(kindWalletReply, allOf5, allOf5), operate(actionReceiveAgain, walletA), awaitOutcome(walletA, "saved"),
		expectStates("A2 A2 A2 A2 P1/1"),
		healNetwork(), awaitStates("A2 A2 A2 A2 A2"))
	for trace.Seed = range 8 {
		requireSuccess(t, trace)
	}
}
