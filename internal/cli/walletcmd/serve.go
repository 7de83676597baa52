package walletcmd

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/walletapi"
	"example.com/lodestone/wallet"
)

const (
	tokenFileName        = "api.token"
	metricsTokenFileName = "metrics.token"
	backupTokenFileName  = "backup.token"
)

type serveFlags struct {
	address string
	files   walletapi.CredentialFiles
	options walletapi.Options
}

func newServeCommand() *cobra.Command {
	var flags serveFlags
	command := &cobra.Command{
		Use:   "serve",
		Short: "Serve the wallet over HTTP and repair it in the background",
		Long: `Serve the wallet's JSON API until SIGINT or SIGTERM. Meanwhile finish pending
transfers, notice claimed payments and repair fractured coins. The wallet stays
locked, so of the other commands only 'backup', 'events', 'transfer' and 'mint --account' work.

Each request needs the header 'Authorization: Bearer TOKEN', with the token from
the token file. GET /openapi.yaml describes the routes.

In a directory from 'wallet init --hosted', that token is the administrator's. It creates
wallets, each with a token of its own and with its routes under /wallets/ID.

After 'wallet move-to-database', pass --database. Of several daemons on one database, each with
its own directory, one serves and the others stand by. GET /readyz shows which.`,
		Example: "  lodestone wallet serve --dir payer\n" +
			"  lodestone wallet serve --listen 0.0.0.0:7480 --allow-host wallet.example.net --tls-cert cert.pem --tls-key key.pem",
		Args: cobra.NoArgs,
		RunE: mapErrors(func(command *cobra.Command, _ []string) error {
			if err := flags.checkTLS(); err != nil {
				return err
			}
			flags.options.Logger = cli.StartServiceLog(command, false)
			slog.SetDefault(flags.options.Logger) // Package wallet logs what it does with a replaced fleet file.
			flags.options.UpdateMemoryLimit = updateMemoryLimit
			updateMemoryLimit()
			if database, err := readDatabaseFlags(command); err != nil {
				return err
			} else if database.URL != "" {
				return flags.serveDatabase(command, database)
			}
			return useWalletOrHost(command, func(opened walletOrHost, passphrase string) error {
				flags.options.Passphrase = passphrase
				return flags.serveDirectory(command, opened)
			})
		}),
	}
	command.Flags().StringVar(&flags.address, "listen", "127.0.0.1:7480", "`host:port` to listen on; port 0 takes a free one; a host other than loopback requires TLS")
	command.Flags().StringVar(&flags.files.Token, "token-file", "", "`file` with the bearer token, created if missing (default DIR/"+tokenFileName+")")
	command.Flags().StringVar(&flags.files.MetricsToken, "metrics-token-file", "", "`file` with a bearer token for /metrics alone, created if missing (default DIR/"+metricsTokenFileName+")")
	command.Flags().StringVar(&flags.files.BackupToken, "backup-token-file", "", "`file` with a bearer token for /v1/backup alone, created if missing (default DIR/"+backupTokenFileName+")")
	command.Flags().StringSliceVar(&flags.options.AllowedHosts, "allow-host", nil, "host `names`, without a port, that clients may use besides loopback")
	command.Flags().StringVar(&flags.files.Certificate, "tls-cert", "", "PEM `file` with the TLS certificate chain")
	command.Flags().StringVar(&flags.files.Key, "tls-key", "", "PEM `file` with the TLS private key")
	command.Flags().DurationVar(&flags.options.ShutdownTimeout, "shutdown-timeout", 10*time.Second, "time that running requests get after SIGINT or SIGTERM")
	for scope, path := range map[string]*string{
		"read": &flags.files.ReadToken, "receive": &flags.files.ReceiveToken, "send": &flags.files.SendToken,
	} {
		usage := "`file` with a bearer token that has only the scope " + scope + ", created if missing"
		command.Flags().StringVar(path, scope+"-token-file", "", usage)
	}
	command.Flags().StringVar(&flags.options.MintKeyPath, "mint-key", "",
		"private mint key `file`, with which the administrator's token can mint in a host's wallets")
	addWebhookFlags(command)
	addDatabaseFlags(command)
	command.Flags().Duration(databaseLeaseFlag, wallet.DefaultLease,
		"time for which the daemon serves without reaching the database, and a standby waits after its loss")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return command
}

// checkTLS requires a valid certificate for an address other than loopback.
func (f *serveFlags) checkTLS() error {
	host, _, err := net.SplitHostPort(f.address)
	if err != nil {
		return buildUsageError("--listen is %.64q, expected host:port", f.address)
	}
	if f.files.Certificate != "" {
		if _, err := f.files.LoadCertificate(); err != nil {
			return cli.WithExitCode(cli.ExitInvalidInput, err)
		}
	} else if !walletapi.IsLoopback(host) {
		return buildUsageError("--listen is %.64q, which is not loopback; pass --tls-cert and --tls-key, because the token and payments are secrets", f.address)
	}
	return nil
}

// updateMemoryLimit sets the garbage collector's limit to 90% of the cgroup's, unless GOMEMLIMIT sets it, and returns it.
func updateMemoryLimit() int64 {
	limit, _ := memlimit.Set() // Without cgroups, it returns the current limit.
	return limit
}

func (f *serveFlags) serveDirectory(command *cobra.Command, opened walletOrHost) error {
	directory, err := getDirectory(command)
	if err != nil {
		return err
	}
	f.setDefaultPaths(directory)
	host, isHost := opened.(*wallet.Host)
	var tokens *walletapi.TokenStore
	if isHost {
		if tokens, err = walletapi.OpenTokenStore(directory); err != nil {
			return err
		}
		defer tokens.Close()
	}
	listener, err := f.listen(command)
	if err != nil {
		return err
	}
	defer listener.Close()
	closeControlSocket, err := f.openControlSocket()
	if err != nil {
		return err
	}
	defer closeControlSocket()
	if err := f.printAddress(command, listener); err != nil {
		return err
	}
	if isHost {
		tuneHostCollector()
		return walletapi.ServeHost(command.Context(), listener, host, tokens, f.options)
	}
	return walletapi.Serve(command.Context(), listener, opened.(*wallet.Wallet), f.options)
}

func (f *serveFlags) setDefaultPaths(directory string) {
	f.options.Directory = directory
	f.files.Token = cmp.Or(f.files.Token, filepath.Join(directory, tokenFileName))
	f.files.MetricsToken = cmp.Or(f.files.MetricsToken, filepath.Join(directory, metricsTokenFileName))
	f.files.BackupToken = cmp.Or(f.files.BackupToken, filepath.Join(directory, backupTokenFileName))
}

// listen loads the credentials and the webhook, and opens the socket of --listen.
func (f *serveFlags) listen(command *cobra.Command) (listener net.Listener, err error) {
	assignNewFiles := trackNewFiles(f.options.Directory)
	f.options.Credentials, err = walletapi.LoadCredentials(f.files)
	if err := cmp.Or(err, assignNewFiles()); err != nil {
		return nil, err
	}
	if f.options.MintKeyPath != "" {
		if _, err := fleet.LoadMintKey(f.options.MintKeyPath); err != nil {
			return nil, err
		}
	}
	f.options.Webhook, err = createWebhookSender(command)
	if err != nil {
		return nil, err
	}
	listener, err = net.Listen("tcp", f.address)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another address with --listen", err)
	}
	return listener, nil
}

// openControlSocket sets f.options.Control, or logs why it cannot. The caller holds the directory's lock.
func (f *serveFlags) openControlSocket() (closeSocket func(), err error) {
	assignNewFiles := trackNewFiles(f.options.Directory)
	control, err := walletapi.ListenOnControlSocket(f.options.Directory)
	f.options.Control = control
	if err != nil {
		f.options.Logger.Warn("no control socket, so 'wallet backup' cannot reach this daemon; "+
			"use POST /v1/backup, or a shorter --dir", "error", err)
		return func() {}, nil
	}
	if err := assignNewFiles(); err != nil {
		return nil, errors.Join(err, control.Close())
	}
	return func() { _ = control.Close() }, nil // The server has usually closed it.
}

func (f *serveFlags) printAddress(command *cobra.Command, listener net.Listener) error {
	url := "http://" + listener.Addr().String()
	if f.files.Certificate != "" {
		url = "https://" + listener.Addr().String()
	}
	return cli.PrintResult(command, map[string]string{"url": url, "token_file": f.files.Token}, func(text *bytes.Buffer) {
		fmt.Fprintf(text, "Serving %s on %s; the bearer token is in %s.\n", f.options.Directory, url, f.files.Token)
	})
}
