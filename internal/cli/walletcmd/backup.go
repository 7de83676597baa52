package walletcmd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/treefile"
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
			return backupFile{
				path: arguments[0], parameters: []any{options.SeedOnly, options.SkipDamaged, command.Flags().Changed(encryptFlag)},
				getPassphrase: func() (string, error) { return getSuppliedPassphrase(command) },
				write:         func(output io.Writer) (bool, error) { return writeBackup(command, output, options) },
			}.publish(command)
		}),
	}
	command.Flags().BoolVar(&options.SeedOnly, "seed-only", false, "write only the seed, as one short line; restoring it needs the fleet file")
	command.Flags().BoolVar(&options.SkipDamaged, "skip-damaged", false, "leave out the rows that damage has hit, instead of failing")
	addEncryptFlag(command)
	return command
}

func printBackupResult(command *cobra.Command, path string, isEncrypted bool) error {
	return cli.PrintResult(command, map[string]any{"file": path, "encrypted": isEncrypted}, func(text *bytes.Buffer) {
		fmt.Fprintf(text, "Wrote %s (%s). Whoever can read it can spend this wallet's coins, later ones too.\n", path, describeEncryption(isEncrypted))
	})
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
	write := func(writeBackup func(context.Context, io.Writer, wallet.BackupOptions) error, passphrase string) (err error) {
		if options.Passphrase, err = choosePassphrase(command, passphrase); err != nil {
			return err
		}
		return writeBackup(command.Context(), output, options)
	}
	if options.SkipDamaged && !isHost(command) {
		err = useOpened(command, wallet.OpenDamaged, func(w *wallet.DamagedWallet, passphrase string) error {
			return reportUnfinishedRestore(command, w, write(w.WriteBackup, passphrase))
		})
	} else {
		err = useWalletOrHost(command, func(opened walletOrHost, passphrase string) error { return write(opened.WriteBackup, passphrase) })
	}
	if errors.Is(err, treefile.ErrLostCommit) && options.SkipDamaged {
		err = useOpened(command, wallet.OpenDamagedHost, func(host *wallet.Host, passphrase string) error {
			return write(host.WriteBackup, passphrase)
		})
	}
	return options.Passphrase != "", err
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
			coinCount := w.CountCoins().Owned
			return cli.PrintResult(command, map[string]any{"file": arguments[0], "coin_count": coinCount}, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "Wrote %s with %s.\n", arguments[0], formatCoinCount(coinCount))
			})
		}),
	}
}
