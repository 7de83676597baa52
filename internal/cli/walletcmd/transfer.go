package walletcmd

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

func newCancelCommand() *cobra.Command {
	var request wallet.CancelRequest
	command := &cobra.Command{
		Use:     "cancel {FILE | --payment ID | --coins ID,... | --all}",
		Short:   "Take back an unclaimed payment",
		Long:    "Take back sent coins that the payee has not claimed. Their payment becomes worthless.",
		Example: "  lodestone wallet cancel payment.txt\n  lodestone wallet cancel --payment 1799424000123456 --yes",
		Args:    cobra.MaximumNArgs(1),
		RunE: mapErrors(func(command *cobra.Command, arguments []string) (err error) {
			var payment *wallet.Payment
			request.IdempotencyKey = getString(command, idempotencyKeyFlag)
			if request.Coins, err = getCoins(command); err != nil {
				return err
			}
			if hasSelectorFlag := request.PaymentID != 0 || request.Coins != nil || request.All; hasSelectorFlag == (len(arguments) == 1) {
				return buildUsageError("expected exactly one of FILE, --payment, --%s and --all", coinsFlag)
			} else if !hasSelectorFlag {
				// Reading first leaves the wallet unlocked for the command that writes the payment.
				if payment, err = readPayment(command, arguments[0]); err != nil {
					return err
				}
			}
			return useWallet(command, func(w *wallet.Wallet, _ string) error { return runCancel(command, w, request, payment) })
		}),
	}
	command.Flags().Uint64Var((*uint64)(&request.PaymentID), "payment", 0, "take back the payment with this `ID`")
	command.Flags().BoolVar(&request.All, "all", false, "take back every unclaimed payment")
	addCoinsFlag(command, "take back the sent coins with these `IDs`")
	command.MarkFlagsMutuallyExclusive("payment", "all", coinsFlag)
	addIdempotencyKeyFlag(command)
	addTimeoutFlag(command)
	cli.AddConfirmationFlag(command)
	return command
}

// runCancel confirms and runs request. payment, which may be nil, supplies its PaymentID.
func runCancel(command *cobra.Command, w *wallet.Wallet, request wallet.CancelRequest, payment *wallet.Payment) (err error) {
	if payment != nil {
		if request.PaymentID, err = w.FindPayment(payment); err != nil {
			return err
		}
	}
	if err := cli.Confirm(command, describeCancel(request)); err != nil {
		return err
	}
	request.Deferral = &wallet.Deferral{}
	return runTransfer(command, w, "Took back", w.Cancel, request)
}

func describeCancel(request wallet.CancelRequest) string {
	subject := "every unclaimed payment"
	if request.PaymentID != 0 {
		subject = fmt.Sprintf("payment %d", request.PaymentID)
	} else if !request.All {
		subject = formatCoinCount(len(request.Coins))
	}
	return fmt.Sprintf("Take back %s? The payee can then no longer claim the coins.", subject)
}

func newRotateCommand() *cobra.Command {
	var request wallet.RotateRequest
	command := &cobra.Command{
		Use:   "rotate",
		Short: "Replace the secrets of owned coins",
		Long: `Transfer owned coins to this wallet, which replaces their secrets and clears an
abandoned transfer. Sent and restored coins are left alone. The new secrets derive from the
same seed: if the seed or a backup has leaked, send the coins to a new wallet instead.

--restored rotates the restored coins instead, also those of a whole host. That makes them
spendable, and voids each unclaimed payment that the wallet has forgotten.`,
		Example: "  lodestone wallet rotate\n  lodestone wallet rotate --coins 17\n" +
			"  lodestone wallet rotate --restored",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			if request.Restored && isHost(command) {
				return runWithHost(rotateHostCoins)(command, arguments)
			}
			return runWithWallet(func(command *cobra.Command, _ []string, w *wallet.Wallet) error {
				return runRotate(command, w, request)
			})(command, arguments)
		},
	}
	command.Flags().BoolVar(&request.Restored, restoredFlag, false,
		"rotate the restored coins, which voids forgotten payments")
	addCoinsFlag(command, "rotate only the coins with these `IDs`")
	addIdempotencyKeyFlag(command)
	addTimeoutFlag(command)
	cli.AddConfirmationFlag(command)
	return command
}

func runRotate(command *cobra.Command, w *wallet.Wallet, request wallet.RotateRequest) (err error) {
	if request.Coins, err = getCoins(command); err != nil {
		return err
	}
	if request.Restored {
		if err := cli.Confirm(command, rotateRestoredPrompt); err != nil {
			return err
		}
	}
	request.IdempotencyKey, request.Deferral = getString(command, idempotencyKeyFlag), &wallet.Deferral{}
	return runTransfer(command, w, "Rotated", w.Rotate, request)
}

func newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "resume",
		Short:   "Finish pending transfers and an interrupted restore",
		Long:    "Finish every receive, cancel, rotate, mint and restore that was interrupted or lacked a quorum. It needs no payment file.",
		Example: "  lodestone wallet resume",
		Args:    cobra.NoArgs,
		RunE: runWithWallet(func(command *cobra.Command, _ []string, w *wallet.Wallet) error {
			err := runTransfer(command, w, "Saved", func(ctx context.Context, w *wallet.Wallet) (wallet.TransferResult, error) {
				return w.ResumeDeferred(ctx)
			}, w)
			return cmp.Or(resumeRestore(command, w), err)
		}),
	}
	addTimeoutFlag(command)
	return command
}

func writeTransfer(text *bytes.Buffer, verb string, result wallet.TransferResult) {
	for _, id := range result.SettledReceives {
		fmt.Fprintf(text, "Finished receive %d. Repeat its command for the result, and for any change or refund.\n", id)
	}
	if len(result.SettledReceives) > 0 && len(result.Coins) == 0 {
		return
	}
	unit := result.Unit
	fmt.Fprintf(text, "%s %s of %s", verb, unit.FormatNumber(result.Saved), unit.FormatAmount(result.SumAmount()))
	if result.IsRepeat {
		fmt.Fprintf(text, " (operation %d, started earlier)", result.ID)
	}
	text.WriteString(".\n")
	ids := map[wallet.Outcome][]wallet.CoinID{}
	for _, item := range result.Coins {
		ids[item.Outcome] = append(ids[item.Outcome], item.ID)
	}
	for _, row := range []struct {
		outcome wallet.Outcome
		label   string
	}{
		{wallet.OutcomeSaved, "saved"}, {wallet.OutcomeAlreadyReceived, "already received"}, {wallet.OutcomePending, "pending"},
		{wallet.OutcomeTaken, "with another owner"}, {wallet.OutcomeInvalid, "invalid"},
		{wallet.OutcomeUncertain, "with another owner, perhaps through a copy of this wallet"},
	} {
		if len(ids[row.outcome]) > 0 {
			fmt.Fprintf(text, "  %s: %s\n", row.label, formatRanges(ids[row.outcome]))
		}
	}
}
