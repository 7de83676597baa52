package fleetcmd

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/serverdir"
)

const (
	watchInterval = time.Second
	clearScreen   = "\x1b[H\x1b[2J"
)

// statusFlags are those of the commands that ask the servers' status addresses.
type statusFlags struct {
	directory, fleetPath string
	timeout              time.Duration
}

func (f *statusFlags) addFlags(command *cobra.Command) {
	addDirectoryFlag(command, &f.directory)
	command.Flags().StringVar(&f.fleetPath, "fleet", "", "fleet `file` (default DIR/fleet.toml)")
	command.Flags().DurationVar(&f.timeout, "timeout", 2*time.Second, "how long to wait for each server")
}

// loadFleet also makes the context of command reach a server that runs beside the fleet file without the network.
func (f *statusFlags) loadFleet(command *cobra.Command) (*fleet.Fleet, error) {
	path := cmp.Or(f.fleetPath, filepath.Join(f.directory, serverdir.FleetFileName))
	description, err := fleet.Load(path)
	if err != nil {
		return nil, explainLoadError(err)
	}
	dataDirectory := filepath.Join(filepath.Dir(path), serverdir.DataDirectoryName)
	command.SetContext(daemon.WithLocalServer(command.Context(), description, dataDirectory))
	return description, nil
}

func newStatusCommand() *cobra.Command {
	var flags statusFlags
	var isWatching bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show every server's state and its fractured coins",
		Long: `Ask the status address of each server in the fleet file. The totals count a coin
once, on however many servers it is fractured. A fractured coin stays spendable,
and heals when its wallet is online. With --watch, repeat every second until
interrupted, and show the rate of repairs. Without it, wait up to 16 s while
servers learn which transfers they missed.

Exit codes: 0 all 25 serve, or --watch was interrupted; 5 from 14 to 24 serve, or
one is behind, or a problem is critical; 3 fewer than 14 serve;
1 no fleet file; 2 usage; 7 invalid fleet file.`,
		Example: "  lodestone fleet status\n  lodestone fleet status --fleet /var/lib/lodestone/fleet.toml --watch",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			description, err := flags.loadFleet(command)
			if err != nil {
				return err
			}
			if isWatching {
				return watchFleet(command, description, flags.timeout)
			}
			status := sampleFleet(command.Context(), description, flags.timeout)
			if err := command.Context().Err(); err != nil {
				return err
			}
			return cmp.Or(cli.PrintResult(command, status, func(text *bytes.Buffer) { writeStatus(text, status) }), checkHealth(status))
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVarP(&isWatching, "watch", "w", false, "refresh every second; with --json, print one line each time")
	return command
}

// sampleFleet returns a status of the fleet. If all servers serve, it first waits for those that are behind.
func sampleFleet(ctx context.Context, description *fleet.Fleet, timeout time.Duration) *monitor.FleetStatus {
	for deadline := time.Now().Add(monitor.ReturnDuration + watchInterval); ; time.Sleep(watchInterval / 4) {
		status := new(monitor.Sampler).Sample(ctx, description, timeout)
		if status.ServingCount < len(status.Servers) || len(status.ListServersBehind()) == 0 || time.Now().After(deadline) {
			return status
		}
	}
}

func checkServingCount(size quorum.Size, servingCount int) error {
	switch {
	case servingCount < size.PaymentQuorum():
		return cli.WithExitCode(cli.ExitNoQuorum, fmt.Errorf("no quorum: %d servers serve, expected at least %d", servingCount, size.PaymentQuorum()))
	case servingCount < int(size):
		return cli.WithExitCode(cli.ExitDegraded, fmt.Errorf("degraded: %d servers serve, expected %d", servingCount, size))
	}
	return nil
}

func checkHealth(status *monitor.FleetStatus) error {
	if err := checkServingCount(quorum.Size(len(status.Servers)), status.ServingCount); err != nil {
		return err
	}
	if len(status.ListServersBehind()) > 0 {
		return cli.WithExitCode(cli.ExitDegraded, fmt.Errorf("degraded: servers %v lack transfers that their peers have", status.ListServersBehind()))
	}
	for _, problem := range status.Problems {
		if problem.IsCritical {
			return cli.WithExitCode(cli.ExitDegraded, fmt.Errorf("degraded: %s", problem.Text))
		}
	}
	return nil
}

func watchFleet(command *cobra.Command, description *fleet.Fleet, timeout time.Duration) error {
	ctx := command.Context()
	var sampler monitor.Sampler
	for ticks := time.Tick(watchInterval); ; {
		status := sampler.Sample(ctx, description, timeout)
		if ctx.Err() != nil {
			return nil
		}
		err := cli.PrintResult(command, status, func(text *bytes.Buffer) {
			if cli.IsTerminal(command.OutOrStdout()) {
				text.WriteString(clearScreen)
			}
			writeStatus(text, status)
		})
		if err != nil {
			return err
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// writeStatus puts the summary last, where it stays visible in a short terminal.
func writeStatus(text *bytes.Buffer, status *monitor.FleetStatus) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SERVER\tADDRESS\tSTATE\tCOINS\tFRACTURED\tFENCED\tPEERS\tUPTIME")
	for _, server := range status.Servers {
		state := string(server.State)
		if server.State == monitor.StateCatchUp {
			state += fmt.Sprintf(" %d%%", int(100*server.CatchUpProgress))
		}
		if server.State == monitor.StateUnreachable {
			fmt.Fprintf(table, "%d\t%s\t%s\t-\t-\t-\t-\t(%s)\n", server.Server, server.Address, state, server.Error)
			continue
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%d\t%d\t%d\t%v\n", server.Server, server.Address, state,
			server.Coins, server.FracturedCoins, server.FencedCoins, server.LivePeers, roundSeconds(server.UptimeSeconds))
	}
	_ = table.Flush() // A bytes.Buffer accepts every write.
	writeRelays(text, status)
	for _, problem := range status.Problems {
		fmt.Fprintln(text, problem.Text)
	}
	bound := ""
	if !status.IsComplete {
		bound = "at least "
	}
	fmt.Fprintf(text, "%d of %d serving; %s%d fractured, %d fenced", status.ServingCount, len(status.Servers), bound, status.FracturedCoins, status.FencedCoins)
	if status.HealRate > 0 {
		fmt.Fprintf(text, "; healing %.0f/s", status.HealRate)
	}
	text.WriteString("\n")
}

// writeRelays writes nothing for a fleet without separate relays.
func writeRelays(text *bytes.Buffer, status *monitor.FleetStatus) {
	table, header := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0), "SERVER\tRELAY\tSTATE\tSUBSCRIBERS\tLINKS\tEXPIRY\n"
	for _, server := range status.Servers {
		for _, relay := range server.Relays {
			fmt.Fprintf(table, "%s%d\t%v\t%s\t%d\t%d\t%s\n", header, server.Server, relay.Address, relay.GetState(),
				relay.Subscribers, relay.LinkedServers, relay.Expiry.Format(time.DateOnly))
			header = ""
		}
	}
	_ = table.Flush() // A bytes.Buffer accepts every write.
}

func roundSeconds(seconds float64) time.Duration {
	return time.Duration(math.Ceil(seconds)) * time.Second
}
