package wallet_test

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"sync"
	"testing"

	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/mobile"
	"example.com/lodestone/wallet"
)

// largeValue is the value of a coin of which 2 are within MaxAmount in a 32-bit program, and 3 above it.
const largeValue = 1_000_000_000

func TestAmountsDoNotWrapOn32Bits(t *testing.T) {
	if wallet.MaxAmount > math.MaxInt32 {
		t.Skip("the test needs GOARCH=386")
	}
	options := localfleet.Options{Unit: dollar, Denominations: []int{largeValue}}
	f := &valuedFleet{Fleet: must(localfleet.Create(filepath.Join(t.TempDir(), "fleet"), options))}
	t.Cleanup(func() { _ = f.Close() })
	f.startServers(t)
	t.Run("restored wallet", f.testCappedAmounts)
	t.Run("concurrent receives and mints", f.testBalanceLimit)
}

func (f *valuedFleet) testCappedAmounts(t *testing.T) {
	first := f.createWallet(t, f.Description)
	backup, restored := createBackup(first, wallet.BackupOptions{}), createDirectory()
	// Each copy of the wallet stays within the limit.
	second := first.copyDirectory(t)
	f.mintAmount(t, first.Wallet, 2*largeValue, largeValue)
	f.mintAmount(t, second.Wallet, largeValue, largeValue)
	must(wallet.Restore(t.Context(), restored, backup, wallet.RestoreOptions{}))
	w := openTestWallet(t, restored)
	rotated := must(w.Rotate(t.Context(), wallet.RotateRequest{Restored: true}))
	if rotated.Saved != wallet.MaxAmount || rotated.SumAmount() != wallet.MaxAmount || !rotated.IsCapped {
		t.Errorf("the result of the rotate is %+v, expected a capped amount", rotated)
	}
	requireEqual(t, "stored balance change", w.SumStoredBalanceChanges(), 3*largeValue)
	rotate := must(w.Operation(rotated.ID))
	if rotate.Amount != wallet.MaxAmount || rotate.Saved != wallet.MaxAmount || !rotate.IsCapped {
		t.Errorf("the operation is %+v, expected a capped amount", rotate)
	}
	_, err := w.Send(t.Context(), wallet.SendRequest{Coins: rotate.Coins})
	requireError(t, err, wallet.ErrTooLarge)
	requireEqual(t, "sent amount", must(w.Send(t.Context(), wallet.SendRequest{Coins: rotate.Coins[:2]})).Payment.Amount(), 2*largeValue)
}

// testBalanceLimit alternates receives and mints. A mint asks the servers for IDs before it is stored.
func (f *valuedFleet) testBalanceLimit(t *testing.T) {
	const paymentCount = 4
	payee, payments, errs := f.createWallet(t, f.Description), []*wallet.Payment{}, make([]error, 2*paymentCount)
	for range paymentCount {
		payments = append(payments, sendAmount(t, f.createWallet(t, f.Description, largeValue), largeValue))
	}
	var calls sync.WaitGroup
	for index, payment := range payments {
		mint := wallet.MintRequest{KeyPath: f.GetMintKeyPath(), Amount: largeValue, Denomination: largeValue, IdempotencyKey: fmt.Sprint(index)}
		calls.Go(func() { _, errs[2*index] = payee.Mint(t.Context(), mint) })
		calls.Go(func() { _, errs[2*index+1] = payee.Receive(t.Context(), wallet.ReceiveRequest{Payment: payment}) })
	}
	calls.Wait()
	requireError(t, errors.Join(errs...), wallet.ErrTooLarge)
	requireEqual(t, "balance", getAmounts(payee), wallet.Balance{Owned: 2 * largeValue, Unit: dollar})
}

func TestMobileCountsDoNotWrap(t *testing.T) {
	const wrappingCount = 1<<32 + 1 // A 32-bit int takes it for 1.
	payer := createTestWallet(t, 2)
	payment := string(sendCoins(t, payer.Wallet, 1).Payment.Encode())
	requireError(t, payer.Close(), nil)
	phone := must(mobile.OpenWallet(payer.directory, ""))
	t.Cleanup(func() { must(0, phone.Suspend()) })
	_, sendErr := phone.SendCoins(wrappingCount, "send")
	_, receiveErr := phone.ReceivePayment(payment, wrappingCount, "receive")
	if balance := phone.GetBalance(); sendErr == nil || receiveErr == nil || balance.Sent != 1 {
		t.Errorf("the errors are %v and %v with the balance %+v, expected two refusals", sendErr, receiveErr, balance)
	}
}
