package simulator

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

// buildBurst returns steps that offer four coins to each of payees at one instant. That
// exceeds a wallet's payment window, so the later payments share a transfer.
func buildBurst(payees ...WalletIndex) []Step {
	var steps []Step
	for _, payee := range payees {
		for _, id := range []coin.ID{getKeyCoin(walletC), getKeyCoin(walletP), 1, 0} {
			steps = append(steps, leakTokens(payee).onCoin(id))
		}
	}
	return steps
}

func TestSharedTransferSavesEachPayment(t *testing.T) {
	requireSuccess(t, newSituation(25, append(buildBurst(walletA),
		awaitStates(repeatState("A2", 25)), awaitStates(repeatState("A2", 25)).onCoin(1))...))
}

func TestContestedSharedTransferSurvivesEachFault(t *testing.T) {
	faults := map[path]func(occurrence int) Step{
		pathReplyDropped:         func(occurrence int) Step { return Step{Action: actionDropReply, Count: occurrence} },
		pathWalletCrash:          func(occurrence int) Step { return Step{Action: actionCrashWallet, Wallet: walletA, Count: occurrence} },
		pathCrashInDiskOperation: func(occurrence int) Step { return armCrash(crashPower, allOf5, occurrence) },
	}
	for faultPath, newFault := range faults {
		occurrence := 1
		for requireSuccess(t, newSituation(5, slices.Concat(
			[]Step{wait(settleTime), newFault(occurrence)}, buildBurst(walletA, walletB), []Step{wait(time.Second)},
		)...)).Coverage[faultPath] > 0 {
			occurrence++
		}
		if occurrence == 1 {
			t.Errorf("no schedule reached path %d", faultPath)
		}
		t.Logf("path %d occurred at %d points", faultPath, occurrence-1)
	}
}
