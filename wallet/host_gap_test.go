package wallet_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/wallet"
)

func TestOpenGapDeniesNoKeyOfAMissingOrClosedAccount(t *testing.T) {
	original := createTestHost(t, createDirectory())
	must(original.CreateWallet(t.Context(), "shop"))
	must(original.CreateWallet(t.Context(), "closed"))
	host := restoreHost(t, writeHostBackup(t, original))
	requireError(t, host.CloseAccount("closed", wallet.CloseAccountOptions{AllowCoins: true}), nil)
	refusals := map[string]error{"missing": wallet.ErrNotExist, "closed": wallet.ErrAccountClosed}
	for payer, refusal := range refusals {
		request := buildTransfer(payer, "shop", 1)
		requireTransferError(t, host, request, wallet.ErrOutcomeUnknown)
		_, err := host.WalletForRepeat(payer, request.IdempotencyKey)
		requireEqual(t, "whether the error denies the key of "+payer, errors.Is(err, refusal), false)
		_, err = host.WalletForRepeat(payer, "")
		requireError(t, err, refusal)
		request.RestoreID = host.Gap().RestoreID
		requireTransferError(t, host, request, refusal)
	}
	requireTransferError(t, host, buildTransfer("shop", "missing", 1), wallet.ErrOutcomeUnknown)
	requireTransferError(t, host, buildTransfer("shop", "closed", 1), wallet.ErrOutcomeUnknown)
	requireError(t, host.AcknowledgeGap(host.Gap().RestoreID), nil)
	for payer, refusal := range refusals {
		requireTransferError(t, host, buildTransfer(payer, "shop", 1), refusal)
	}
}

func TestClosedAccountKeepsAGapThatIsNewerThanTheHosts(t *testing.T) {
	for name, createHostWithGap := range map[string]func(*testing.T) *wallet.Host{
		"restore": func(t *testing.T) *wallet.Host {
			return restoreHost(t, writeHostBackup(t, createTestHost(t, createDirectory())))
		},
		"unexplained transfer": func(t *testing.T) *wallet.Host {
			return beginUnexplainedGap(t, createTestHost(t, createDirectory()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			host := createHostWithGap(t)
			requireError(t, host.AcknowledgeGap(host.Gap().RestoreID), nil)
			ownGap := must(host.RecoverWallet(t.Context(), "alice")).Gap()
			requireError(t, host.CloseAccount("alice", wallet.CloseAccountOptions{}), nil)
			requireEqual(t, "gap after the closure", must(host.ClosedAccount("alice")).Gap(), ownGap)
			requireTransferError(t, host, buildTransfer("alice", "shop", 1), wallet.ErrOutcomeUnknown)

			requireError(t, must(host.ClosedAccount("alice")).AcknowledgeGap(ownGap.RestoreID), nil)
			requireEqual(t, "whether the gap is open", must(host.ClosedAccount("alice")).Gap().IsOpen, false)
			requireTransferError(t, host, buildTransfer("alice", "shop", 1), wallet.ErrAccountClosed)
		})
	}
}

// beginUnexplainedGap adds an account to host whose coin a copy spends, and returns host once that has a gap.
func beginUnexplainedGap(t *testing.T, host *wallet.Host) *wallet.Host {
	carol := must(host.CreateWallet(t.Context(), "carol"))
	must(carol.Mint(t.Context(), buildMintRequest(1, "")))
	twin := rotateRestoredCoins(t, restoreBackup(t, must(carol.ExportAccount())).Wallet)
	receivePayment(t, createTestWallet(t, 0).Wallet, sendCoins(t, twin, 1).Payment)
	waitUntil(t, "the host has a gap", func() bool {
		must(carol.Check(t.Context(), wallet.CheckRequest{}))
		return host.Gap().IsOpen
	})
	return host
}

// v0.5.0 stored such a gap in wallet.rollback, and began it in no closed account.
func TestOpeningGivesClosedAccountsTheGapOfAnEarlierReleaseOnce(t *testing.T) {
	directory := createDirectory()
	host := createTestHost(t, directory)
	closeFundedAccount(t, host, "alice", 1)
	requireError(t, host.Close(), nil)
	path := filepath.Join(directory, "wallet.rollback")
	record := bytes.Replace(must(os.ReadFile(path)), []byte(`"0000000000000000","cause":0`), []byte(`"0000000000000007","cause":4`), 1)
	requireError(t, os.WriteFile(path, record, 0o600), nil)

	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	requireEqual(t, "cause of the host's gap", host.Gap().Cause, wallet.GapUnexplainedTransfer)
	requireEqual(t, "restored amount", host.Balance().Restored, 1)
	closeFundedAccount(t, host, "bob", 1)
	requireError(t, host.Close(), nil)
	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	defer host.Close()
	requireEqual(t, "restore ID of alice", must(host.ClosedAccount("alice")).Gap().RestoreID, 7)
	requireEqual(t, "whether bob has an open gap", must(host.ClosedAccount("bob")).Gap().IsOpen, false)
}
