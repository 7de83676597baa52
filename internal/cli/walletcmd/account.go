package walletcmd

import (
	"bytes"
	"cmp"
	"fmt"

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
		Use:   "close-account ID",
		Short: "Close a hosted wallet permanently",
		Long: `Close a wallet of a host. Its ID cannot be used again. To move its user out, pay the coins
with 'send --closed-account ID', and hand over 'history --closed-account ID'.`,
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
	command.Flags().BoolVar(&options.AllowCoins, "allow-coins", false, "also close a wallet with coins, which only --closed-account can then pay out")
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
