package walletcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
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

// unconfirmedAmountKey is the context key of a whole number that a command has read without an answer of the servers.
type unconfirmedAmountKey struct{}

// parseAmounts returns the amounts of the optional argument AMOUNT and of the flag name, in the unit
// of the fleet of w. One that is not given is 0.
func parseAmounts(command *cobra.Command, w *wallet.Wallet, arguments []string, name string,
) (amount, flagAmount int, err error) {
	if err := learnUnit(command, w, append([]string{getString(command, name)}, arguments...)...); err != nil {
		return 0, 0, err
	}
	unit := w.Fleet().GetUnit()
	if len(arguments) > 0 {
		amount, err = parseUnitAmount(unit, "AMOUNT", arguments[0])
	}
	if err == nil && command.Flags().Changed(name) {
		flagAmount, err = parseUnitAmount(unit, "--"+name, getString(command, name))
	}
	return amount, flagAmount, err
}

// learnUnit asks the servers whether the fleet has got a unit, unless w knows one. A bare whole number
// among texts counts coins if they do not answer, since a send and a repeat need no server.
func learnUnit(command *cobra.Command, w *wallet.Wallet, texts ...string) error {
	switch wholeIndex := slices.IndexFunc(texts, wholeAmountPattern.MatchString); {
	case w.Fleet().GetUnit() != fleet.Unit{}:
	case slices.ContainsFunc(texts, unitAmountPattern.MatchString):
		confirm := func(ctx context.Context, _ struct{}) (*fleet.Fleet, error) { return w.ConfirmFleet(ctx) }
		if _, err := callWithTimeout(command, confirm, struct{}{}); w.Fleet().GetUnit() == (fleet.Unit{}) {
			return err
		}
	case wholeIndex >= 0:
		err := confirmFleetBriefly(command, w)
		if errors.Is(err, wallet.ErrOutdatedFleet) && w.Fleet().GetUnit() == (fleet.Unit{}) {
			return err
		} else if err != nil {
			command.SetContext(context.WithValue(command.Context(), unconfirmedAmountKey{}, texts[wholeIndex]))
		}
	}
	return nil
}

func confirmFleetBriefly(command *cobra.Command, w *wallet.Wallet) error {
	timeout := min(cmp.Or(getTimeout(command), wholeAmountTimeout), wholeAmountTimeout)
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	_, err := w.ConfirmFleet(ctx)
	return err
}

// parseUnitAmount returns the amount in text, the argument or flag name.
func parseUnitAmount(unit fleet.Unit, name, text string) (int, error) {
	amount, err := unit.ParseAmount(text)
	if err != nil {
		return 0, buildUsageError("%s: %w", name, err)
	}
	return amount, nil
}

// recheckAmount returns commandErr, or else an error if the servers have shown, since the
// command read a whole number without their answer, that the fleet may have a unit with decimals.
func recheckAmount(command *cobra.Command, w *wallet.Wallet, commandErr error) error {
	text, isUnconfirmed := command.Context().Value(unconfirmedAmountKey{}).(string)
	if commandErr != nil || !isUnconfirmed {
		return commandErr
	}
	err := confirmFleetBriefly(command, w)
	switch unit := w.Fleet().GetUnit(); {
	case unit.Decimals > 0:
		return fmt.Errorf("%w: the wallet learned the unit %s only after it had read %s as a count of %s; "+
			"check whether that amount was meant", wallet.ErrOutcomeUnknown, unit.Name, text, unit.FormatAmount(1))
	case unit == (fleet.Unit{}) && errors.Is(err, wallet.ErrOutdatedFleet):
		return fmt.Errorf("%w: the wallet has read %s as a count of coins, but lacks a succession that may add a unit; "+
			"check whether that amount was meant", wallet.ErrOutcomeUnknown, text)
	default:
		return nil
	}
}

// getAmountFlag returns the amount of the flag name, or 0 if it is not set.
func getAmountFlag(command *cobra.Command, w *wallet.Wallet, name string) (int, error) {
	_, amount, err := parseAmounts(command, w, nil, name)
	return amount, err
}
