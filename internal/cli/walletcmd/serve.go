package walletcmd

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/textinput"
	"example.com/lodestone/internal/walletapi"
	"example.com/lodestone/wallet"
)

const (
	tokenFileName        = "api.token"
	metricsTokenFileName = "metrics.token"
	backupTokenFileName  = "backup.token"
	maxPEMFileSize       = 1 << 20
)

type serveFlags struct {
	address, tokenPath, metricsTokenPath, backupTokenPath, certificatePath, keyPath string
	options                                                                         walletapi.Options
}

func newServeCommand() *cobra.Command {
	var flags serveFlags
	command := &cobra.Command{
		Use:   "serve",
		Short: "Serve the wallet over HTTP and repair it in the background",
		Long: `Serve the wallet's JSON API until SIGINT or SIGTERM. Meanwhile finish pending
transfers, notice claimed payments and repair fractured coins. The wallet stays
locked, so of the other commands only 'backup' works.

Each request needs the header 'Authorization: Bearer TOKEN', with the token from
the token file. GET /openapi.yaml describes the routes.

In a directory from 'wallet init --hosted', that token is the administrator's. It creates
wallets, each with a token of its own and with its routes under /wallets/ID.`,
		Example: "  lodestone wallet serve --dir payer\n" +
			"  lodestone wallet serve --listen 0.0.0.0:7480 --allow-host wallet.example.net --tls-cert cert.pem --tls-key key.pem",
		Args: cobra.NoArgs,
		RunE: mapErrors(func(command *cobra.Command, _ []string) error {
			if err := flags.loadTLS(); err != nil {
				return err
			}
			flags.options.Logger = cli.StartServiceLog(command, false)
			slog.SetDefault(flags.options.Logger) // Package wallet logs what it does with a replaced fleet file.
			return useWalletOrHost(command, func(opened walletOrHost, passphrase string) error {
				flags.options.Passphrase = passphrase
				return flags.serveDirectory(command, opened)
			})
		}),
	}
	command.Flags().StringVar(&flags.address, "listen", "127.0.0.1:7480", "`host:port` to listen on; port 0 takes a free one; a host other than loopback requires TLS")
	command.Flags().StringVar(&flags.tokenPath, "token-file", "", "`file` with the bearer token, created if missing (default DIR/"+tokenFileName+")")
	command.Flags().StringVar(&flags.metricsTokenPath, "metrics-token-file", "", "`file` with a bearer token for /metrics alone, created if missing (default DIR/"+metricsTokenFileName+")")
	command.Flags().StringVar(&flags.backupTokenPath, "backup-token-file", "", "`file` with a bearer token for /v1/backup alone, created if missing (default DIR/"+backupTokenFileName+")")
	command.Flags().StringSliceVar(&flags.options.AllowedHosts, "allow-host", nil, "host `names`, without a port, that clients may use besides loopback")
	command.Flags().StringVar(&flags.certificatePath, "tls-cert", "", "PEM `file` with the TLS certificate chain")
	command.Flags().StringVar(&flags.keyPath, "tls-key", "", "PEM `file` with the TLS private key")
	command.Flags().DurationVar(&flags.options.ShutdownTimeout, "shutdown-timeout", 10*time.Second, "time that running requests get after SIGINT or SIGTERM")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return command
}

// loadTLS sets options.TLS, which an address other than loopback requires.
func (f *serveFlags) loadTLS() error {
	host, _, err := net.SplitHostPort(f.address)
	if err != nil {
		return buildUsageError("--listen is %.64q, expected host:port", f.address)
	}
	if f.certificatePath != "" {
		certificate, err := loadCertificate(f.certificatePath, f.keyPath)
		if err != nil {
			return cli.WithExitCode(cli.ExitInvalidInput, fmt.Errorf("load --tls-cert and --tls-key: %w", err))
		}
		f.options.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	} else if !walletapi.IsLoopback(host) {
		return buildUsageError("--listen is %.64q, which is not loopback; pass --tls-cert and --tls-key, because the token and payments are secrets", f.address)
	}
	return nil
}

func loadCertificate(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, certificateErr := textinput.ReadFile(certificatePath, maxPEMFileSize)
	key, keyErr := textinput.ReadFile(keyPath, maxPEMFileSize)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

func (f *serveFlags) serveDirectory(command *cobra.Command, opened walletOrHost) error {
	directory, err := getDirectory(command)
	if err != nil {
		return err
	}
	assignNewFiles := trackNewFiles(directory)
	tokenPath := cmp.Or(f.tokenPath, filepath.Join(directory, tokenFileName))
	if f.options.Token, err = walletapi.LoadOrCreateToken(tokenPath); err != nil {
		return err
	}
	if f.options.MetricsToken, err = walletapi.LoadOrCreateToken(cmp.Or(f.metricsTokenPath, filepath.Join(directory, metricsTokenFileName))); err != nil {
		return err
	}
	if f.options.BackupToken, err = walletapi.LoadOrCreateToken(cmp.Or(f.backupTokenPath, filepath.Join(directory, backupTokenFileName))); err != nil {
		return err
	}
	host, isHost := opened.(*wallet.Host)
	var tokens *walletapi.TokenStore
	if isHost {
		if tokens, err = walletapi.OpenTokenStore(directory); err != nil {
			return err
		}
		defer tokens.Close()
	}
	listener, err := net.Listen("tcp", f.address)
	if err != nil {
		return fmt.Errorf("%w; choose another address with --listen", err)
	}
	defer listener.Close()
	if f.options.Control, err = walletapi.ListenOnControlSocket(directory); err != nil {
		f.options.Logger.Warn("no control socket, so 'wallet backup' cannot reach this daemon; use POST /v1/backup, or a shorter --dir", "error", err)
	} else {
		defer f.options.Control.Close()
	}
	if err := assignNewFiles(); err != nil {
		return err
	}
	url := "http://" + listener.Addr().String()
	if f.options.TLS != nil {
		url = "https://" + listener.Addr().String()
	}
	err = cli.PrintResult(command, map[string]string{"url": url, "token_file": tokenPath}, func(text *bytes.Buffer) {
		fmt.Fprintf(text, "Serving %s on %s; the bearer token is in %s.\n", directory, url, tokenPath)
	})
	if err != nil {
		return err
	}
	if isHost {
		return walletapi.ServeHost(command.Context(), listener, host, tokens, f.options)
	}
	return walletapi.Serve(command.Context(), listener, opened.(*wallet.Wallet), f.options)
}
