package walletcmd

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/walletapi"
	"example.com/lodestone/wallet"
)

func newBackupCommand() *cobra.Command {
	var options wallet.BackupOptions
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Write a backup",
		Long: `Write the seed, the fleet file, the coins and the history to a new file. One backup also
recovers coins received later. It is encrypted under the wallet's passphrase, or a supplied one.
While 'wallet serve' runs, that daemon makes the backup.`,
		Example: "  lodestone wallet backup payer.backup --encrypt\n  lodestone wallet backup seed.txt --seed-only",
		Args:    cobra.ExactArgs(1),
		RunE: mapErrors(func(command *cobra.Command, arguments []string) error {
			var isEncrypted bool
			err := publishFile(arguments[0], nil, func(output io.Writer) (err error) {
				isEncrypted, err = writeBackup(command, output, options)
				return err
			})
			if err != nil {
				return err
			}
			return cli.PrintResult(command, map[string]any{"file": arguments[0], "encrypted": isEncrypted}, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "Wrote %s (%s). Whoever can read it can spend this wallet's coins, later ones too.\n",
					arguments[0], describeEncryption(isEncrypted))
			})
		}),
	}
	command.Flags().BoolVar(&options.SeedOnly, "seed-only", false, "write only the seed, as one short line; restoring it needs the fleet file")
	addEncryptFlag(command)
	return command
}

// writeBackup gets the backup from the daemon that serves the wallet, or else from the wallet itself.
func writeBackup(command *cobra.Command, output io.Writer, options wallet.BackupOptions) (isEncrypted bool, err error) {
	directory, err := getDirectory(command)
	if err != nil {
		return false, err
	}
	if daemon, isRunning := walletapi.FindDaemon(command.Context(), directory); isRunning {
		if options.Passphrase, err = chooseNewPassphrase(command); err != nil {
			return false, err
		}
		return daemon.WriteBackup(command.Context(), output, options)
	}
	err = useWallet(command, func(w *wallet.Wallet, passphrase string) (err error) {
		if options.Passphrase, err = choosePassphrase(command, passphrase); err != nil {
			return err
		}
		return w.WriteBackup(command.Context(), output, options)
	})
	return options.Passphrase != "", err
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore {FILE | -}",
		Short: "Recreate a wallet from a backup",
		Long: `Create a wallet from a backup or a wallet.key file, find the coins received since, and
remove those spent since. It takes back no payment. If it is interrupted, run it again.`,
		Example: "  lodestone wallet restore payer.backup --dir payer\n  lodestone wallet restore seed.txt --fleet fleet.toml --dir payer",
		Args:    cobra.ExactArgs(1),
		RunE:    mapErrors(runRestore),
	}
	command.Flags().String(fleetFlag, "", "fleet `file` to use instead of the one in the backup")
	addTimeoutFlag(command)
	command.Flag(timeoutFlag).Usage = "longest wait for the servers, such as 30s (default 5m)"
	return command
}

func runRestore(command *cobra.Command, arguments []string) error {
	directory, err := getDirectory(command)
	if err != nil {
		return err
	}
	servers, err := loadFleetFlag(command)
	if err != nil {
		return err
	}
	content, err := readInput(command, arguments[0])
	if err != nil {
		return err
	}
	restore := func(ctx context.Context, options wallet.RestoreOptions) (wallet.RestoreReport, error) {
		return wallet.Restore(ctx, directory, content, options)
	}
	var report wallet.RestoreReport
	_, err = runWithPassphrase(command, func(passphrase string) (err error) {
		bar := newProgressBar(command, "Searching")
		defer bar.close()
		report, err = callWithTimeout(command, restore, wallet.RestoreOptions{Passphrase: passphrase, Fleet: servers, OnProgress: bar.update})
		return err
	})
	if err != nil {
		return err
	}
	return cli.PrintResult(command, report, func(text *bytes.Buffer) {
		fmt.Fprintf(text, "Restored the wallet in %s: %s added from the servers, %d removed as spent.\n",
			directory, formatCoinCount(report.Found), report.Removed)
		writeBalance(text, report.Balance)
		text.WriteString("A payment made after the backup and not yet claimed counts as owned; spending its coins voids it.\n")
	})
}

func newExportCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "export-watch-only FILE",
		Short:   "Write a file that can check the coins but not spend them",
		Long:    "Write the public record of each owned coin to a new file, for 'check --watch-only'. It holds no secret.",
		Example: "  lodestone wallet export-watch-only cold.watch",
		Args:    cobra.ExactArgs(1),
		RunE: runWithWallet(func(command *cobra.Command, arguments []string, w *wallet.Wallet) error {
			content, err := w.ExportWatchOnly()
			if err != nil {
				return err
			}
			if err := writeOutput(arguments[0], content); err != nil {
				return err
			}
			coinCount := w.Balance().Owned
			return cli.PrintResult(command, map[string]any{"file": arguments[0], "coin_count": coinCount}, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "Wrote %s with %s.\n", arguments[0], formatCoinCount(coinCount))
			})
		}),
	}
}
