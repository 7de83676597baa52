package walletcmd

import (
	"bytes"
	"fmt"
	"image"
	"math"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/walletapi"
	"example.com/lodestone/wallet"
)

const (
	outputFlag = "out"
	maxFlag    = "max"
	// terminalLineLength keeps a copied payment below the line limit of a terminal that it is pasted into.
	terminalLineLength = 76
)

func newSendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "send {AMOUNT | --coins ID,...}",
		Short: "Make a payment",
		Long: `Make a payment of AMOUNT, as a file, one string or a QR code. Whoever has it can take the
coins, so hand it to the payee in private. Until then 'cancel' takes them back.

If no coins are worth exactly AMOUNT, the command fails, unless --max lets it overpay.
Whether you then get change depends on the payee.

If the command is killed, the same command line delivers the same payment.` + amountHelp,
		Example: "  lodestone wallet send 3 --out payment.txt\n  lodestone wallet send --coins 17,18 --yes\n" +
			"  lodestone wallet send 12.50 --max 20.00 --qr",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              runWithWallet(runSend),
	}
	addCoinsFlag(command, "send the coins with these `IDs`")
	command.Flags().String(maxFlag, "", "without exact coins, pay as little as possible up to this `amount`")
	command.MarkFlagsMutuallyExclusive(maxFlag, coinsFlag)
	addOutputFlag(command)
	addIdempotencyKeyFlag(command)
	addRestoreIDFlag(command)
	cli.AddConfirmationFlag(command)
	return command
}

func addOutputFlag(command *cobra.Command) {
	command.Flags().StringP(outputFlag, "o", standardStreamPath, "write the payment to this new `file`; - is standard output")
	addQRFlag(command)
}

func runSend(command *cobra.Command, arguments []string, w *wallet.Wallet) (err error) {
	request := wallet.SendRequest{IdempotencyKey: getString(command, idempotencyKeyFlag)}
	if request.Coins, err = getCoins(command); err != nil {
		return err
	}
	if (len(arguments) == 0) == (len(request.Coins) == 0) {
		return buildUsageError("expected either AMOUNT or --%s", coinsFlag)
	}
	request.Amount, request.MaxAmount, err = parseAmounts(command, w, arguments, maxFlag)
	if err != nil {
		return err
	}
	if hasQRFlag(command) {
		request.MaxCoins = wallet.MaxQRCoins
	}
	path := getString(command, outputFlag)
	request.Deferral = &wallet.Deferral{Destination: path}
	request.RestoreID, err = getRestoreID(command)
	if err == nil && path != standardStreamPath {
		request.Deferral.Destination, err = filepath.Abs(path)
	}
	if err != nil {
		return err
	}
	sent, err := obtainPayment(command, w, request, path)
	if err != nil {
		return err
	}
	printRepeatNotice(command, sent.IsRepeat)
	if err := deliverPayment(command, sent, path); err != nil {
		return fmt.Errorf("send: payment %d is stored, and its coins are sent, but its output is incomplete; "+
			"do not send them again: repeat this command, or run 'wallet resend %[1]d' or 'wallet cancel --payment %[1]d': %w",
			sent.ID, err)
	}
	return w.MarkReported(sent.ID)
}

// obtainPayment returns the payment that request repeats, or else asks the user and makes one.
func obtainPayment(command *cobra.Command, w *wallet.Wallet, request wallet.SendRequest, path string,
) (wallet.SendResult, error) {
	if sent, isFound, err := findEarlierPayment(command, w, request); isFound || err != nil {
		return sent, err
	}
	if err := confirmSend(command, w, request, path); err != nil {
		return wallet.SendResult{}, fmt.Errorf("send: %w", err)
	}
	return w.Send(command.Context(), request)
}

func confirmSend(command *cobra.Command, w *wallet.Wallet, request wallet.SendRequest, path string) error {
	destination := "standard output"
	if path != standardStreamPath {
		if err := checkOutputPath(path, nil); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		destination = path
	}
	coinAmount, err := sumCoinValues(w, request.Coins)
	if err != nil {
		return err
	}
	unit, amount, overpayment := w.Fleet().GetUnit(), request.Amount+coinAmount, ""
	if request.MaxAmount > amount {
		overpayment = fmt.Sprintf(" Without exact coins it is up to %s, and change depends on the payee.",
			unit.FormatAmount(request.MaxAmount))
	}
	return cli.Confirm(command, fmt.Sprintf("Write a payment of %s to %s? Whoever has it can take them.%s",
		unit.FormatAmount(amount), destination, overpayment))
}

// sumCoinValues adds the stored values of ids, which hold even under an older fleet file. A missing coin counts as 1.
func sumCoinValues(w *wallet.Wallet, ids []wallet.CoinID) (int, error) {
	if len(ids) == 0 {
		return 0, nil
	}
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	limit := int(min(ids[len(ids)-1]-ids[0], math.MaxInt32-1)) + 1
	page, err := w.Coins(wallet.CoinQuery{From: ids[0], Limit: limit})
	amount := len(ids)
	for _, held := range page.Coins {
		if _, isListed := slices.BinarySearch(ids, held.ID); isListed {
			amount += min(max(held.Value, 1)-1, wallet.MaxAmount-amount) // The send refuses a higher sum.
		}
	}
	return amount, err
}

type paymentOutput struct {
	walletapi.PaymentResult
	File      string `json:"file,omitempty"`
	IsClaimed bool   `json:"is_claimed,omitempty"`
}

func deliverPayment(command *cobra.Command, sent wallet.SendResult, path string) (err error) {
	output := paymentOutput{PaymentResult: walletapi.DescribePayment(sent)}
	summary := fmt.Sprintf("Payment %d of %s", sent.ID, sent.Unit.FormatAmount(output.Amount))
	if sent.IsRepeat {
		summary += " (made earlier; no more coins were sent)"
	}
	if output.Notice != "" && !cli.IsJSON(command) {
		command.PrintErrln(output.Notice)
	}
	if path != standardStreamPath {
		if err := writePaymentFile(command, path, sent.Payment); err != nil {
			return err
		}
		output.File = path
		return cli.PrintResult(command, output, func(text *bytes.Buffer) { fmt.Fprintf(text, "%s is in %s.\n", summary, path) })
	}
	var code *image.Paletted
	switch {
	case cli.IsJSON(command) && hasQRFlag(command):
		output.QRImage, err = sent.Payment.EncodeQR()
	case hasQRFlag(command):
		code, err = sent.Payment.BuildQR()
	}
	if err != nil {
		return err
	}
	encoded := sent.Payment.Encode()
	output.Payment = string(encoded)
	return cli.PrintResult(command, output, func(text *bytes.Buffer) {
		command.PrintErrln(summary + ":")
		if code != nil {
			writeQR(command, text, code)
		} else {
			writePaymentText(command, text, encoded)
		}
	})
}

func writePaymentText(command *cobra.Command, text *bytes.Buffer, encoded []byte) {
	lineLength := len(encoded)
	if cli.IsTerminal(command.OutOrStdout()) {
		lineLength = terminalLineLength
	}
	for line := range slices.Chunk(encoded, lineLength) {
		text.Write(line)
		text.WriteByte('\n')
	}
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
			id, err := strconv.ParseUint(arguments[0], 10, 64)
			if err != nil || id == 0 {
				return buildUsageError("ID is %.20q, expected a whole number of at least 1", arguments[0])
			}
			sent := wallet.SendResult{ID: wallet.OperationID(id), IsRepeat: true, Unit: w.Fleet().GetUnit()}
			sent.Payment, err = w.Payment(sent.ID)
			if err != nil {
				return err
			}
			if err := deliverPayment(command, sent, getString(command, outputFlag)); err != nil {
				return err
			}
			return w.MarkReported(sent.ID)
		}),
	}
	addOutputFlag(command)
	return command
}
