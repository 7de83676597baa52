package walletcmd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/walletapi"
	"example.com/lodestone/wallet"
)

// A command defers each request, and marks it as reported only after it has written the final result.
// Until then the same command line repeats the request, so a killed command is safe to run again.

// runTransfer calls transfer with request, which is deferred, prints the result
// under the past-tense verb, and returns the result's error.
func runTransfer[Request any](command *cobra.Command, w *wallet.Wallet, verb string,
	transfer func(context.Context, Request) (wallet.TransferResult, error), request Request,
) error {
	result, err := callWithTimeout(command, transfer, request)
	if err != nil {
		return err
	}
	// A rerun after the report is a new request, so no wait may follow the report.
	w.WaitIdle()
	writeText := func(text *bytes.Buffer) { writeTransfer(text, verb, result) }
	if err := cli.PrintResult(command, result, writeText); err != nil {
		return err
	}
	if err := w.MarkReported(result.Unreported...); err != nil {
		return err
	}
	if result.Pending > result.LostIDs {
		return fmt.Errorf("%w with 'lodestone wallet resume'", result.Err())
	}
	return result.Err()
}

// findEarlierPayment returns the payment to deliver if request repeats a stored send, and otherwise false.
// The rerun of a killed command never delivers a void payment: after a whole cancel it is a new request.
func findEarlierPayment(command *cobra.Command, w *wallet.Wallet, request wallet.SendRequest,
) (sent wallet.SendResult, isFound bool, err error) {
	request.Deferral = &wallet.Deferral{Destination: request.Deferral.Destination, RepeatsOnly: true}
	sent, err = w.Send(command.Context(), request)
	if errors.Is(err, wallet.ErrNoRepeat) {
		return sent, false, nil
	}
	if err != nil || request.IdempotencyKey != "" {
		return sent, true, err
	}
	subject := fmt.Sprintf("payment %d, which an interrupted run of this request made,", sent.ID)
	switch sent.State {
	case wallet.PaymentClaimed:
		// The send stays unreported, or a loop that repeats every failure would pay again.
		return sent, true, cmp.Or(printClaimedPayment(command, sent), fmt.Errorf(
			"send: %w: %s has been claimed, so its payee is paid; nothing was sent; "+
				"for a new payment, add an idempotency key, or first end that one with resend",
			wallet.ErrSpent, subject))
	case wallet.PaymentCancelling:
		return sent, true, fmt.Errorf("send: %w: %s is being cancelled; nothing was sent, resume the cancel first",
			wallet.ErrPending, subject)
	case wallet.PaymentPartlyCancelled:
		return sent, true, fmt.Errorf("send: %w: %s is cancelled only in part; "+
			"nothing was sent, cancel the rest first", wallet.ErrPending, subject)
	case wallet.PaymentCancelled:
		return sent, false, w.MarkReported(sent.ID)
	default:
		return sent, true, nil
	}
}

// printClaimedPayment reports an earlier payment without its text.
// In plain text it leaves standard output, where a payment is expected, empty.
func printClaimedPayment(command *cobra.Command, sent wallet.SendResult) error {
	output := paymentOutput{PaymentResult: walletapi.DescribePayment(sent), IsClaimed: true}
	return cli.PrintResult(command, output, func(*bytes.Buffer) {
		command.PrintErrf("Payment %d of %s was made earlier and has been claimed.\n",
			sent.ID, sent.Unit.FormatAmount(output.Amount))
	})
}
