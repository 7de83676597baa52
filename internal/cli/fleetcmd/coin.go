package fleetcmd

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"strconv"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/protocol/coin"
)

func newCoinCommand() *cobra.Command {
	var flags statusFlags
	command := &cobra.Command{
		Use:   "coin ID",
		Short: "Show and explain one coin's state on every server",
		Long: `Ask the status address of each server for the coin's public state, and explain
what keeps it from moving or from passing. It needs no wallet and changes nothing.
A wallet or payment with an earlier generation holds a spent coin.

Exit codes: 0 explained, whatever the coin's condition; 3 too few servers answered
to tell; 1 no fleet file; 2 usage; 7 invalid fleet file.`,
		Example: "  lodestone fleet coin 48211 --fleet /var/lib/lodestone/fleet.toml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := strconv.ParseUint(arguments[0], 10, 32)
			if err != nil {
				return cli.WithExitCode(cli.ExitUsage, fmt.Errorf("ID is %.32q, expected 0 to %d", arguments[0], uint32(math.MaxUint32)))
			}
			description, err := flags.loadFleet(command)
			if err != nil {
				return err
			}
			status := monitor.FetchCoinStatus(command.Context(), description, coin.ID(id), flags.timeout)
			if err := command.Context().Err(); err != nil {
				return err
			}
			if status.Condition == monitor.CoinUnknown {
				err = cli.WithExitCode(cli.ExitNoQuorum, fmt.Errorf("no quorum: too few servers answered to name the owner of coin %d", id))
			}
			return cmp.Or(cli.PrintResult(command, status, func(text *bytes.Buffer) { writeCoinStatus(text, status) }), err)
		},
	}
	flags.addFlags(command)
	return command
}

func writeCoinStatus(text *bytes.Buffer, status *monitor.CoinStatus) {
	table, answers := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0), map[bool]string{false: "no", true: "yes"}
	fmt.Fprintln(table, "SERVER\tGENERATION\tOWNER\tAN\tROUND\tVOTE\tFENCED\tSTATE")
	for _, server := range status.Servers {
		if server.CoinState == nil {
			fmt.Fprintf(table, "%d\t-\t-\t-\t-\t-\t-\t%s\n", server.Server, cmp.Or(server.Error, string(server.State)))
			continue
		}
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%d\t%s\t%s\t%s\n", server.Server, server.Generation, abbreviateTag(&server.OwnerTag),
			answers[server.HasAN], server.Round, abbreviateTag(server.VoteTag), answers[server.IsFenced], server.State)
	}
	_ = table.Flush() // A bytes.Buffer accepts every write.
	fmt.Fprintf(text, "Coin %d: %s\n", status.Coin, status.Condition)
	for _, finding := range status.Explanation {
		fmt.Fprintln(text, finding)
	}
}

// abbreviateTag keeps the start of the root, and the end of the memo, in which the copies of one wallet differ.
func abbreviateTag(tag *monitor.HexTag) string {
	if tag == nil || *tag == (monitor.HexTag{}) {
		return "-"
	}
	return fmt.Sprintf("%x..%x", tag[:4], tag[len(tag)-2:])
}
