package walletcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/internal/walletapi"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
	"example.com/lodestone/webhook"
)

const (
	directoryFlag     = "dir"
	directoryVariable = "LODESTONE_WALLET"
)

var exitCodes = []struct {
	err  error
	code cli.ExitCode
}{
	{wallet.ErrStorage, cli.ExitFailure},
	{wallet.ErrInvalidRequest, cli.ExitUsage},
	{wallet.ErrInDatabase, cli.ExitUsage},
	{wallet.ErrDatabaseConfig, cli.ExitUsage},
	{wallet.ErrNotEmpty, cli.ExitUsage},
	{wallet.ErrOtherGap, cli.ExitUsage},
	{wallet.ErrRestoredCoins, cli.ExitRestoredCoins},
	{wallet.ErrKeyReused, cli.ExitUsage},
	{wallet.ErrTransferUnfinished, cli.ExitNoQuorum},
	{wallet.ErrTransferReturned, cli.ExitSpent},
	{wallet.ErrNoQuorum, cli.ExitNoQuorum},
	{context.DeadlineExceeded, cli.ExitNoQuorum},
	{wallet.ErrSpent, cli.ExitSpent},
	{wallet.ErrUnknownCoin, cli.ExitSpent},
	{wallet.ErrFractured, cli.ExitDegraded},
	{wallet.ErrPending, cli.ExitPending},
	{wallet.ErrMalformed, cli.ExitInvalidInput},
	{wallet.ErrTooLarge, cli.ExitInvalidInput},
	{wallet.ErrOtherFleet, cli.ExitInvalidInput},
	{fleet.ErrInvalid, cli.ExitInvalidInput},
	{walletapi.ErrInvalidToken, cli.ExitInvalidInput},
	{wallet.ErrLocked, cli.ExitLocked},
	{wallet.ErrPassphraseRequired, cli.ExitPassphrase},
	{wallet.ErrWrongPassphrase, cli.ExitPassphrase},
	{wallet.ErrInsufficientCoins, cli.ExitInsufficientCoins},
	{wallet.ErrNoExactCoins, cli.ExitNoExactCoins},
	{wallet.ErrNoChange, cli.ExitNoExactCoins},
	{wallet.ErrNotOwned, cli.ExitInsufficientCoins},
	{wallet.ErrAlreadyReceived, cli.ExitAlreadyReceived},
	{wallet.ErrOutcomeUnknown, cli.ExitOutcomeUnknown},
	{wallet.ErrUnknownCursor, cli.ExitUnknownCursor},
	{wallet.ErrUnknownEventCursor, cli.ExitUnknownCursor},
	{wallet.ErrEventCursorExpired, cli.ExitUnknownCursor},
	{webhook.ErrInvalidSecret, cli.ExitInvalidInput},
	{wallet.ErrWrongAmount, cli.ExitWrongAmount},
	{wallet.ErrRestoreUnfinished, cli.ExitRestoreUnfinished},
}

// runFunc is the type of cobra.Command.RunE.
type runFunc = func(command *cobra.Command, arguments []string) error

// mapErrors returns run with an exit code on each error of package wallet.
func mapErrors(run runFunc) runFunc {
	return func(command *cobra.Command, arguments []string) error {
		err := convertLogsToWarnings(command, func() error { return addRestoredCoinsAdvice(run(command, arguments)) })
		if errors.Is(err, context.Canceled) {
			return fmt.Errorf("interrupted (%w); nothing is lost, run the command again to finish", err)
		}
		for _, mapping := range exitCodes {
			if errors.Is(err, mapping.err) {
				return cli.WithExitCode(mapping.code, err)
			}
		}
		return err
	}
}

// runWithWallet returns a RunE that opens the wallet of --dir, calls run and closes the wallet.
func runWithWallet(run func(command *cobra.Command, arguments []string, w *wallet.Wallet) error) runFunc {
	return mapErrors(func(command *cobra.Command, arguments []string) error {
		return useWallet(command, func(w *wallet.Wallet, _ string) error { return run(command, arguments, w) })
	})
}

// useWallet calls use with the open wallet and the passphrase that the user supplied, if any.
func useWallet(command *cobra.Command, use func(w *wallet.Wallet, passphrase string) error) error {
	if command.Flags().Changed(closedAccountFlag) {
		return useClosedAccount(command, use)
	}
	if isHost(command) {
		return buildUsageError("the directory holds a host of many wallets, expected one wallet; use the routes of 'wallet serve'")
	}
	return useOpened(command, wallet.Open, func(w *wallet.Wallet, passphrase string) error {
		return reportUnfinishedRestore(command, w, use(w, passphrase))
	})
}

// walletOrHost is a *wallet.Wallet or a *wallet.Host.
type walletOrHost interface {
	SetPassphrase(passphrase string) error
	WriteBackup(ctx context.Context, output io.Writer, options wallet.BackupOptions) error
}

// useWalletOrHost is useWallet for a command that also works on a host.
func useWalletOrHost(command *cobra.Command, use func(opened walletOrHost, passphrase string) error) error {
	if isHost(command) {
		return useOpened(command, wallet.OpenHost, func(host *wallet.Host, passphrase string) error { return use(host, passphrase) })
	}
	return useWallet(command, func(w *wallet.Wallet, passphrase string) error { return use(w, passphrase) })
}

// isHost reports whether command acts on a whole host. It leaves any error to the call that opens the directory.
func isHost(command *cobra.Command) bool {
	directory, err := getDirectory(command)
	if err == nil {
		_, err = os.Stat(filepath.Join(directory, walletstore.HostKeyFileName))
	}
	return err == nil && !command.Flags().Changed(closedAccountFlag)
}

func useOpened[Opened io.Closer](command *cobra.Command, open func(context.Context, string, wallet.Options) (Opened, error),
	use func(opened Opened, passphrase string) error,
) error {
	directory, err := getDirectory(command)
	if err != nil {
		return err
	}
	var opened Opened
	assignNewFiles := trackNewFiles(directory)
	passphrase, err := runWithPassphrase(command, func(passphrase string) (err error) {
		options := wallet.Options{Passphrase: passphrase, KeyCache: &wallet.KeyCache{}}
		opened, err = open(command.Context(), directory, options)
		isUnwritable := errors.Is(err, syscall.EROFS) || errors.Is(err, os.ErrPermission)
		if isUnwritable && slices.Contains(readingCommands, command.Name()) {
			options.IsReadOnly = true
			opened, err = open(command.Context(), directory, options)
		}
		return err
	})
	if errors.Is(err, wallet.ErrNotExist) {
		return fmt.Errorf("%w; pass --%s, or create one with 'lodestone wallet init'", err, directoryFlag)
	} else if errors.Is(err, syscall.EROFS) {
		return fmt.Errorf("%w; 'balance', 'history' and 'backup' work there; to change the wallet, "+
			"copy the directory to a writable disk, and run 'confirm-move' on the copy", err)
	} else if err != nil {
		return err
	}
	err = use(opened, passphrase)
	closeErr := cmp.Or(opened.Close(), assignNewFiles())
	if err == nil && closeErr != nil && slices.Contains(reportingCommands, command.Name()) {
		printWarning(command, fmt.Errorf("the result is stored, but closing the wallet failed: %w", closeErr))
		return nil
	}
	return cmp.Or(err, closeErr)
}

// readingCommands also work on a directory that they cannot write.
var readingCommands = []string{"balance", "list", "history", "backup", "export-watch-only"}

// reportingCommands store that they have reported their result. A failure after that would lead the user to a rerun, which is a new request.
var reportingCommands = []string{"send", "resend", "mint", "receive", "cancel", "resume"}

// printWarning ignores a failed write, since the command's result does not depend on it.
func printWarning(command *cobra.Command, warning error) {
	if cli.IsJSON(command) {
		_ = cli.WriteJSON(command.ErrOrStderr(), map[string]string{"warning": warning.Error()})
	} else {
		command.PrintErrf("lodestone: warning: %v\n", warning)
	}
}

func addWalletFlags(command *cobra.Command) {
	command.PersistentFlags().String(directoryFlag, "", "wallet `directory` (default $"+directoryVariable+", or lodestone/wallet in the user's local configuration directory)")
	command.PersistentFlags().String(passphraseFileFlag, "", "`file` that holds the passphrase (default $"+passphraseVariable+", or a prompt)")
	_ = command.MarkPersistentFlagDirname(directoryFlag) // It fails only for an unknown flag.
}

func getDirectory(command *cobra.Command) (string, error) {
	if command.Flags().Changed(directoryFlag) && getString(command, directoryFlag) == "" {
		return "", buildUsageError("--%s is empty", directoryFlag)
	}
	if directory := cmp.Or(getString(command, directoryFlag), os.Getenv(directoryVariable)); directory != "" {
		return directory, nil
	}
	directory, warning, err := findDefaultDirectory()
	if err != nil {
		return "", buildUsageError("no default wallet directory (%w); pass --%s", err, directoryFlag)
	}
	if warning != nil {
		printWarning(command, warning)
	}
	return directory, command.Flags().Set(directoryFlag, directory) // A later call then repeats no warning.
}

// callWithTimeout calls call with request under the command's context and its --timeout.
func callWithTimeout[Request, Result any](command *cobra.Command, call func(context.Context, Request) (Result, error), request Request) (Result, error) {
	ctx := command.Context()
	if timeout := getTimeout(command); timeout < 0 {
		return *new(Result), buildUsageError("--%s is %v, expected a positive duration", timeoutFlag, timeout)
	} else if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	return call(ctx, request)
}

// loadFleetFlag returns the fleet of --fleet, or nil without that flag.
func loadFleetFlag(command *cobra.Command) (*fleet.Fleet, error) {
	if !command.Flags().Changed(fleetFlag) {
		return nil, nil
	}
	path := getString(command, fleetFlag)
	return textinput.ReadInterruptibly(command.Context(), func() (*fleet.Fleet, error) { return fleet.Load(path) })
}
