package fleetcmd

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/monitor"
)

func newFencedCommand() *cobra.Command {
	var flags statusFlags
	var limit uint32
	command := &cobra.Command{
		Use:   "fenced",
		Short: "List the IDs of fenced coins",
		Long: `List each coin that is fenced on a serving server, with those servers, in order
of ID. 'fleet coin' explains one of them.

Exit codes: 0 all 25 servers answered; 5 from 14 to 24 did; 3 fewer did;
1 no fleet file; 2 usage; 7 invalid fleet file.`,
		Example: "  lodestone fleet fenced --fleet /var/lib/lodestone/fleet.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			description, err := flags.loadFleet(command)
			if err != nil {
				return err
			}
			status := monitor.FetchFencedStatus(command.Context(), description, int(limit), flags.timeout)
			if err := command.Context().Err(); err != nil {
				return err
			}
			err = cli.PrintResult(command, status, func(text *bytes.Buffer) {
				for _, fenced := range status.Coins {
					fmt.Fprintf(text, "%d on servers %v\n", fenced.Coin, fenced.Servers)
				}
				fmt.Fprintf(text, "Listed %d of %d fenced coins\n", len(status.Coins), status.FencedCoins)
				if len(status.MissingServers) > 0 {
					fmt.Fprintf(text, "The coins of servers %v are unknown\n", status.MissingServers)
				}
			})
			return cmp.Or(err, checkServingCount(description.Size(), len(description.Servers)-len(status.MissingServers)))
		},
	}
	flags.addFlags(command)
	command.Flags().Uint32Var(&limit, "limit", 1000, "largest `number` of coins to list")
	return command
}
