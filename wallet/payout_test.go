package wallet_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/wallet"
)

// closeFundedAccount adds the closed account id with coinCount coins. It returns the wallet from before the closure.
func closeFundedAccount(t *testing.T, host *wallet.Host, id string, coinCount int) *wallet.Wallet {
	w := must(host.CreateWallet(t.Context(), id))
	receivePayment(t, w, sendCoins(t, createTestWallet(t, coinCount).Wallet, coinCount).Payment)
	requireError(t, host.CloseAccount(id, wallet.CloseAccountOptions{AllowCoins: true}), nil)
	return w
}

func TestClosedAccountOnlyPaysOut(t *testing.T) {
	host, phone := createTestHost(t, createDirectory()), createTestWallet(t, 1)
	open := must(host.CreateWallet(t.Context(), "bob"))
	earlier := closeFundedAccount(t, host, "alice", 3)
	_, err := host.ClosedAccount("bob")
	requireError(t, err, wallet.ErrInvalidRequest)
	closed := must(host.ClosedAccount("alice"))
	for _, w := range []*wallet.Wallet{open, earlier, closed} {
		requireError(t, w.WriteBackup(t.Context(), io.Discard, wallet.BackupOptions{}), wallet.ErrInvalidRequest)
	}
	_, receiveErr := closed.Receive(t.Context(), wallet.ReceiveRequest{Payment: sendCoins(t, phone.Wallet, 1).Payment})
	_, mintErr := closed.Mint(t.Context(), buildMintRequest(1, ""))
	_, sendErr := earlier.Send(t.Context(), wallet.SendRequest{Count: 1})
	for _, err := range []error{receiveErr, mintErr, sendErr} {
		requireError(t, err, wallet.ErrAccountClosed)
	}
	runWithoutQuorum(t, func(ctx context.Context) {
		_, err := closed.Send(ctx, wallet.SendRequest{Count: 1})
		requireError(t, err, wallet.ErrNoQuorum)
	})

	leaked := sendCoins(t, closed, 3)
	cancel := wallet.CancelRequest{PaymentID: leaked.ID}
	requireOutcomes(t, must(closed.Cancel(t.Context(), cancel)), "[saved saved saved]")
	requireOutcomes(t, receivePayment(t, phone.Wallet, sendCoins(t, closed, 3).Payment), "[saved saved saved]")
	must(closed.Check(t.Context(), wallet.CheckRequest{}))
	requireHistoryAddsUp(t, closed, 0)
	requireEqual(t, "open account count", host.WalletCount(), 1)
}

func TestPayoutSendsNoCoinThatAnExportHasSpent(t *testing.T) {
	host, payee := createTestHost(t, createDirectory()), createTestWallet(t, 0)
	other := must(host.CreateWallet(t.Context(), "bob"))
	exported := restoreBackup(t, must(closeFundedAccount(t, host, "alice", 2).ExportAccount()))
	rotateRestoredCoins(t, exported.Wallet)
	receivePayment(t, payee.Wallet, sendCoins(t, exported.Wallet, 2).Payment)
	closed := must(host.ClosedAccount("alice"))
	_, err := closed.Send(t.Context(), wallet.SendRequest{Count: 1})
	requireError(t, err, wallet.ErrInsufficientCoins)
	requireError(t, host.CloseAccount("bob", wallet.CloseAccountOptions{}), nil)
	requireEqual(t, "gap of another account", other.Gap(), wallet.Gap{})
}

func TestRestoredHostPaysOutAfterTheRestoredCoinsAreRotated(t *testing.T) {
	original, phone := createTestHost(t, createDirectory()), createTestWallet(t, 0)
	closeFundedAccount(t, original, "alice", 2)
	host := restoreHost(t, writeHostBackup(t, original))
	closed := must(host.ClosedAccount("alice"))
	must(closed.ResumeRestore(t.Context(), nil))
	rotateRestoredCoins(t, closed)
	sent := sendCoins(t, must(host.ClosedAccount("alice")), 2)
	requireOutcomes(t, receivePayment(t, phone.Wallet, sent.Payment), "[saved saved]")
}

func TestClosedAccountGetsOnlyTheGapsThatFollowItsClosure(t *testing.T) {
	directory := createDirectory()
	host := createTestHost(t, directory)
	closeFundedAccount(t, host, "alice", 1)
	beginUnexplainedGap(t, host)
	requireError(t, host.AcknowledgeGap(host.Gap().RestoreID), nil)
	requireError(t, errors.Join(host.Close(), os.Remove(filepath.Join(directory, "host.restored"))), nil)
	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	defer host.Close()

	_, err := must(host.ClosedAccount("alice")).Send(t.Context(), wallet.SendRequest{Count: 1})
	requireError(t, err, wallet.ErrRestoredCoins)
	closeFundedAccount(t, host, "bob", 1)
	_, err = must(host.ClosedAccount("bob")).Send(t.Context(), wallet.SendRequest{Count: 1})
	requireError(t, err, nil)
}
