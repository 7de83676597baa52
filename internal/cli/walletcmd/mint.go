package walletcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

const keyFlag = "key"

// NewMintCommand returns the mint command.
func NewMintCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mint COUNT --key FILE",
		Short: "Create coins in a wallet with the fleet's mint key",
		Long: `Create COUNT coins, at most 100000, in a wallet. The next coin ID is kept in
FILE.counter, which must stay beside the key.

If the command is killed or lacks a quorum, the same command line finishes that mint.`,
		Example:           "  lodestone mint 100 --key fleet/mint-key.toml --dir payer",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              runWithWallet(runMint),
	}
	addWalletFlags(command)
	command.Flags().String(keyFlag, "", "private mint key `file` (required)")
	_ = command.MarkFlagRequired(keyFlag) // It fails only for an unknown flag.
	addIdempotencyKeyFlag(command)
	addTimeoutFlag(command)
	cli.AddConfirmationFlag(command)
	return command
}

func runMint(command *cobra.Command, arguments []string, w *wallet.Wallet) error {
	count, err := parsePositive("COUNT", arguments[0])
	if err != nil {
		return err
	}
	key := cmp.Or(getString(command, idempotencyKeyFlag), fmt.Sprintf("%smint-%d", ownKeyPrefix, count))
	err = confirmUnlessRepeat(command, w, key, func() error {
		return cli.Confirm(command, fmt.Sprintf("Create %s? A coin cannot be destroyed.", formatCoinCount(count)))
	})
	if err != nil {
		return err
	}
	mint := func(ctx context.Context, request wallet.MintRequest) (wallet.TransferResult, error) {
		// A rerun after the key's release mints again, so no wait may follow the release.
		defer w.WaitIdle()
		return w.Mint(ctx, request)
	}
	err = runTransfer(command, "Minted", mint, wallet.MintRequest{KeyPath: getString(command, keyFlag), Count: count, IdempotencyKey: key})
	if err == nil || errors.Is(err, wallet.ErrSpent) || errors.Is(err, wallet.ErrUnknownCoin) || errors.Is(err, wallet.ErrAlreadyReceived) {
		return cmp.Or(releaseOwnKey(command, w, key), err)
	}
	return err
}

// releaseFinishedMints releases the keys of interrupted mints that have no pending
// coin, so that the next mint of the same count creates new coins.
func releaseFinishedMints(command *cobra.Command, w *wallet.Wallet) error {
	operations, err := w.ListTemporaryOperations()
	for _, operation := range operations {
		if err == nil && operation.Kind == wallet.KindMint && operation.Pending == 0 {
			err = releaseOwnKey(command, w, operation.IdempotencyKey)
		}
	}
	return err
}
