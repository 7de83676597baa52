package wallet_test

import "testing"

// The tests of this file are expected failures: each asserts a known issue, and fails once that is fixed.

// The snapshot and the servers hold what they would after a restart in which a rival has won the coin and moved it on.
func TestSnapshotOfAPendingReceiveRefundsAKeptPayment(t *testing.T) {
	payer, original, request := createPendingOverpayment(t)
	snapshot := original.copyDirectory(t)
	payer.claimAndRotate(t, must(original.Receive(t.Context(), request)).Change.Payment)
	requireEqual(t, "whether the known issue occurs", must(snapshot.Receive(t.Context(), request)).Refund != nil, true)
}

// The record on the servers has the random memo of the request without a key.
func TestRestoredWalletDeniesAKeyThatWasAddedAfterTheBallots(t *testing.T) {
	w, backup, request := createUnnoticedWin(t)
	request.IdempotencyKey = "order"
	requireOutcomes(t, must(w.Receive(t.Context(), request)), "[saved]")
	requireOutcomes(t, must(restoreBackup(t, backup).Receive(t.Context(), request)), "[already_received]")
}
