package simulator

import (
	"slices"
	"testing"
	"time"
)

func TestServerCatchesUpWithoutTheOwner(t *testing.T) {
	const last = s0 << 24
	outages := map[string][]Step{
		"down":        {crash(crashProcess, last)},
		"paused":      {{Action: actionPause, Servers: last}, drop(walletKinds, last, last)},
		"partitioned": {drop(allKinds&^kindWalletRequest, last, allOf25), drop(allKinds&^kindWalletReply, allOf25, last)},
		"lost votes":  {drop(kindWalletRequest|kindRelayed, allOf25, last)},
	}
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := startWorld(t, newSituation(25, slices.Concat(outage, []Step{
				pay(walletP, walletA), awaitOutcome(walletA, "saved"), pay(walletC, walletA).onCoin(getKeyCoin(walletC)), awaitOutcome(walletA, "saved"),
				operate(actionMint, walletA), awaitOutcome(walletA, "saved"), operate(actionCrashWallet, walletA),
				wait(time.Second), healNetwork(), start(last), expectStatesAfter(6*time.Second, repeatState("A2", 24)+" A2?"),
			})...))
			if status := w.machines[24].process.node.GetStatus(); status.Coins.WithoutNumber != 3 || status.Incarnations != 1 {
				t.Errorf("S24 counts %d fractured coins in incarnation %d, expected 3 without a recovery", status.Coins.WithoutNumber, status.Incarnations)
			}
			if w.converge(); w.err != nil {
				t.Fatal(w.err)
			}
		})
	}
}

func TestAbandonedVotesAreHealedWithoutVoidingThePayment(t *testing.T) {
	healers := map[string][]Step{
		"repair":         {operate(actionRepair, walletP), awaitOutcome(walletP, "0 unhealthy")},
		"running wallet": {wait(40 * time.Second)},
	}
	for name, heal := range healers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireSuccess(t, newSituation(25, slices.Concat([]Step{
				drop(kindWalletRequest, allOf25, selectServers(12, 25)), pay(walletP, walletA),
				awaitStates(repeatState("P1>A", 12) + " " + repeatState("P1", 13)), operate(actionCrashWallet, walletA), healNetwork(),
			}, heal, []Step{
				expectStatesAfter(0, repeatState("P1/1", 25)), operate(actionStartWallet, walletA), awaitStates(repeatState("A2", 25)),
			})...))
		})
	}
}
