package walletcmd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

const (
	restoredFlag          = "restored"
	rotateRestoredCommand = "'lodestone wallet rotate --" + restoredFlag + "'"
	rotateRestoredPrompt  = "Rotate the restored coins? " +
		"The payees of payments that the wallet has forgotten can then no longer claim them."
)

var gapCauseTexts = map[wallet.GapCause]string{
	wallet.GapRestore:             "the wallet was restored",
	wallet.GapOlderCopy:           "the wallet is an older copy",
	wallet.GapCopy:                "the directory is a copy; if it is the newest and only one, run 'confirm-move'",
	wallet.GapUnexplainedTransfer: "the servers showed a transfer that the wallet has no record of",
	wallet.GapMove:                "the wallet had it before its directory was moved",
}

// gapOwner is a *wallet.Wallet or a *wallet.Host.
type gapOwner interface {
	AcknowledgeGap(id wallet.RestoreID) error
	ConfirmMove() error
	Close() error
}

// changeAndPrintGap opens the wallet or host of --dir, calls change unless it is nil, and prints the gap.
func changeAndPrintGap(command *cobra.Command, isMoved bool, change func(gapOwner) error) error {
	database, err := readDatabaseFlags(command)
	if err != nil {
		return err
	}
	open := func(ctx context.Context, directory string, options wallet.Options) (gapOwner, error) {
		options.IsMoved, options.Database = isMoved, database
		if isHost(command) {
			return wallet.OpenHost(ctx, directory, options)
		}
		return wallet.Open(ctx, directory, options)
	}
	return useOpened(command, open, func(opened gapOwner, _ string) error {
		if change != nil {
			if err := change(opened); err != nil {
				return err
			}
		}
		if host, ok := opened.(*wallet.Host); ok {
			gap := host.Gap()
			return cli.PrintResult(command, gap, func(text *bytes.Buffer) {
				writeGap(text, gap.Gap)
				fmt.Fprintf(text, "Wallets with an open gap: %d\n", gap.OpenCount)
			})
		}
		w := opened.(*wallet.Wallet)
		gap := w.Gap()
		return reportUnfinishedRestore(command, w,
			cli.PrintResult(command, gap, func(text *bytes.Buffer) { writeGap(text, gap) }))
	})
}

func writeGap(text *bytes.Buffer, gap wallet.Gap) {
	fmt.Fprintf(text, "Restore ID: %s\n", gap.RestoreID)
	if gap.IsOpen {
		fmt.Fprintf(text, "A gap is open: %s.\n", gapCauseTexts[gap.Cause])
	} else {
		text.WriteString("No gap is open.\n")
	}
}

func newGapCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "gap",
		Short: "Show whether the wallet may have forgotten operations",
		Long: `Show the restore ID, and whether the wallet or host has an open gap: operations that it may
have forgotten by returning to an earlier state. It asks no server.`,
		Example: "  lodestone wallet gap --json",
		Args:    cobra.NoArgs,
		RunE: mapErrors(func(command *cobra.Command, _ []string) error {
			return changeAndPrintGap(command, false, nil)
		}),
	}
}

func newAcknowledgeGapCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "acknowledge-gap RESTORE_ID",
		Short: "Accept unknown idempotency keys again after a gap",
		Long: `Close the gap that 'gap' shows, in the wallet or in all wallets of a host. Run it once no
program will repeat a send or mint from before the gap, since such a repeat would pay again.`,
		Example:           "  lodestone wallet acknowledge-gap 5f0c9a41d27be386",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: mapErrors(func(command *cobra.Command, arguments []string) error {
			var id wallet.RestoreID
			if err := id.UnmarshalText([]byte(arguments[0])); err != nil {
				return buildUsageError("%w", err)
			}
			err := cli.Confirm(command, "Close the gap? A repeat of a forgotten send or mint then pays again.")
			if err != nil {
				return err
			}
			return changeAndPrintGap(command, false, func(opened gapOwner) error { return opened.AcknowledgeGap(id) })
		}),
	}
	cli.AddConfirmationFlag(command)
	return command
}

func newConfirmMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-move",
		Short: "Use a directory that was moved on purpose",
		Long: `State that this copy of a wallet or host directory is the newest one, and that no other will be
used. Otherwise a copy has a gap, and its coins must be rotated before they can be sent. It asks no server.

With --database, state that no daemon has served the host since that of --dir was stopped. Run it after
an upgrade or a move of PostgreSQL, before any daemon starts.`,
		Example: "  lodestone wallet confirm-move --dir /mnt/new/payer",
		Args:    cobra.NoArgs,
		RunE: mapErrors(func(command *cobra.Command, _ []string) error {
			err := cli.Confirm(command, "Is this the newest and only copy? An older one can void or repeat payments.")
			if err != nil {
				return err
			}
			return changeAndPrintGap(command, true, gapOwner.ConfirmMove)
		}),
	}
	addDatabaseFlags(command)
	cli.AddConfirmationFlag(command)
	return command
}

// addRestoredCoinsAdvice returns err, with the command that resolves it if it wraps wallet.ErrRestoredCoins.
func addRestoredCoinsAdvice(err error) error {
	if errors.Is(err, wallet.ErrRestoredCoins) {
		return fmt.Errorf("%w: run %s", err, rotateRestoredCommand)
	}
	return err
}

// rotateHostCoins is 'rotate --restored' for a host.
func rotateHostCoins(command *cobra.Command, _ []string, host *wallet.Host) error {
	if command.Flags().Changed(coinsFlag) || command.Flags().Changed(idempotencyKeyFlag) {
		return buildUsageError("a host takes neither --%s nor --%s", coinsFlag, idempotencyKeyFlag)
	}
	if err := cli.Confirm(command, rotateRestoredPrompt); err != nil {
		return err
	}
	result, err := callWithTimeout(command, func(ctx context.Context, host *wallet.Host) (wallet.HostRotation, error) {
		return host.RotateRestoredCoins(ctx)
	}, host)
	if err != nil && result.WalletCount == 0 {
		return err
	}
	return cmp.Or(cli.PrintResult(command, result, func(text *bytes.Buffer) {
		unit := host.Fleet().GetUnit()
		fmt.Fprintf(text, "Rotated %s; wallets: %d.\n", unit.FormatAmount(result.Saved), result.WalletCount)
		writeAmount(text, unit, result.Taken, "claimed by payees")
		writeAmount(text, unit, result.Pending, "pending (the same command finishes this)")
	}), err)
}
