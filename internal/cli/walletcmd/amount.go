package walletcmd

import (
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

// amountHelp ends the description of each command that takes an amount.
const amountHelp = `

An amount is a number such as 12.50 in the fleet's unit. A whole number without the unit's
name counts the smallest unit, or coins in a fleet without a unit: 1250 is 12.50.`

// unitAmountPattern matches an amount that needs a unit.
var unitAmountPattern = regexp.MustCompile(`^\s*\d+(\.\d|\s*[A-Za-z]+\s*$)`)

// parseAmount returns the amount in text, the argument or flag name, in the unit of the fleet of w.
func parseAmount(command *cobra.Command, w *wallet.Wallet, name, text string) (int, error) {
	learnUnit(command, w, text)
	return parseUnitAmount(command, w.Fleet().GetUnit(), name, text)
}

// learnUnit asks the servers for a succession with a unit, if the amount in text needs one that w lacks.
func learnUnit(command *cobra.Command, w *wallet.Wallet, text string) {
	if w.Fleet().GetUnit() == (fleet.Unit{}) && unitAmountPattern.MatchString(text) {
		w.UpdateFleet(command.Context())
	}
}

// parseUnitAmount is parseAmount in unit.
func parseUnitAmount(command *cobra.Command, unit fleet.Unit, name, text string) (int, error) {
	amount, err := unit.ParseAmount(text)
	if err != nil {
		return 0, buildUsageError("%s: %w", name, err)
	}
	isWholeNumber := strings.Trim(text, " 0123456789") == ""
	if isWholeNumber && unit.Decimals > 0 && !cli.IsJSON(command) {
		command.PrintErrf("%s is %s, because a whole number counts the smallest unit.\n",
			name, unit.FormatAmount(amount))
	}
	return amount, nil
}

// getAmountFlag returns the amount of the flag name, or 0 if it is not set.
func getAmountFlag(command *cobra.Command, w *wallet.Wallet, name string) (int, error) {
	if !command.Flags().Changed(name) {
		return 0, nil
	}
	return parseAmount(command, w, "--"+name, getString(command, name))
}
