package walletcmd

import (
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
		Long: `Create COUNT coins, at most 100000, in a wallet. They get the lowest IDs that the servers
show as free. Several wallets may mint at once, each with a copy of the key.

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
	addRestoreIDFlag(command)
	addTimeoutFlag(command)
	cli.AddConfirmationFlag(command)
	return command
}

func runMint(command *cobra.Command, arguments []string, w *wallet.Wallet) error {
	count, err := parsePositive("COUNT", arguments[0])
	if err != nil {
		return err
	}
	request := wallet.MintRequest{
		KeyPath: getString(command, keyFlag), Count: count,
		IdempotencyKey: getString(command, idempotencyKeyFlag), Deferral: &wallet.Deferral{RepeatsOnly: true},
	}
	request.RestoreID, err = getRestoreID(command)
	if err != nil {
		return err
	}
	mint := func(ctx context.Context, request wallet.MintRequest) (wallet.TransferResult, error) {
		result, err := w.Mint(ctx, request)
		printRepeatNotice(command, result.IsRepeat)
		return result, err
	}
	// The prompt stands between two calls, so that it does not use up --timeout.
	if err := runTransfer(command, w, "Minted", mint, request); !errors.Is(err, wallet.ErrNoRepeat) {
		return err
	}
	if err := cli.Confirm(command, fmt.Sprintf("Create %s? A coin cannot be destroyed.", formatCoinCount(count))); err != nil {
		return err
	}
	request.Deferral.RepeatsOnly = false
	return runTransfer(command, w, "Minted", mint, request)
}
