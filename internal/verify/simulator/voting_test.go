package simulator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// joinStates takes pairs of a state and its number of servers.
func joinStates(pairs ...any) string {
	var groups []string
	for pair := range slices.Chunk(pairs, 2) {
		groups = append(groups, repeatState(pair[0].(string), pair[1].(int)))
	}
	return strings.Join(groups, " ")
}

func requireConvergence(t *testing.T, w *world) {
	t.Helper()
	w.converge()
	if w.err != nil {
		t.Fatal(w.err)
	}
}

func TestFaultyServerGivesAnEvenSplitOneWinner(t *testing.T) {
	const last = s0 << 24
	for lie := lieAgree; lie < lieCount; lie++ {
		t.Run(lie.String(), func(t *testing.T) {
			t.Parallel()
			w := startWorld(t, newSituation(25,
				tellLie(last, lie, allOf25), dropRequests(selectServers(12, 24)), leakTokens(walletA),
				wait(settleTime/4),
				dropRequests(allOf25), allow(kindWalletRequest, allOf25, selectServers(12, 25)), leakTokens(walletB),
				wait(settleTime/4),
				expectStatesAfter(0, joinStates("P1>A", 12, "P1>B", 12, "P1>A", 1)),
				coordinate(last, walletA, selectServers(0, 12)), coordinate(last, walletB, selectServers(12, 24)),
				wait(2*settleTime), healNetwork(), wait(operationTimeout)))
			outcomes := []string{w.wallets[walletA].outcome, w.wallets[walletB].outcome}
			slices.Sort(outcomes)
			if !slices.Equal(outcomes, []string{"saved", "taken"}) || w.coverage[pathMessageFalsified] == 0 {
				t.Fatalf("the outcomes are %q after %d lies, expected one saved and one taken; states: %s",
					outcomes, w.coverage[pathMessageFalsified], w.describeFleet(0))
			}
			requireConvergence(t, w)
		})
	}
}

// With 11 servers down, the 12 votes may be part of a fast quorum, and are too few to complete.
func TestTwelveAbandonedVotesWaitForTheirPayeeOrForEightOtherServers(t *testing.T) {
	for name, ending := range map[string][]Step{
		"payee": {operate(actionStartWallet, walletA), awaitStates(joinStates("A2", 14, "down", 11))},
		"servers": {
			start(selectServers(14, 19)), expectStatesAfter(20*time.Second,
				joinStates("P1/1>A0", 12, "P1/1=A", 7, "down", 6)),
			start(s0 << 19), awaitStates(joinStates("P2", 20, "down", 5)),
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireSuccess(t, newSituation(25, append([]Step{
				crash(crashProcess, selectServers(14, 25)), dropRequests(selectServers(12, 14)), pay(walletP, walletA),
				awaitStates(joinStates("P1>A", 12, "P1", 2, "down", 11)), operate(actionCrashWallet, walletA),
				healNetwork(),
				operate(actionRotate, walletP), awaitOutcome(walletP, "pending"),
				expectStatesAfter(20*time.Second, joinStates("P1/1>A0", 12, "P1/1=A", 2, "down", 11)),
			}, ending...)...))
		})
	}
}

func TestSecondSpendFailsOnServersTwoGenerationsBehind(t *testing.T) {
	const last = s0 << 24
	holders, lagging := selectServers(11, 25), selectServers(0, 11)
	for _, lie := range []Lie{lieAgree, lieHold, lieDeny} {
		t.Run(lie.String(), func(t *testing.T) {
			t.Parallel()
			w := startWorld(t, newSituation(25,
				crash(crashProcess, lagging), pay(walletP, walletA), awaitOutcome(walletA, "saved"),
				pay(walletA, walletB), awaitOutcome(walletB, "saved"), operate(actionCrashWallet, walletB),
				wait(time.Second),
				// C presents P's tokens to the lagging servers, five restored holders and the faulty one.
				drop(kindDiff, allOf25, allOf25), tellLie(last, lie, allOf25), restore(selectServers(11, 16), 0),
				crash(crashProcess, selectServers(18, 24)), start(lagging|selectServers(11, 16)),
				leakTokens(walletC), awaitOutcome(walletC, "pending"), closeRound(lagging), wait(5*time.Second),
				start(holders), healNetwork(), wait(20*time.Second)))
			if w.wallets[walletC].hasIncoming(0) ||
				!strings.HasPrefix(w.describeFleet(0), joinStates("B3?", 16, "B3", 8)) {
				t.Fatalf("C still waits: %t, and the states are %s; expected B3 on each correct server",
					w.wallets[walletC].hasIncoming(0), w.describeFleet(0))
			}
			requireConvergence(t, w)
		})
	}
}

// Each ballot takes longer than the stall times of rounds 0 and 1, and the payer's checks close each round that
// they can.
func TestSlowPayeeOutlastsTheStallTime(t *testing.T) {
	w := startWorld(t, newTrace("slow_payee", 9,
		healNetwork(), drop(kindRelayed, allOf9, allOf9), operate(actionStartWallet, walletA),
		Step{Action: actionDelay, Kinds: kindWalletRequest, Servers: allOf9, Peers: allOf9 &^ (s0 | s1),
			Duration: 2 * time.Second},
		leakTokens(walletA)))
	history := &w.checker.coins[0]
	for start := w.queue.now; len(history.saved) == 1 && w.queue.now-start < time.Minute && w.err == nil; {
		w.executeAll([]Step{resolve(s0 | s1), wait(100 * time.Millisecond)})
	}
	if saved, _ := history.findSaved(2); saved.round != 2 {
		t.Fatalf("round %d has decided, expected round 2; states: %s; error: %v", saved.round, w.describeFleet(0),
			w.err)
	}
	requireConvergence(t, w)
}

func TestVoteWithoutANumberOpensNoRequest(t *testing.T) {
	w := startWorld(t, newCompletionTrace("zero_key"))
	for number, isAccepted := range map[coin.AuthenticityNumber]bool{{}: false,
		w.machines[5].getState(0).Number: true} {
		var nonce channel.Nonce
		nonce[0], nonce[1] = number[0], number[1]
		request := &wire.Request{Op: wire.OpCheck, Coins: []coin.Version{{Coin: 1, Generation: 1}}}
		session, frame := channel.NewKeyedSession(0, number, nonce, request.Append(nil))
		sent := &rawRequest{request: request, session: session}
		w.attacker.requests[nonce.GetRequestID()] = sent
		w.network.sendRequest(attackerPort, 5, wire.AppendEnvelope(nil, wire.Envelope{Server: 5, Frame: frame}), true)
		w.runFor(settleTime)
		if sent.isAnswered != isAccepted || w.err != nil {
			t.Errorf("a request was answered: %t, expected %t; error: %v", sent.isAnswered, isAccepted, w.err)
		}
	}
}

// The scan reaches only the two servers that hold the successor of A's record, and both then lose it.
func TestCoinThatAScanOmitsStaysSpentAfterARollback(t *testing.T) {
	for name, test := range map[string]struct {
		size     quorum.Size
		rollback Step
	}{
		"wipe of 2 of 9": {9, wipe(s0 | s1)}, "restore of 2 of 9": {9, restore(s0|s1, 1)},
		"wipe of 2 of 25": {25, wipe(s0 | s1)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			count := getLockQuorum(test.size)
			all, holders, otherCount := test.size.All(), selectServers(0, count), int(test.size)-count
			w := startWorld(t, newTrace("successor", test.size,
				vote(walletA, 0, holders), wait(settleTime), allow(kindQuery, holders, all), resolve(holders),
				awaitStates(joinStates("A2", count, "P1", otherCount)), drop(kindQuery, all, all),
				takeSnapshot(s0|s1, 1),
				vote(walletB, 0, holders).spending(2), wait(settleTime), query(holders&^(s0|s1), all), query(s1, all),
				query(s0|s1, all),
				query(s1, all), expectStates(joinStates("B3", 2, "A2>B*", count-2, "P1", otherCount)),
				drop(kindWalletRequest|kindRelayed, all, holders&^(s0|s1)), operate(actionStartWallet, walletA),
				operate(actionScan, walletA), awaitOutcome(walletA, "0 found"),
				// The omission stays right: no rollback undoes B3.
				test.rollback, start(all), healNetwork(), wait(30*time.Second)))
			if states := strings.ReplaceAll(w.describeFleet(0), "?", ""); states != repeatState("B3", int(test.size)) {
				t.Fatalf("states are %s, expected B3 on every server", states)
			}
			requireConvergence(t, w)
		})
	}
}
