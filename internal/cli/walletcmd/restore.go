package walletcmd

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/wallet"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore {FILE | -}",
		Short: "Recreate a wallet from a backup",
		Long: `Create a wallet from a backup or a wallet.key file, find the coins received since, and
remove those spent since. It takes back no payment. If it is interrupted, run it again.
The coins can be sent after 'rotate --restored'.`,
		Example: "  lodestone wallet restore payer.backup --dir payer\n  lodestone wallet restore seed.txt --fleet fleet.toml --dir payer",
		Args:    cobra.ExactArgs(1),
		RunE:    mapErrors(runRestore),
	}
	command.Flags().String(fleetFlag, "", "fleet `file` to use instead of the one in the backup")
	command.Flags().Bool(hostedFlag, false, "restore the backup of a host; 'wallet serve' then searches for its wallets' coins")
	addTimeoutFlag(command)
	command.Flag(timeoutFlag).Usage = "longest wait for the search to advance, such as 30s (default 5m)"
	return command
}

func runRestore(command *cobra.Command, arguments []string) (err error) {
	directory, err := getDirectory(command)
	if err != nil {
		return err
	}
	servers, err := loadFleetFlag(command)
	if err != nil {
		return err
	}
	input, err := openInput(command, arguments[0])
	if err != nil {
		return err
	}
	defer input.Close()
	// A restore that needs a passphrase says so within the head, and is then started again.
	head, err := textinput.ReadInterruptibly(command.Context(), func() ([]byte, error) { return io.ReadAll(io.LimitReader(input, wallet.MaxTextSize)) })
	if err != nil {
		return err
	}
	rewind := func() io.Reader {
		if len(head) < wallet.MaxTextSize {
			return bytes.NewReader(head) // A terminal would wait for more input after its end.
		}
		return io.MultiReader(bytes.NewReader(head), input)
	}
	if isHosted(command) {
		return restoreHost(command, directory, rewind, servers)
	}
	restore := func(ctx context.Context, options wallet.RestoreOptions) (wallet.RestoreReport, error) {
		return wallet.RestoreFrom(ctx, directory, rewind(), options)
	}
	var report wallet.RestoreReport
	_, err = runWithPassphrase(command, func(passphrase string) (err error) {
		bar := newProgressBar(command, "Searching")
		defer bar.close()
		options := wallet.RestoreOptions{Passphrase: passphrase, Fleet: servers, OnProgress: bar.update}
		report, err = callWithSearchTimeout(command, restore, options)
		return err
	})
	if err != nil {
		return err
	}
	return cli.PrintResult(command, report, func(text *bytes.Buffer) {
		fmt.Fprintf(text, "Restored the wallet in %s: %s added from the servers, %d removed as spent.\n",
			directory, formatCoinCount(report.Found), report.Removed)
		writeBalance(text, report.Balance)
		fmt.Fprintf(text, "A payment made after the backup stays claimable until you run %s.\n", rotateRestoredCommand)
	})
}

func restoreHost(command *cobra.Command, directory string, rewind func() io.Reader, servers *fleet.Fleet) error {
	var host *wallet.Host
	_, err := runWithPassphrase(command, func(passphrase string) (err error) {
		host, err = wallet.RestoreHost(command.Context(), directory, rewind(), wallet.RestoreOptions{Passphrase: passphrase, Fleet: servers})
		return err
	})
	if err != nil {
		return err
	}
	walletCount := host.WalletCount()
	if err := host.Close(); err != nil {
		return err
	}
	return cli.PrintResult(command, map[string]any{"directory": directory, "wallet_count": walletCount}, func(text *bytes.Buffer) {
		fmt.Fprintf(text, "Restored the host in %s; wallets: %d. Run 'lodestone wallet serve' to search the servers for their coins.\n", directory, walletCount)
	})
}
