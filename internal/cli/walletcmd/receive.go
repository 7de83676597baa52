package walletcmd

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

const (
	requireFlag      = "require"
	amountFlag       = "amount"
	allOrNothingFlag = "all-or-nothing"
)

func newReceiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "receive {FILE | -}",
		Short: "Take ownership of a payment",
		Long: `Take ownership of the coins of a payment, from a file or standard input. The exit
code is 0 only if every coin is saved as new money.

With --amount, a payment of more gets change, or is refused if the wallet cannot pay that.
With --amount or --all-or-nothing, the coins of a payment that is saved only in part are
refunded. Hand the change or refund to the payer: it follows the result, or goes to --out.

If the command is killed or lacks a quorum, the same command finishes it and reports the whole payment.` + amountHelp,
		Example: "  lodestone wallet receive payment.txt --require 3\n  pbpaste | lodestone wallet receive -\n" +
			"  lodestone wallet receive payment.txt --amount 12.50 --out change.txt",
		Args: cobra.ExactArgs(1),
		RunE: runWithPayment(runReceive),
	}
	addRequireFlag(command)
	command.Flags().String(amountFlag, "", "keep exactly this `amount`, and pay the rest back as change")
	command.Flags().Bool(allOrNothingFlag, false, "refund the saved coins unless every coin is saved")
	command.Flags().StringP(outputFlag, "o", standardStreamPath, "write any change or refund to this new `file`")
	command.MarkFlagsMutuallyExclusive(requireFlag, amountFlag)
	addIdempotencyKeyFlag(command)
	addRestoreIDFlag(command)
	addTimeoutFlag(command)
	return command
}

func runReceive(command *cobra.Command, w *wallet.Wallet, payment *wallet.Payment) error {
	amount, amountErr := getAmountFlag(command, w, amountFlag)
	restoreID, restoreErr := getRestoreID(command)
	request := wallet.ReceiveRequest{
		Payment: payment, Amount: amount, RestoreID: restoreID,
		IdempotencyKey: getString(command, idempotencyKeyFlag), Deferral: &wallet.Deferral{},
	}
	request.AllOrNothing, _ = command.Flags().GetBool(allOrNothingFlag)
	switch err := cmp.Or(amountErr, restoreErr); {
	case err != nil:
		return err
	case amount > 0 || request.AllOrNothing:
		return runAllOrNothing(command, w, request)
	case command.Flags().Changed(outputFlag):
		return buildUsageError("--%s requires --%s or --%s", outputFlag, amountFlag, allOrNothingFlag)
	default:
		return runTransfer(command, w, "Received", w.Receive, request)
	}
}

func newPreviewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "preview {FILE | -}",
		Short: "Show a payment's amount and state without taking it",
		Long: `Ask the servers whether a payment could be received now. The exit code is 0 only if
every coin is claimable. The payer can still cancel it: only 'receive' pays you.`,
		Example: "  lodestone wallet preview payment.txt",
		Args:    cobra.ExactArgs(1),
		RunE: runWithPayment(func(command *cobra.Command, w *wallet.Wallet, payment *wallet.Payment) error {
			preview, err := callWithTimeout(command, w.PreviewPayment, payment)
			if err != nil {
				return err
			}
			return cmp.Or(cli.PrintResult(command, preview, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "Payment of %s; nothing was taken.\n", preview.Unit.FormatAmount(preview.Amount))
				writeAmount(text, preview.Unit, preview.Claimable, "claimable")
				writeAmount(text, preview.Unit, preview.AlreadyReceived, "already received")
				writeAmount(text, preview.Unit, preview.Pending, "with a transfer in progress")
				writeAmount(text, preview.Unit, preview.Taken, "with a new owner")
				writeAmount(text, preview.Unit, preview.Invalid, "invalid")
				writeAmount(text, preview.Unit, preview.NoQuorum, "undetermined")
			}), preview.Err())
		}),
	}
	addRequireFlag(command)
	addTimeoutFlag(command)
	return command
}

func addRequireFlag(command *cobra.Command) {
	command.Flags().String(requireFlag, "", "refuse a payment that is not worth exactly this `amount`")
}

// runWithPayment returns a RunE that reads the payment of its argument, checks --require and calls run.
func runWithPayment(run func(command *cobra.Command, w *wallet.Wallet, payment *wallet.Payment) error) runFunc {
	return mapErrors(func(command *cobra.Command, arguments []string) error {
		// Reading first leaves the wallet unlocked while the user pastes.
		payment, err := readPayment(command, arguments[0])
		if err != nil {
			return err
		}
		return useWallet(command, func(w *wallet.Wallet, _ string) error {
			required, err := getAmountFlag(command, w, requireFlag)
			if err != nil {
				return err
			}
			if err := payment.CheckAmount(required); err != nil {
				if unit := w.Fleet().GetUnit(); unit.Decimals > 0 {
					return fmt.Errorf("%w: the payment is worth %s, expected %s; no coin was taken", wallet.ErrWrongAmount,
						unit.FormatAmount(payment.Amount()), unit.FormatAmount(required))
				}
				return err
			}
			return recheckAmount(command, w, run(command, w, payment))
		})
	})
}
