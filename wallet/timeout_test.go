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
	release := payee.HoldKey(request.IdempotencyKey)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer time.AfterFunc(time.Minute, cancel).Stop()
	_, err := payee.Receive(ctx, request)
	requireError(t, err, context.DeadlineExceeded)
	if errors.Is(err, wallet.ErrNoQuorum) || errors.Is(err, wallet.ErrBusy) || !strings.Contains(err.Error(), "may have stored its change") {
		t.Errorf("the repeat returned %q, expected neither ErrNoQuorum nor ErrBusy, and a mention of the first call's change", err)
	}
	release()
	requireOutcomes(t, must(payee.Receive(t.Context(), request)), "[saved]")
}
