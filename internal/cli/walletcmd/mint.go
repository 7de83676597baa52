package walletcmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

const keyFlag = "key"

var errUnconfirmed = errors.New("the mint is new and is not confirmed")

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
	delivery := buildTransferDelivery(command, w, "Minted")
	printResult := delivery.Deliver
	delivery.Deliver = func(result wallet.TransferResult) error {
		printRepeatNotice(command, result.IsRepeat)
		return printResult(result)
	}
	// The prompt stands between two calls, so that it does not use up --timeout.
	delivery.Confirm = func() error { return errUnconfirmed }
	request := wallet.MintRequest{KeyPath: getString(command, keyFlag), Count: count, IdempotencyKey: getString(command, idempotencyKeyFlag), Delivery: delivery}
	if err := runTransfer(command, w.Mint, request); !errors.Is(err, errUnconfirmed) {
		return err
	}
	if err := cli.Confirm(command, fmt.Sprintf("Create %s? A coin cannot be destroyed.", formatCoinCount(count))); err != nil {
		return err
	}
	delivery.Confirm = nil
	return runTransfer(command, w.Mint, request)
}
