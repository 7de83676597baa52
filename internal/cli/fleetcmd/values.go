package fleetcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

const (
	unitFlag          = "unit"
	decimalsFlag      = "decimals"
	denominationsFlag = "denominations"
)

// valueFlags gives a fleet its unit and denominations.
type valueFlags struct {
	unit          fleet.Unit
	denominations []string
}

func (f *valueFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.unit.Name, unitFlag, "",
		"`name` of the unit of amounts, such as USD; it never changes")
	command.Flags().IntVar(&f.unit.Decimals, decimalsFlag, 0, "`number` of decimal places of --unit, such as 2")
	command.Flags().StringSliceVar(&f.denominations, denominationsFlag, nil,
		"comma-separated `values` of coins, each 1, 2 or 5 times a power of 10 (default all up to 1000 whole units)")
	command.MarkFlagsRequiredTogether(unitFlag, decimalsFlag)
}

// parseValues returns the unit of the flags or else current, and the denominations in it. An error is a usage error.
func (f *valueFlags) parseValues(command *cobra.Command, current fleet.Unit) (fleet.Unit, []int, error) {
	unit, err := cmp.Or(f.unit, current), error(nil)
	if command.Flags().Changed(unitFlag) {
		err = f.unit.Validate()
	} else if unit == (fleet.Unit{}) && command.Flags().Changed(denominationsFlag) {
		err = fmt.Errorf("--%s requires --%s and --%s", denominationsFlag, unitFlag, decimalsFlag)
	}
	if command.Flags().Changed(denominationsFlag) && len(f.denominations) == 0 {
		err = fmt.Errorf("--%s is empty, expected at least one value", denominationsFlag)
	}
	denominations := make([]int, len(f.denominations))
	for index := 0; index < len(denominations) && err == nil; index++ {
		denominations[index], err = unit.ParseAmount(f.denominations[index])
	}
	if err != nil {
		return unit, nil, cli.WithExitCode(cli.ExitUsage, err)
	}
	return unit, denominations, nil
}

// proposeValues returns the succession of the flags, with ranges that the servers show as free.
func (f *valueFlags) proposeValues(command *cobra.Command, current *fleet.Fleet) (*fleet.Succession, error) {
	unit, denominations, err := f.parseValues(command, current.GetUnit())
	if err != nil {
		return nil, err
	}
	if command.Flags().Changed(unitFlag) && current.GetUnit() != (fleet.Unit{}) {
		return nil, fmt.Errorf("%w: the fleet already has the unit %s; to add values or IDs, pass only --%s",
			fleet.ErrInvalid, current.GetUnit().Name, denominationsFlag)
	}
	if _, err := current.ProposeValues(unit, denominations, current.ListUnassignedRanges()); err != nil {
		return nil, err // It needs no server to find.
	}
	free, err := selectFreeRanges(command.Context(), current, current.ListUnassignedRanges())
	if err != nil {
		return nil, err
	}
	return current.ProposeValues(unit, denominations, free)
}

func selectFreeRanges(ctx context.Context, current *fleet.Fleet, ranges []fleet.ValueRange,
) ([]fleet.ValueRange, error) {
	free, err := wallet.SelectFreeRanges(ctx, current, ranges)
	if errors.Is(err, wallet.ErrNoQuorum) {
		return nil, cli.WithExitCode(cli.ExitNoQuorum, err)
	}
	return free, err
}

// checkRangesAreFree returns an error if proposal would change the value of an existing or pending coin.
func checkRangesAreFree(ctx context.Context, current *fleet.Fleet, proposal *fleet.Succession) error {
	ranges := proposal.ListValueRanges()
	if len(ranges) == 0 {
		return nil
	}
	slices.SortFunc(ranges, func(a, b fleet.ValueRange) int { return cmp.Compare(a.First, b.First) })
	free, err := selectFreeRanges(ctx, current, ranges)
	index := slices.IndexFunc(ranges, func(item fleet.ValueRange) bool { return !slices.Contains(free, item) })
	if err == nil && index >= 0 {
		return fmt.Errorf("%w: the IDs %d to %d hold a coin or a pending mint, whose value would change; "+
			"nothing was signed", fleet.ErrInvalid, ranges[index].First, ranges[index].Last)
	}
	return err
}
