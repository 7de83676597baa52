package fleetcmd

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/localfleet"
)

func newInitCommand() *cobra.Command {
	var directory string
	var hosts []string
	var port uint16
	var values valueFlags
	command := &cobra.Command{
		Use:   "init",
		Short: "Create all keys and files of a fleet that one party operates",
		Long: `Create fleet.toml, mint-key.toml, the directories server-00 to server-24, and
the operator keys in operators/, which belong on no server and in no rehearsal.
The servers use free loopback ports, or with --hosts one machine each: copy each
server directory to its machine. Independent operators use 'server init' and
'fleet assemble' instead, so that nobody sees another's private key.
Without --unit, every coin is worth 1 until a succession adds one.

Exit codes: 0 created; 1 the directory is not empty or not writable; 2 usage.`,
		Example: "  lodestone fleet init --dir lodestone-fleet\n  lodestone fleet init --hosts \"$(seq -s, -f 'server%g.example.net' 0 24)\"",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			addresses, err := buildAddresses(hosts, int(port), command.Flags().Changed("port"))
			if err != nil {
				return err
			}
			var options localfleet.Options
			options.Unit, options.Denominations, err = values.parseValues(command, fleet.Unit{})
			if err != nil {
				return err
			}
			created, err := localfleet.CreateAt(directory, addresses, options)
			if errors.Is(err, fleet.ErrInvalid) {
				return cli.WithExitCode(cli.ExitUsage, err)
			} else if err != nil {
				return err
			}
			return cli.PrintResult(command, describeFleet(created), func(text *bytes.Buffer) {
				fmt.Fprintf(text, "Created fleet %x\n", created.Description.ID)
				writeFleetPaths(text, created)
			})
		},
	}
	addDirectoryFlag(command, &directory)
	values.addFlags(command)
	command.Flags().StringSliceVar(&hosts, "hosts", nil, "25 comma-separated host names or IP addresses")
	command.Flags().Uint16Var(&port, "port", fleet.DefaultPort, "first of 3 ports on each of --hosts; without --hosts, first of 75 loopback ports, free ones if omitted")
	return command
}

func buildAddresses(hosts []string, port int, hasPort bool) (addresses []fleet.Addresses, err error) {
	switch {
	case len(hosts) > 0:
		for _, host := range hosts {
			addresses = append(addresses, fleet.BuildAddresses(strings.TrimSpace(host), port))
		}
		return addresses, nil
	case hasPort:
		return localfleet.BuildLoopbackAddresses(port), nil
	default:
		return localfleet.FindFreeAddresses()
	}
}

func describeFleet(local *localfleet.Fleet) map[string]any {
	return map[string]any{
		"fleet": fmt.Sprintf("%x", local.Description.ID), "fleet_file": local.GetFleetPath(),
		"mint_key_file": local.GetMintKeyPath(), "status_page": getStatusPage(local),
	}
}

func getStatusPage(local *localfleet.Fleet) string {
	return "http://" + local.Description.Servers[0].StatusAddress + "/"
}

func writeFleetPaths(text *bytes.Buffer, local *localfleet.Fleet) {
	fmt.Fprintf(text, "Fleet file:  %s\nMint key:    %s\nStatus page: %s\n", local.GetFleetPath(), local.GetMintKeyPath(), getStatusPage(local))
}
