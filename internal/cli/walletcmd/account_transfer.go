package walletcmd

import (
	"bytes"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

func newTransferCommand() *cobra.Command {
	var request wallet.TransferRequest
	command := &cobra.Command{
		Use:   "transfer AMOUNT --from ID --to ID --idempotency-key KEY",
		Short: "Move an amount between two accounts of a host",
		Long: `Move exactly AMOUNT from one account of a host to another, whole or not at all. It also works
while 'wallet serve' runs. If the command is killed or exits with 3, the same command line
gives the outcome, and a daemon finishes the transfer by itself.` + amountHelp,
		Example:           "  lodestone wallet transfer 12.50 --from shop --to supplier --idempotency-key inv-17",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: mapErrors(func(command *cobra.Command, arguments []string) (err error) {
			request.IdempotencyKey = getString(command, idempotencyKeyFlag)
			request.RestoreID, err = getRestoreID(command)
			if err != nil {
				return err
			}
			transfer := func(caller hostCaller, unit fleet.Unit, amount int) error {
				request.Amount = amount
				return runAccountTransfer(command, caller, unit, request)
			}
			return useHostCaller(command, request.From, arguments[0], transfer)
		}),
	}
	command.Flags().StringVar(&request.From, "from", "", "`ID` of the account that pays (required)")
	command.Flags().StringVar(&request.To, "to", "", "`ID` of the account that is paid (required)")
	addIdempotencyKeyFlag(command)
	for _, name := range []string{"from", "to", idempotencyKeyFlag} {
		_ = command.MarkFlagRequired(name) // It fails only for an unknown flag.
	}
	addRestoreIDFlag(command)
	addTimeoutFlag(command)
	cli.AddConfirmationFlag(command)
	return command
}

func runAccountTransfer(command *cobra.Command, caller hostCaller, unit fleet.Unit, request wallet.TransferRequest,
) error {
	subject := fmt.Sprintf("%s from %.64q to %.64q", unit.FormatAmount(request.Amount), request.From, request.To)
	if err := cli.Confirm(command, "Transfer "+subject+"?"); err != nil {
		return err
	}
	result, err := caller.transfer(command.Context(), getTimeout(command), request)
	if err != nil {
		return err
	}
	return cli.PrintResult(command, result, func(text *bytes.Buffer) {
		fmt.Fprintf(text, "Transferred %s (operation %d", subject, result.ID)
		if result.IsRepeat {
			text.WriteString(", started earlier")
		}
		text.WriteString(").\n")
	})
}
