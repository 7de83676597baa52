package simulator

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

func TestOnlyAnUnsavedRecordThatNoServerHasIsIgnoredAsOwner(t *testing.T) {
	w, id := startWorld(t, newTrace("lost_record", 5, wait(time.Second))), coinIDs[0]
	history := &w.checker.coins[getCoinIndex(id)]
	payer, payee := history.latest, deriveOwnership(5, walletA, coin.Version{Coin: id, Generation: 2})
	record := quorum.Record{Generation: 2, Tag: coin.BuildTag(payee.tree.Root(), coin.Memo{})}
	if history.latest = payee; w.findCurrentOwner(id) != payer {
		t.Error("the owner is that of a lost, unsaved record, expected the payer")
	}
	stored := &w.machines[0].history.states[getCoinIndex(id)].Record
	original := *stored
	if *stored = record; w.findCurrentOwner(id) != payee {
		t.Error("the owner is the payer, expected the payee, whose record S0 has")
	}
	*stored, history.saved = original, append(history.saved, savedRecord{record: record})
	if w.findCurrentOwner(id) != payee {
		t.Error("the owner is the payer, expected the payee, who has saved the record")
	}
}

func TestPayerMovesACoinWhoseUnsavedRecordWasWiped(t *testing.T) {
	w := startWorld(t, newTrace("wiped_record", 5,
		vote(walletA, 0, s0|s1|s4), wait(settleTime), allowQueries(s0), resolve(s0), awaitStates("A2 P1>A P1 P1 P1>A"),
		wipe(s0), start(s0), healNetwork(), awaitStates("P1?/1 P1/1 P1/1 P1/1 P1/1"), corruptCoin(s4, func(*replica.State) {})))
	if w.converge(); w.err != nil || w.describeFleet(0) != repeatState("P2", 5) {
		t.Errorf("states are %s, expected P2 on every server; error: %v", w.describeFleet(0), w.err)
	}
}
