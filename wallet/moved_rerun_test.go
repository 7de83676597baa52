package wallet_test

import (
	"testing"

	"example.com/lodestone/wallet"
)

// deferredRequests make a send or a mint that stays unreported, as a killed command does. Each returns its ID.
var deferredRequests = map[string]func(*testing.T, *testWallet) (wallet.OperationID, error){
	"send": func(t *testing.T, w *testWallet) (wallet.OperationID, error) {
		sent, err := w.Send(t.Context(), wallet.SendRequest{Count: 1, Deferral: &wallet.Deferral{}})
		return sent.ID, err
	},
	"mint": func(t *testing.T, w *testWallet) (wallet.OperationID, error) {
		minted, err := w.Mint(t.Context(), wallet.MintRequest{KeyPath: localFleet.GetMintKeyPath(), Count: 1, Deferral: &wallet.Deferral{}})
		return minted.ID, err
	},
}

func TestRerunInACopyWaitsForTheEndOfItsGap(t *testing.T) {
	for name, run := range deferredRequests {
		t.Run(name, func(t *testing.T) {
			original := createTestWallet(t, 3)
			firstID := must(run(t, original))
			moved, copied := openTestWallet(t, original.takeSnapshot(t)), openTestWallet(t, original.takeSnapshot(t))
			restored := restoreBackup(t, createBackup(original, wallet.BackupOptions{}))
			for _, w := range []*testWallet{moved, copied, restored} {
				requireEqual(t, "amount that a resume reports", must(w.Resume(t.Context())).Saved, 0)
				_, err := run(t, w)
				requireError(t, err, wallet.ErrOutcomeUnknown)
			}

			requireError(t, moved.ConfirmMove(), nil)
			requireEqual(t, "ID of the rerun after the move", must(run(t, moved)), firstID)

			requireError(t, copied.AcknowledgeGap(copied.Gap().RestoreID), nil)
			copied.reopen(t)
			rotateRestoredCoins(t, copied.Wallet)
			if id := must(run(t, copied)); id == firstID {
				t.Errorf("the request after the acknowledgement repeats operation %d, expected a new one", id)
			}
		})
	}
}
