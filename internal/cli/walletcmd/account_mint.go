package walletcmd

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/wallet"
)

const accountFlag = "account"

// runAccountMint is runMint for the account of a host that --account names.
func runAccountMint(command *cobra.Command, arguments []string) (err error) {
	id := getString(command, accountFlag)
	request := wallet.MintRequest{IdempotencyKey: getString(command, idempotencyKeyFlag)}
	if request.IdempotencyKey == "" || id == "" {
		return buildUsageError("--%s needs an ID, and requires --%s", accountFlag, idempotencyKeyFlag)
	}
	request.RestoreID, err = getRestoreID(command)
	if err != nil {
		return err
	}
	request.Key, err = textinput.ReadInterruptibly(command.Context(), func() (ed25519.PrivateKey, error) {
		return fleet.LoadMintKey(getString(command, keyFlag))
	})
	if err != nil {
		return err
	}
	return useHostCaller(command, id, arguments[0], func(caller hostCaller, unit fleet.Unit, amount int) (err error) {
		request.Amount = amount
		if command.Flags().Changed(denominationFlag) {
			request.Denomination, err = parseUnitAmount(unit, "--"+denominationFlag, getString(command, denominationFlag))
		}
		if err == nil {
			question := fmt.Sprintf("Create %s in account %.64q? A coin cannot be destroyed.",
				unit.FormatAmount(amount), id)
			err = cli.Confirm(command, question)
		}
		if err != nil {
			return err
		}
		result, err := caller.mint(command.Context(), getTimeout(command), id, request)
		if len(result.Coins) == 0 {
			return err
		}
		writeText := func(text *bytes.Buffer) { writeTransfer(text, "Minted", result) }
		return cmp.Or(cli.PrintResult(command, result, writeText), err)
	})
}
