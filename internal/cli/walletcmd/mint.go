package walletcmd

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

const (
	keyFlag          = "key"
	denominationFlag = "denomination"
)

// NewMintCommand returns the mint command.
func NewMintCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mint AMOUNT --key FILE",
		Short: "Create coins in a wallet with the fleet's mint key",
		Long: `Create coins worth AMOUNT in a wallet, at most 100000 coins at a time. They get the lowest
IDs that the servers show as free. Without --denomination, they are 10 of each value from
the smallest up, and the rest in the fewest coins. Several wallets may mint at once, each
with a copy of the key.

If the command is killed or lacks a quorum, the same command line finishes that mint.` + amountHelp,
		Example: "  lodestone mint 100 --key fleet/mint-key.toml --dir payer\n" +
			"  lodestone mint 50.00 --denomination 0.50 --key fleet/mint-key.toml --dir shop",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed(accountFlag) {
				return mapErrors(runAccountMint)(command, arguments)
			}
			return runWithWallet(runMint)(command, arguments)
		},
	}
	addWalletFlags(command)
	command.Flags().String(accountFlag, "", "mint in the account `ID` of the host in --dir, also while it is served")
	command.Flags().String(keyFlag, "", "private mint key `file` (required)")
	_ = command.MarkFlagRequired(keyFlag) // It fails only for an unknown flag.
	command.Flags().String(denominationFlag, "", "create only coins worth this `amount`")
	addIdempotencyKeyFlag(command)
	addRestoreIDFlag(command)
	addTimeoutFlag(command)
	cli.AddConfirmationFlag(command)
	return command
}

func runMint(command *cobra.Command, arguments []string, w *wallet.Wallet) error {
	amount, denomination, err := parseAmounts(command, w, arguments, denominationFlag)
	if err != nil {
		return err
	}
	request := wallet.MintRequest{
		KeyPath: getString(command, keyFlag), Amount: amount, Denomination: denomination,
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
		return recheckAmount(command, w, err)
	}
	question := fmt.Sprintf("Create %s? A coin cannot be destroyed.", w.Fleet().GetUnit().FormatAmount(amount))
	if err := cli.Confirm(command, question); err != nil {
		return err
	}
	request.Deferral.RepeatsOnly = false
	return recheckAmount(command, w, runTransfer(command, w, "Minted", mint, request))
}
