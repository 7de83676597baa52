package servercmd

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/serverdir"
)

func newInitCommand() *cobra.Command {
	var paths pathFlags
	var host, operatorPublicPath string
	var port uint16
	var overrides fleet.Addresses
	command := &cobra.Command{
		Use:   "init --host HOST --operator-public FILE",
		Short: "Generate this server's identity",
		Long: `Generate this server's private keys in DIR/identity.toml, and their public half
in DIR/server.toml. Send only server.toml to whoever runs 'fleet assemble'.
It also names the operator's key, from 'fleet operator-key' on another machine.
If only identity.toml exists, keep it and write its public half.

Exit codes: 0 created; 1 server.toml exists, or a file cannot be read or written;
2 usage; 7 the operator's file is invalid or private.`,
		Example: "  lodestone server init --dir /var/lib/lodestone --host server7.example.net " +
			"--operator-public operator-public.toml",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			addresses := fleet.BuildAddresses(host, int(port))
			addresses.StatusAddress = cmp.Or(overrides.StatusAddress, addresses.StatusAddress)
			addresses.PeerAddress = cmp.Or(overrides.PeerAddress, addresses.PeerAddress)
			operatorKey, err := fleet.LoadOperatorPublicKey(operatorPublicPath)
			if err != nil {
				return ClassifyError(err)
			}
			err = serverdir.Create(paths.directory, fleet.GenerateIdentity(), addresses, operatorKey)
			if errors.Is(err, fleet.ErrInvalid) {
				return cli.WithExitCode(cli.ExitUsage, err)
			} else if err != nil {
				return err
			}
			return PrintKeyFiles(command, filepath.Join(paths.directory, serverdir.IdentityFileName), filepath.Join(paths.directory, serverdir.PublicFileName))
		},
	}
	paths.addDirectoryFlag(command)
	command.Flags().StringVar(&host, "host", "", "host name or IP `address` at which others reach this server")
	command.Flags().Uint16Var(&port, "port", fleet.DefaultPort, "`port` for wallets; peers use the next, and status the one after")
	command.Flags().StringVar(&overrides.PeerAddress, "peer-address", "", "`host:port` for peers, if not HOST:PORT+1")
	command.Flags().StringVar(&overrides.StatusAddress, "status-address", "", "`host:port` for status and metrics, if not HOST:PORT+2")
	command.Flags().StringVar(&operatorPublicPath, "operator-public", "", "`file` with the operator key's public half")
	_ = command.MarkFlagRequired("host")
	_ = command.MarkFlagRequired("operator-public")
	return command
}

// PrintKeyFiles prints the result of a command that generated a key pair.
func PrintKeyFiles(command *cobra.Command, privatePath, publicPath string) error {
	return cli.PrintResult(command, map[string]string{"private_file": privatePath, "public_file": publicPath}, func(text *bytes.Buffer) {
		fmt.Fprintf(text, "Private key: %s (back it up; never share it)\nPublic half: %s (send it to whoever assembles the fleet)\n", privatePath, publicPath)
	})
}
