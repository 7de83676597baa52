package walletcmd

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/wallet"
)

const (
	allFlag       = "all"
	watchOnlyFlag = "watch-only"
)

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check",
		Short: "Show each coin's state on the 25 servers",
		Long: `Ask all 25 servers about the coins, and draw one column for each server. Coins that a
quorum shows with a new owner leave the wallet. A large wallet is summarized.`,
		Example: "  lodestone wallet check\n  lodestone wallet check --watch-only cold.watch",
		Args:    cobra.NoArgs,
		RunE: mapErrors(func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed(watchOnlyFlag) {
				return runWatchOnlyCheck(command)
			}
			ids, err := getCoins(command)
			if err != nil {
				return err
			} else if command.Flags().Changed(fleetFlag) {
				return buildUsageError("--%s requires --%s; a wallet uses the fleet.toml in its directory", fleetFlag, watchOnlyFlag)
			}
			return useWallet(command, func(w *wallet.Wallet, _ string) error {
				return runCheck(command, w.Check, wallet.CheckRequest{Coins: ids})
			})
		}),
	}
	addCoinsFlag(command, "check only the coins with these `IDs`")
	command.Flags().Bool(allFlag, false, "draw one row for each coin, however many there are")
	command.Flags().String(watchOnlyFlag, "", "check the coins of this watch-only export `file`, without a wallet")
	command.Flags().String(fleetFlag, "", "fleet `file` to use instead of the one in the watch-only export")
	command.MarkFlagsMutuallyExclusive(coinsFlag, watchOnlyFlag)
	addTimeoutFlag(command)
	return command
}

func runWatchOnlyCheck(command *cobra.Command) error {
	servers, err := loadFleetFlag(command)
	if err != nil {
		return err
	}
	text, err := readInput(command, getString(command, watchOnlyFlag))
	if err != nil {
		return err
	}
	return runCheck(command, func(ctx context.Context, text []byte) (wallet.CheckReport, error) {
		return wallet.CheckWatchOnly(ctx, text, servers)
	}, text)
}

func runCheck[Request any](command *cobra.Command, check func(context.Context, Request) (wallet.CheckReport, error), request Request) error {
	report, err := callWithTimeout(command, check, request)
	if err != nil {
		return err
	}
	shouldListAll, _ := command.Flags().GetBool(allFlag)
	err = cli.PrintResult(command, report, func(text *bytes.Buffer) {
		WriteStrips(text, report.Coins, shouldListAll)
		writeHealthCounts(text, report.HealthCounts, report.RestoreUnfinished)
	})
	return cmp.Or(err, report.Err())
}

func writeHealthCounts(text *bytes.Buffer, counts wallet.HealthCounts, isRestoring bool) {
	claimedText := "claimed by the payee"
	if isRestoring {
		claimedText = "claimed, or taken back after the backup"
	}
	fmt.Fprintf(text, "%s healthy on all 25 servers\n", formatCoinCount(counts.Healthy))
	writeNonzero(text, counts.Fractured, "fractured but spendable")
	writeNonzero(text, counts.Pending, "with a transfer in progress")
	writeNonzero(text, counts.Claimed, claimedText)
	writeNonzero(text, counts.Spent, "spent")
	writeNonzero(text, counts.Unknown, "unknown to the fleet")
	writeNonzero(text, counts.NoQuorum, "undetermined: no quorum")
}

func newRepairCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "repair",
		Short:   "Make every coin pass on every reachable server",
		Long:    "Repair fractured coins with tickets from the servers on which they pass. It changes no owner, so payments stay valid.\nIt exits with 0 only if every coin then passes on all 25 servers.",
		Example: "  lodestone wallet repair",
		Args:    cobra.NoArgs,
		RunE: runWithWallet(func(command *cobra.Command, _ []string, w *wallet.Wallet) error {
			ids, err := getCoins(command)
			if err != nil {
				return err
			}
			bar := newProgressBar(command, "Repairing")
			report, err := callWithTimeout(command, w.Repair, wallet.RepairRequest{Coins: ids, OnProgress: bar.update})
			bar.close()
			if err != nil {
				return err
			}
			err = cli.PrintResult(command, report, func(text *bytes.Buffer) {
				WriteStrips(text, report.Unhealthy, false)
				fmt.Fprintf(text, "Repaired %s.\n", formatCoinCount(report.Fixed))
				writeHealthCounts(text, report.HealthCounts, report.RestoreUnfinished)
			})
			return cmp.Or(err, report.Err())
		}),
	}
	addCoinsFlag(command, "repair only the coins with these `IDs`")
	addTimeoutFlag(command)
	return command
}
