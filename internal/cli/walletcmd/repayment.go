package walletcmd

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

// receiveOutput is the result of a receive that may pay back. With File, its change or refund has no text.
type receiveOutput struct {
	wallet.TransferResult
	File string `json:"file,omitempty"`
}

// runAllOrNothing is runTransfer for a receive that may pay change or a refund, which it delivers before its report.
func runAllOrNothing(command *cobra.Command, w *wallet.Wallet, request wallet.ReceiveRequest) error {
	path := getString(command, outputFlag)
	result, err := obtainReceive(command, w, request, path)
	if err != nil {
		return err
	}
	w.WaitIdle()
	if err := deliverRepayment(command, result, path); err != nil {
		return fmt.Errorf("receive: operation %d is stored, but its output is incomplete; repeat this command: %w",
			result.ID, err)
	}
	return cmp.Or(w.MarkReported(result.Unreported...), result.Err())
}

// obtainReceive runs request. It starts a new one only if path is free, since a repeat may have written that file.
func obtainReceive(command *cobra.Command, w *wallet.Wallet, request wallet.ReceiveRequest, path string,
) (wallet.TransferResult, error) {
	var pathErr error
	if path != standardStreamPath {
		pathErr = checkOutputPath(path, nil)
	}
	request.Deferral.RepeatsOnly = pathErr != nil
	result, err := callWithTimeout(command, w.Receive, request)
	if errors.Is(err, wallet.ErrNoRepeat) {
		return result, fmt.Errorf("receive: no coin was taken: %w", pathErr)
	}
	return result, err
}

func deliverRepayment(command *cobra.Command, result wallet.TransferResult, path string) error {
	output, repayment, name := receiveOutput{TransferResult: result}, cmp.Or(result.Change, result.Refund), "change"
	if result.Refund != nil {
		name = "refund"
	}
	if repayment != nil && path != standardStreamPath {
		if err := writePaymentFile(command, path, repayment.Payment); err != nil {
			return err
		}
		output.File, repayment.Payment = path, nil
	}
	return cli.PrintResult(command, output, func(text *bytes.Buffer) {
		writeTransfer(text, "Received", result)
		if cancelled := result.CancelledRepayment; cancelled != nil {
			fmt.Fprintf(text, "Change or a refund of %s, payment %d, was cancelled. If the payer is still owed that, send it.\n",
				result.Unit.FormatAmount(cancelled.Amount), cancelled.ID)
		}
		if repayment == nil {
			return
		}
		fmt.Fprintf(text, "Kept %s. Hand the payer the %s of %s, payment %d", result.Unit.FormatAmount(result.Kept),
			name, result.Unit.FormatAmount(repayment.Amount), repayment.ID)
		if output.File != "" {
			fmt.Fprintf(text, ", in %s.\n", path)
			return
		}
		text.WriteString(":\n")
		writePaymentText(command, text, repayment.Payment.Encode())
	})
}
