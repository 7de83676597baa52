// Package relaycmd holds the commands with which an operator runs separate relays.
package relaycmd

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/cli/servercmd"
	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/fileowner"
	"example.com/lodestone/internal/relaydir"
	"example.com/lodestone/internal/serverdir"
)

const defaultDirectory = "/var/lib/lodestone-relay"

// NewCommand returns the relay command group.
func NewCommand() *cobra.Command {
	group := cli.NewGroupCommand("relay", "Run a relay that takes repair traffic off a server",
		newInitCommand(), newRunCommand())
	group.Example = "  lodestone relay run --dir " + defaultDirectory
	return group
}

func addDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "dir", defaultDirectory, "relay `directory`, with its key and certificate")
	_ = command.MarkFlagDirname("dir")
}

func newInitCommand() *cobra.Command {
	var directory, ip, statusAddress string
	var port uint16
	command := &cobra.Command{
		Use:   "init --ip ADDRESS",
		Short: "Generate this relay's key",
		Long: `Generate this relay's private key in DIR/relay-key.toml, and its public half in
DIR/relay.toml. Pass relay.toml to 'lodestone server certify' on your server.
If only relay-key.toml exists, keep it and write its public half.

Exit codes: 0 created; 1 relay.toml exists, or a file cannot be read or written;
2 usage, or an invalid address or key file.`,
		Example: "  lodestone relay init --dir " + defaultDirectory + " --ip 192.0.2.17",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			addresses := fleet.BuildAddresses(ip, int(port))
			_, err := relaydir.Create(directory, addresses.Address, cmp.Or(statusAddress, addresses.StatusAddress))
			if errors.Is(err, fleet.ErrInvalid) {
				return cli.WithExitCode(cli.ExitUsage, err)
			} else if err != nil {
				return err
			}
			privatePath := filepath.Join(directory, relaydir.KeyFileName)
			publicPath := filepath.Join(directory, relaydir.PublicFileName)
			result := map[string]string{"private_file": privatePath, "public_file": publicPath}
			return cli.PrintResult(command, result, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "Private key: %s (never share it)\n", privatePath)
				fmt.Fprintf(text, "Public half: %s (pass it to 'lodestone server certify')\n", publicPath)
			})
		},
	}
	addDirectoryFlag(command, &directory)
	command.Flags().StringVar(&ip, "ip", "", "IP `address` at which wallets reach this relay")
	command.Flags().Uint16Var(&port, "port", fleet.DefaultPort, "UDP `port` for wallets")
	command.Flags().StringVar(&statusAddress, "status-address", "", "`IP:port` for status and metrics, if not IP:PORT+2")
	_ = command.MarkFlagRequired("ip")
	return command
}

func newRunCommand() *cobra.Command {
	var directory, fleetPath, listenHost string
	var isVerbose bool
	command := &cobra.Command{
		Use:   "run",
		Short: "Serve wallets' subscriptions and repairs until SIGINT or SIGTERM",
		Long: `Run the relay whose key is in DIR, under the certificate in
DIR/relay-certificate.toml. It links to all 25 servers, and the server that
signed the certificate then refers wallets to it. It holds no coin, so you may
start or kill it at any time. It follows a replaced certificate and fleet file.
Logs go to standard error as key=value lines, or as JSON lines with --json.

Exit codes: 0 stopped by a signal; 1 a file is missing or a port is in use;
2 usage; 7 invalid fleet file or key, or the certificate is invalid, has expired
or is of a replaced server; 8 already running.`,
		Example: "  lodestone relay run --dir " + defaultDirectory + " --listen-host 0.0.0.0",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options := daemon.RelayOptions{
				Directory: directory, FleetPath: cmp.Or(fleetPath, filepath.Join(directory, serverdir.FleetFileName)),
				LoadCertificate: func() (*fleet.RelayCertificate, error) {
					return fleet.LoadRelayCertificate(filepath.Join(directory, relaydir.CertificateFileName))
				},
			}
			if listenHost != "" {
				options.ListenIP, err = netip.ParseAddr(listenHost)
			}
			if err != nil {
				return cli.WithExitCode(cli.ExitUsage,
					fmt.Errorf("--listen-host is %.80q, expected an IP address", listenHost))
			}
			options.Logger = cli.StartServiceLog(command, isVerbose)
			return servercmd.ClassifyError(runRelay(command, options))
		},
	}
	addDirectoryFlag(command, &directory)
	command.Flags().StringVar(&fleetPath, "fleet", "", "fleet `file` (default DIR/fleet.toml)")
	command.Flags().StringVar(&listenHost, "listen-host", "",
		"local IP `address` to bind, such as 0.0.0.0 behind NAT (default: that in the certificate)")
	command.Flags().BoolVarP(&isVerbose, "verbose", "v", false, "also log failed connections to servers")
	return command
}

// runRelay completes options from their files, and runs the relay as the owner of its directory.
func runRelay(command *cobra.Command, options daemon.RelayOptions) (err error) {
	options.Key, err = fleet.LoadRelayKey(filepath.Join(options.Directory, relaydir.KeyFileName))
	if err != nil {
		return err
	}
	options.Fleet, err = fleet.Load(options.FleetPath)
	if err != nil {
		return err
	}
	if err := fileowner.Find(options.Directory).Assume(); err != nil {
		return err
	}
	return daemon.RunRelay(command.Context(), options)
}
