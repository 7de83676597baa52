package walletcmd

import (
	"bytes"
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/walletapi"
	"example.com/lodestone/wallet"
)

// runWithHost returns a RunE that opens the host of --dir, calls run and closes the host.
func runWithHost(run func(command *cobra.Command, arguments []string, host *wallet.Host) error) runFunc {
	return mapErrors(func(command *cobra.Command, arguments []string) error {
		return useOpened(command, wallet.OpenHost, func(host *wallet.Host, _ string) error { return run(command, arguments, host) })
	})
}

func printHostBalance(command *cobra.Command, _ []string, host *wallet.Host) error {
	balance := host.Balance()
	err := cli.PrintResult(command, balance, func(text *bytes.Buffer) {
		fmt.Fprintf(text, "Wallets: %d\n", balance.WalletCount)
		writeBalance(text, balance.Balance)
	})
	if balance.DamagedCount > 0 {
		return cmp.Or(err, fmt.Errorf("%w: the sum omits %d damaged wallets", wallet.ErrCorrupt, balance.DamagedCount))
	} else if balance.RestoreUnfinished {
		return cmp.Or(err, fmt.Errorf("%w for %d wallets; finish it with 'lodestone wallet serve'", wallet.ErrRestoreUnfinished, balance.RestoringCount))
	}
	return err
}

func newCloseAccountCommand() *cobra.Command {
	var options wallet.CloseAccountOptions
	command := &cobra.Command{
		Use:               "close-account ID",
		Short:             "Close a hosted wallet permanently",
		Long:              "Close an empty wallet of a host. Its ID cannot be used again; 'export-account' still works.",
		Example:           "  lodestone wallet close-account alice --dir host",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: runWithHost(func(command *cobra.Command, arguments []string, host *wallet.Host) error {
			id := arguments[0]
			if err := cli.Confirm(command, fmt.Sprintf("Close account %.64q? It cannot be opened again.", id)); err != nil {
				return err
			}
			if err := closeAccount(command, host, id, options); err != nil {
				return err
			}
			return cli.PrintResult(command, walletapi.ClosedAccount{ID: id}, func(text *bytes.Buffer) { fmt.Fprintf(text, "Account %s is closed.\n", id) })
		}),
	}
	command.Flags().BoolVar(&options.AllowCoins, "allow-coins", false, "also close a wallet with coins, which only an export can then spend")
	cli.AddConfirmationFlag(command)
	return command
}

func closeAccount(command *cobra.Command, host *wallet.Host, id string, options wallet.CloseAccountOptions) error {
	directory, err := getDirectory(command)
	if err != nil {
		return err
	}
	tokens, err := walletapi.OpenTokenStore(directory)
	if err != nil {
		return err
	}
	return cmp.Or(tokens.CloseAccount(command.Context(), host, id, options), tokens.Close())
}

func newExportAccountCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export-account ID FILE",
		Short: "Write one hosted wallet's backup under its user's passphrase",
		Long: `Write a backup of one wallet of a host, open or closed, which 'restore' reads without the
host's passphrase. Close the account before its user spends from that copy.`,
		Example: "  lodestone wallet export-account alice alice.backup --dir host --new-passphrase-file alice.txt",
		Args:    cobra.ExactArgs(2),
		RunE: runWithHost(func(command *cobra.Command, arguments []string, host *wallet.Host) error {
			passphrase, err := readNewPassphrase(command)
			if err != nil {
				return err
			}
			return backupFile{
				path: arguments[1], parameters: []any{arguments[0]},
				getPassphrase: func() (string, error) { return passphrase, nil },
				write: func(output io.Writer) (bool, error) {
					return true, host.ExportWallet(command.Context(), arguments[0], output, wallet.BackupOptions{Passphrase: passphrase})
				},
			}.publish(command)
		}),
	}
	command.Flags().String(newPassphraseFileFlag, "", "`file` that holds the passphrase of the export (default a prompt)")
	return command
}
