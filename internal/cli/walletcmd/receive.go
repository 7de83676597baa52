package walletcmd

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

const requireFlag = "require"

func newReceiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "receive {FILE | -}",
		Short: "Take ownership of a payment",
		Long: `Take ownership of the coins of a payment, from a file or standard input. The exit
code is 0 only if every coin is saved as new money.

If the command is killed or lacks a quorum, the same command finishes it and reports the whole payment.`,
		Example: "  lodestone wallet receive payment.txt --require 3\n  pbpaste | lodestone wallet receive -",
		Args:    cobra.ExactArgs(1),
		RunE:    runWithPayment(runReceive),
	}
	addRequireFlag(command)
	addIdempotencyKeyFlag(command)
	addTimeoutFlag(command)
	return command
}

func runReceive(command *cobra.Command, w *wallet.Wallet, payment *wallet.Payment) error {
	return runTransfer(command, w, "Received", w.Receive, wallet.ReceiveRequest{
		Payment: payment, IdempotencyKey: getString(command, idempotencyKeyFlag), Deferral: &wallet.Deferral{},
	})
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
				fmt.Fprintf(text, "Payment of %s; nothing was taken.\n", formatCoinCount(preview.CoinCount))
				writeNonzero(text, preview.Claimable, "claimable")
				writeNonzero(text, preview.AlreadyReceived, "already received")
				writeNonzero(text, preview.Pending, "with a transfer in progress")
				writeNonzero(text, preview.Taken, "with a new owner")
				writeNonzero(text, preview.Invalid, "invalid")
				writeNonzero(text, preview.NoQuorum, "undetermined")
			}), preview.Err())
		}),
	}
	addRequireFlag(command)
	addTimeoutFlag(command)
	return command
}

func addRequireFlag(command *cobra.Command) {
	command.Flags().String(requireFlag, "", "refuse a payment that does not have exactly `COUNT` coins")
}

// runWithPayment returns a RunE that reads the payment of its argument, checks --require and calls run.
func runWithPayment(run func(command *cobra.Command, w *wallet.Wallet, payment *wallet.Payment) error) runFunc {
	return mapErrors(func(command *cobra.Command, arguments []string) (err error) {
		requiredCount := 0
		if command.Flags().Changed(requireFlag) {
			if requiredCount, err = parsePositive("--"+requireFlag, getString(command, requireFlag)); err != nil {
				return err
			}
		}
		// Reading first leaves the wallet unlocked while the user pastes.
		payment, err := readPayment(command, arguments[0])
		if err != nil {
			return err
		}
		if err := payment.CheckAmount(requiredCount); err != nil {
			return err
		}
		return useWallet(command, func(w *wallet.Wallet, _ string) error { return run(command, w, payment) })
	})
}
