package walletcmd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/fileowner"
	"example.com/lodestone/internal/pgstore"
	"example.com/lodestone/internal/walletapi"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

const (
	databaseFlag             = "database"
	databasePasswordFileFlag = "database-password-file"
	databaseLeaseFlag        = "database-lease"
	databasePasswordVariable = "LODESTONE_DATABASE_PASSWORD"
)

func addDatabaseFlags(command *cobra.Command) {
	command.Flags().String(databaseFlag, "",
		"PostgreSQL `URL` of the host, without a password: postgres://USER@HOST/NAME")
	command.Flags().String(databasePasswordFileFlag, "",
		"`file` that holds the database's password (default $"+databasePasswordVariable+", $PGPASSWORD or ~/.pgpass)")
}

// readDatabaseFlags returns the zero value if command has no database flag set.
func readDatabaseFlags(command *cobra.Command) (options wallet.DatabaseOptions, err error) {
	flags := command.Flags()
	if !flags.Changed(databaseFlag) {
		if flags.Changed(databasePasswordFileFlag) || flags.Changed(databaseLeaseFlag) {
			return options, buildUsageError("--%s is required with the other database flags", databaseFlag)
		}
		return options, checkNotStandby(command)
	}
	options.URL, options.PasswordFile = getString(command, databaseFlag), getString(command, databasePasswordFileFlag)
	options.Password = os.Getenv(databasePasswordVariable)
	options.Lease, _ = flags.GetDuration(databaseLeaseFlag) // Only 'serve' has the flag.
	switch err := pgstore.CheckURL(options.URL); {
	case err != nil:
		return options, buildUsageError("--%s: %w", databaseFlag, err)
	case flags.Changed(databasePasswordFileFlag) && options.PasswordFile == "":
		return options, buildUsageError("--%s is empty", databasePasswordFileFlag)
	case flags.Changed(databaseLeaseFlag) && options.Lease < pgstore.MinLease:
		return options, buildUsageError("--%s is %v, expected at least %v",
			databaseLeaseFlag, options.Lease, pgstore.MinLease)
	case !isHost(command):
		return options, buildUsageError(
			"--%s needs a directory with %s and %s; copy them, or run 'wallet init --hosted'",
			databaseFlag, walletstore.HostKeyFileName, walletstore.FleetFileName)
	}
	return options, nil
}

// checkNotStandby refuses a directory with only the files that an operator copies for a standby.
func checkNotStandby(command *cobra.Command) error {
	directory, _ := getDirectory(command) // The command reports that error.
	if !isHost(command) || !walletstore.HasOnlyKeyFiles(directory) {
		return nil
	}
	return buildUsageError("%s has a host's key, and no data; for a standby, pass --%s; "+
		"if the data is lost, restore a backup or that key into a new directory", directory, databaseFlag)
}

func newMoveToDatabaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move-to-database --database URL",
		Short: "Move a host from its file to PostgreSQL",
		Long: `Copy the stopped host of --dir, with its wallets' tokens, into an empty PostgreSQL database,
and disable its file. Serve it with 'wallet serve --database URL' afterwards. The command
also creates the daemon's missing token files, which a standby needs copies of.

If it is interrupted, run it again.`,
		Example: "  lodestone wallet move-to-database --dir host --database postgres://lodestone@db/lodestone",
		Args:    cobra.NoArgs,
		RunE:    mapErrors(runMoveToDatabase),
	}
	addDatabaseFlags(command)
	return command
}

func runMoveToDatabase(command *cobra.Command, _ []string) error {
	database, err := readDatabaseFlags(command)
	if err != nil {
		return err
	} else if database.URL == "" {
		return buildUsageError("--%s is required", databaseFlag)
	}
	directory, err := getDirectory(command)
	if err != nil {
		return err
	}
	assignNewFiles := trackNewFiles(directory)
	_, err = runWithPassphrase(command, func(passphrase string) error {
		options := wallet.Options{Passphrase: passphrase, Database: database}
		return wallet.MoveHostToDatabase(command.Context(), directory, options)
	})
	for _, name := range []string{tokenFileName, metricsTokenFileName, backupTokenFileName} {
		if err == nil {
			_, err = walletapi.LoadOrCreateToken(filepath.Join(directory, name))
		}
	}
	if err := errors.Join(err, assignNewFiles()); err != nil {
		return err
	}
	return cli.PrintResult(command, map[string]string{"directory": directory}, func(text *bytes.Buffer) {
		fmt.Fprintf(text, "The host in %s is now in the database. Serve it with 'lodestone wallet serve --%s URL'.\n",
			directory, databaseFlag)
	})
}

func openHostKey(ctx context.Context, directory string, options wallet.Options) (*walletstore.HostKey, error) {
	return walletstore.OpenHostKey(ctx, walletstore.Config{
		FS: fileowner.Find(directory).NewFS(directory), Directory: directory,
		Passphrase: options.Passphrase, KeyCache: options.KeyCache,
	})
}

// keyOwner is a *wallet.Wallet, a *wallet.Host or a *walletstore.HostKey.
type keyOwner interface {
	SetPassphrase(passphrase string) error
}

// useKeyOwner is useWalletOrHost that opens only the key file of a host on PostgreSQL.
func useKeyOwner(command *cobra.Command, use func(opened keyOwner, passphrase string) error) error {
	if directory, _ := getDirectory(command); isHost(command) && walletstore.IsInDatabase(directory) {
		return useOpened(command, openHostKey, func(key *walletstore.HostKey, passphrase string) error {
			return use(key, passphrase)
		})
	}
	return useWalletOrHost(command, func(opened walletOrHost, passphrase string) error {
		return use(opened, passphrase)
	})
}

// warnOfMissingSecrets names the files that the daemon is about to create, since another daemon's would differ.
func (f *serveFlags) warnOfMissingSecrets(command *cobra.Command) {
	for _, path := range []string{
		f.files.MetricsToken, f.files.BackupToken, f.files.ReadToken, f.files.ReceiveToken, f.files.SendToken,
		getString(command, webhookSecretFlag),
	} {
		if _, err := os.Stat(path); path != "" && errors.Is(err, fs.ErrNotExist) {
			f.options.Logger.Warn("creating a new secret; copy this file to the host's other daemons", "path", path)
		}
	}
}

// serveDatabase serves the host in database, or stands by while another daemon does.
func (f *serveFlags) serveDatabase(command *cobra.Command, database wallet.DatabaseOptions) error {
	directory, err := getDirectory(command)
	if err != nil {
		return err
	}
	f.setDefaultPaths(directory)
	if _, err := os.Stat(f.files.Token); errors.Is(err, fs.ErrNotExist) {
		return buildUsageError("%s is missing; every daemon of a host needs the same token files, "+
			"so copy them from the directory of 'wallet move-to-database'", f.files.Token)
	}
	f.warnOfMissingSecrets(command)
	options := wallet.Options{Database: database, KeyCache: &wallet.KeyCache{}}
	f.options.Passphrase, err = runWithPassphrase(command, func(passphrase string) error {
		options.Passphrase = passphrase
		key, err := openHostKey(command.Context(), directory, options)
		if err != nil {
			return err
		}
		return key.Close()
	})
	if err != nil {
		return err
	}
	listener, err := f.listen(command)
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := f.printAddress(command, listener); err != nil {
		return err
	}
	tuneHostCollector()
	return walletapi.Failover{
		Options:  f.options,
		OpenHost: func(ctx context.Context) (*wallet.Host, error) { return wallet.OpenHost(ctx, directory, options) },
		ServeHost: func(ctx context.Context, listener net.Listener, host *wallet.Host) error {
			closeControlSocket, err := f.openControlSocket()
			if err != nil {
				return err
			}
			defer closeControlSocket()
			return walletapi.ServeHost(ctx, listener, host, walletapi.NewTokenStore(host.TokenRows()), f.options)
		},
	}.Serve(command.Context(), listener)
}
