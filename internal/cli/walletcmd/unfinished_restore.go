package walletcmd

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

// contentCommands describe the whole wallet, so they fail while a restore is unfinished. Any
// other command only warns, because its exit code says whether it made its change.
var contentCommands = []string{"balance", "list", "history", "check", "repair", "export-watch-only"}

// reportUnfinishedRestore returns the error of a command that ended with err, and tells the user if w's restore is unfinished.
func reportUnfinishedRestore(command *cobra.Command, w interface{ RestoreErr() error }, err error) error {
	unfinished := w.RestoreErr()
	if unfinished == nil {
		return err
	}
	unfinished = fmt.Errorf("%w; finish it with 'lodestone wallet resume'", unfinished)
	if err == nil && slices.Contains(contentCommands, command.Name()) {
		return unfinished
	}
	if err != nil && cli.IsJSON(command) {
		return fmt.Errorf("%w; warning: %s", err, unfinished.Error()) // Standard error is one object, with the exit code of err.
	}
	printWarning(command, unfinished)
	return err
}

// callWithSearchTimeout is callWithTimeout for a restore, whose --timeout restarts whenever the search advances.
// Each attempt must read every coin ID, so no repeat would finish under a deadline that one attempt misses.
func callWithSearchTimeout[Request any](
	command *cobra.Command, call func(context.Context, Request) (wallet.RestoreReport, error), request Request,
) (wallet.RestoreReport, error) {
	if timeout := getTimeout(command); timeout > 0 {
		return call(wallet.WithSearchTimeout(command.Context(), timeout), request)
	}
	return callWithTimeout(command, call, request)
}

// resumeRestore finishes w's restore, if it has an unfinished one.
func resumeRestore(command *cobra.Command, w *wallet.Wallet) error {
	if w.RestoreErr() == nil {
		return nil
	}
	bar := newProgressBar(command, "Searching")
	report, err := callWithSearchTimeout(command, w.ResumeRestore, bar.update)
	bar.close()
	if err == nil && !cli.IsJSON(command) {
		command.PrintErrf("Finished the restore: %s added from the servers, %d removed as spent.\n", formatCoinCount(report.Found), report.Removed)
	}
	return err
}
