package walletcmd

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/wallet"
)

// amountHelp ends the description of each command that takes an amount.
const amountHelp = `

An amount is a number such as 12.50 or 12USD in the fleet's unit. A bare whole number is
valid only if that unit has no decimals, or counts coins in a fleet without a unit.`

// wholeAmountTimeout is how long a command with a bare whole number waits to hear whether the fleet has got a unit.
const wholeAmountTimeout = time.Second

var (
	// unitAmountPattern matches an amount that needs a unit.
	unitAmountPattern  = regexp.MustCompile(`^\s*\d+(\.\d|\s*[A-Za-z]+\s*$)`)
	wholeAmountPattern = regexp.MustCompile(`^\s*0*[1-9]\d*\s*$`)
)

// parseAmount returns the amount in text, the argument or flag name, in the unit of the fleet of w.
func parseAmount(command *cobra.Command, w *wallet.Wallet, name, text string) (int, error) {
	if err := learnUnit(command, w, text); err != nil {
		return 0, fmt.Errorf("%s: %w", name, err)
	}
	return parseUnitAmount(w.Fleet().GetUnit(), name, text)
}

// learnUnit asks the servers whether the fleet has got a unit, unless w knows one. A bare whole
// number counts coins if they do not answer, since a send and a repeat need no server.
func learnUnit(command *cobra.Command, w *wallet.Wallet, text string) error {
	switch {
	case w.Fleet().GetUnit() != fleet.Unit{}:
	case unitAmountPattern.MatchString(text):
		confirm := func(ctx context.Context, _ struct{}) (*fleet.Fleet, error) { return w.ConfirmFleet(ctx) }
		if _, err := callWithTimeout(command, confirm, struct{}{}); w.Fleet().GetUnit() == (fleet.Unit{}) {
			return err
		}
	case wholeAmountPattern.MatchString(text):
		timeout := min(cmp.Or(getTimeout(command), wholeAmountTimeout), wholeAmountTimeout)
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		w.UpdateFleet(ctx)
	}
	return nil
}

// parseUnitAmount is parseAmount in unit.
func parseUnitAmount(unit fleet.Unit, name, text string) (int, error) {
	amount, err := unit.ParseAmount(text)
	if err != nil {
		return 0, buildUsageError("%s: %w", name, err)
	}
	return amount, nil
}

// recheckPrice returns an error if w has learned a unit since the price of a received or previewed payment was read.
func recheckPrice(command *cobra.Command, w *wallet.Wallet) error {
	unit := w.Fleet().GetUnit()
	for _, name := range []string{requireFlag, amountFlag} {
		if _, err := unit.ParseAmount(getString(command, name)); err != nil && command.Flags().Changed(name) {
			return fmt.Errorf("%w: the wallet learned the unit %s only after it had read --%s %s as a count of %s, "+
				"so that price may be unpaid", wallet.ErrOutcomeUnknown, unit.Name, name, getString(command, name),
				unit.FormatAmount(1))
		}
	}
	return nil
}

// getAmountFlag returns the amount of the flag name, or 0 if it is not set.
func getAmountFlag(command *cobra.Command, w *wallet.Wallet, name string) (int, error) {
	if !command.Flags().Changed(name) {
		return 0, nil
	}
	return parseAmount(command, w, "--"+name, getString(command, name))
}
