package wallet_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/wallet"
)

func TestDefaultTimeoutEndsTheWaitForAnotherCall(t *testing.T) {
	payer, payee := createTestWallet(t, 1), createTestWallet(t, 0)
	request := wallet.ReceiveRequest{Payment: sendCoins(t, payer.Wallet, 1).Payment, IdempotencyKey: "order-17"}
	first := request
	// Deliver runs while the first call holds the key.
	first.Delivery = &wallet.Delivery[wallet.TransferResult]{Deliver: func(wallet.TransferResult) error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		defer time.AfterFunc(time.Minute, cancel).Stop()
		_, err := payee.Receive(ctx, request)
		requireError(t, err, context.DeadlineExceeded)
		requireError(t, err, wallet.ErrBusy)
		if errors.Is(err, wallet.ErrNoQuorum) || !strings.Contains(err.Error(), "may have stored its change") {
			t.Errorf("the repeat returned %q, expected no ErrNoQuorum and a mention of the first call's change", err)
		}
		return nil
	}}
	requireOutcomes(t, must(payee.Receive(t.Context(), first)), "[saved]")
	requireOutcomes(t, must(payee.Receive(t.Context(), request)), "[saved]")
}
