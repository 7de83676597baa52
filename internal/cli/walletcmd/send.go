package walletcmd

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/walletapi"
	"example.com/lodestone/wallet"
)

const (
	outputFlag = "out"
	// terminalLineLength keeps a copied payment below the line limit of a terminal that it is pasted into.
	terminalLineLength = 76
)

func newSendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "send {COUNT | --coins ID,...}",
		Short: "Make a payment",
		Long: `Make a payment of COUNT coins, as a file or one string. Whoever has it can take the
coins, so hand it to the payee in private. Until then 'cancel' takes them back.

If the command is killed, the same command line delivers the same payment.`,
		Example:           "  lodestone wallet send 3 --out payment.txt\n  lodestone wallet send --coins 17,18 --yes",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              runWithWallet(runSend),
	}
	addCoinsFlag(command, "send the coins with these `IDs`")
	addOutputFlag(command)
	addIdempotencyKeyFlag(command)
	cli.AddConfirmationFlag(command)
	return command
}

func addOutputFlag(command *cobra.Command) {
	command.Flags().StringP(outputFlag, "o", standardStreamPath, "write the payment to this new `file`; - is standard output")
}

func runSend(command *cobra.Command, arguments []string, w *wallet.Wallet) (err error) {
	request := wallet.SendRequest{IdempotencyKey: getString(command, idempotencyKeyFlag)}
	if request.Coins, err = getCoins(command); err != nil {
		return err
	}
	if (len(arguments) == 0) == (len(request.Coins) == 0) {
		return buildUsageError("expected either COUNT or --%s", coinsFlag)
	} else if len(arguments) == 1 {
		if request.Count, err = parsePositive("COUNT", arguments[0]); err != nil {
			return err
		}
	}
	path := getString(command, outputFlag)
	if request.IdempotencyKey == "" {
		if request.IdempotencyKey, err = prepareSendKey(command, w, request, path); err != nil {
			return err
		}
	}
	if err := confirmUnlessRepeat(command, w, request.IdempotencyKey, func() error { return confirmSend(command, request, path) }); err != nil {
		return err
	}
	sent, err := w.Send(command.Context(), request)
	if err != nil {
		return err
	}
	if err := deliverPayment(command, sent, path); err != nil {
		return fmt.Errorf("payment %d is stored but was not written; run 'wallet resend %[1]d' or 'wallet cancel --payment %[1]d': %w", sent.ID, err)
	}
	return releaseOwnKey(command, w, request.IdempotencyKey)
}

// prepareSendKey returns the idempotency key of this command line. A send holds
// it from its sync until the payment is written, so a rerun after a kill finds it.
func prepareSendKey(command *cobra.Command, w *wallet.Wallet, request wallet.SendRequest, path string) (key string, err error) {
	if path != standardStreamPath {
		if path, err = filepath.Abs(path); err != nil {
			return "", err
		}
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %v %s", request.Count, request.Coins, path))
	key = fmt.Sprintf("%ssend-%x", ownKeyPrefix, digest[:8])
	earlier, err := w.OperationByKey(key)
	if errors.Is(err, wallet.ErrNotFound) {
		return key, nil
	} else if earlier.Saved > 0 {
		err = releaseOwnKey(command, w, key) // The user has cancelled that payment.
	}
	return key, err
}

func confirmSend(command *cobra.Command, request wallet.SendRequest, path string) error {
	destination := "standard output"
	if path != standardStreamPath {
		if err := checkOutputPath(path, nil); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		destination = path
	}
	count := request.Count + len(slices.Compact(slices.Sorted(slices.Values(request.Coins))))
	return cli.Confirm(command, fmt.Sprintf("Write a payment of %s to %s? Whoever has it can take them.", formatCoinCount(count), destination))
}

type paymentOutput struct {
	walletapi.PaymentResult
	File string `json:"file,omitempty"`
}

func deliverPayment(command *cobra.Command, sent wallet.SendResult, path string) error {
	output := paymentOutput{PaymentResult: walletapi.DescribePayment(sent)}
	summary := fmt.Sprintf("Payment %d of %s", sent.ID, formatCoinCount(output.CoinCount))
	if sent.IsRepeat {
		summary += " (made earlier; no more coins were sent)"
	}
	encoded := sent.Payment.Encode()
	if path != standardStreamPath {
		if err := writeOutput(path, append(encoded, '\n')); err != nil {
			return err
		}
		output.File = path
		return cli.PrintResult(command, output, func(text *bytes.Buffer) { fmt.Fprintf(text, "%s is in %s.\n", summary, path) })
	}
	output.Payment = string(encoded)
	return cli.PrintResult(command, output, func(text *bytes.Buffer) {
		command.PrintErrln(summary + ":")
		lineLength := len(encoded)
		if cli.IsTerminal(command.OutOrStdout()) {
			lineLength = terminalLineLength
		}
		for line := range slices.Chunk(encoded, lineLength) {
			text.Write(line)
			text.WriteByte('\n')
		}
	})
}

func newResendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "resend ID",
		Short:             "Write an earlier payment again",
		Long:              "Write the payment with the ID that 'send' or 'history' shows. It is the same payment, so it pays once.",
		Example:           "  lodestone wallet resend 1799424000123456 --out payment.txt",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: runWithWallet(func(command *cobra.Command, arguments []string, w *wallet.Wallet) error {
			id, err := parsePositive("ID", arguments[0])
			if err != nil {
				return err
			}
			operation, err := w.Operation(wallet.OperationID(id))
			if err != nil {
				return err
			}
			sent := wallet.SendResult{ID: operation.ID, IsRepeat: true}
			if sent.Payment, err = w.Payment(sent.ID); err != nil {
				return err
			}
			if err := deliverPayment(command, sent, getString(command, outputFlag)); err != nil {
				return err
			}
			return releaseOwnKey(command, w, operation.IdempotencyKey)
		}),
	}
	addOutputFlag(command)
	return command
}
