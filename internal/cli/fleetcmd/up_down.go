package fleetcmd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/cli/servercmd"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/wire"
)

// stopCheckTimeout is how long 'fleet down' waits for an answer from servers that should have stopped.
const stopCheckTimeout = time.Second

// selectionFlags selects servers of a local fleet.
type selectionFlags struct {
	directory string
	servers   []int
}

func (s *selectionFlags) addFlags(command *cobra.Command) {
	addDirectoryFlag(command, &s.directory)
	command.Flags().IntSliceVar(&s.servers, "server", nil, "only these comma-separated `indexes`, from 0 to 24")
	command.Args = cobra.MatchAll(cobra.NoArgs, func(*cobra.Command, []string) error {
		s.servers = slices.Compact(slices.Sorted(slices.Values(s.servers)))
		for _, server := range s.servers {
			if server < 0 || server >= fleet.ServerCount {
				return fmt.Errorf("--server is %d, expected 0 to %d", server, fleet.ServerCount-1)
			}
		}
		return nil
	})
}

func countRunningServers(local *localfleet.Fleet) (runningCount int) {
	for server := range fleet.ServerCount {
		if local.IsRunning(server) {
			runningCount++
		}
	}
	return runningCount
}

func newUpCommand() *cobra.Command {
	var selection selectionFlags
	var timeout time.Duration
	var relayCount int
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a local fleet's servers in the background",
		Long: `Start each server of the fleet directory that is not running, and wait until it
serves. If the directory is missing or empty, create a fleet there first. Each
server logs to server-NN/server.log and runs until 'fleet down'.

With --relays, also start or stop relays until each server has that many, and
wait until they are ready. They log to relays/NN-K/relay.log.

Exit codes: 0 serving; 1 a process exited; 2 usage; 3 started, but not serving
within --timeout; 7 invalid fleet file.`,
		Example: "  lodestone fleet up\n  lodestone fleet up --dir lodestone-fleet --server 7",
		RunE: func(command *cobra.Command, _ []string) error {
			if relayCount < 0 || relayCount > wire.MaxRelaysPerServer {
				return cli.WithExitCode(cli.ExitUsage,
					fmt.Errorf("--relays is %d, expected 0 to %d", relayCount, wire.MaxRelaysPerServer))
			}
			options := localfleet.Options{Detach: true}
			local, err := localfleet.Open(selection.directory, options)
			if errors.Is(err, fs.ErrNotExist) && len(selection.servers) == 0 {
				local, err = localfleet.Create(selection.directory, options)
			}
			if err != nil {
				return servercmd.ClassifyError(err)
			}
			err = startServers(command.Context(), local, selection.servers, timeout)
			if err == nil && command.Flags().Changed("relays") {
				err = setRelayCount(command.Context(), local, selection.servers, relayCount, timeout)
			}
			if err != nil {
				return fmt.Errorf("%w; 'lodestone fleet down --dir %s' stops the running servers", err, selection.directory)
			}
			result := describeFleet(local)
			result["running_count"] = countRunningServers(local)
			runningRelayCount := countRunningRelays(local)
			if runningRelayCount > 0 {
				result["relay_count"] = runningRelayCount
			}
			return cli.PrintResult(command, result, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "%d of %d servers are running\n", result["running_count"], fleet.ServerCount)
				if runningRelayCount > 0 {
					fmt.Fprintf(text, "Running relays: %d\n", runningRelayCount)
				}
				writeFleetPaths(text, local)
			})
		},
	}
	selection.addFlags(command)
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "how long to wait until the servers serve")
	command.Flags().IntVar(&relayCount, "relays", 0, "`number` of separate relays for each server, up to 8")
	return command
}

func startServers(ctx context.Context, local *localfleet.Fleet, servers []int, timeout time.Duration) error {
	if err := local.Start(servers...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return classifyWaitError(local.WaitUntilServing(ctx, servers...))
}

// setRelayCount starts and stops relays until each of servers has relayCount.
func setRelayCount(
	ctx context.Context, local *localfleet.Fleet, servers []int, relayCount int, timeout time.Duration,
) error {
	relays := localfleet.ListRelays(servers, 0, relayCount)
	if err := local.StopRelays(localfleet.ListRelays(servers, relayCount, wire.MaxRelaysPerServer)...); err != nil {
		return err
	}
	if err := local.StartRelays(relays...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return classifyWaitError(local.WaitUntilReady(ctx, relays...))
}

func countRunningRelays(local *localfleet.Fleet) (runningCount int) {
	for _, relay := range localfleet.ListAllRelays(nil) {
		if local.IsRelayRunning(relay) {
			runningCount++
		}
	}
	return runningCount
}

func classifyWaitError(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return cli.WithExitCode(cli.ExitNoQuorum, err)
	}
	return err
}

func newDownCommand() *cobra.Command {
	var selection selectionFlags
	command := &cobra.Command{
		Use:   "down",
		Short: "Stop a local fleet's servers",
		Long: `Stop the running servers of the fleet directory and their relays, and wait for
their exit. Their data stays, and 'fleet up' starts them again.

Exit codes: 0 stopped, or not running; 1 no such fleet, or a server did not exit or
runs in another container; 2 usage; 7 invalid fleet file.`,
		Example: "  lodestone fleet down\n  lodestone fleet down --dir lodestone-fleet --server 7",
		RunE: func(command *cobra.Command, _ []string) error {
			local, err := localfleet.Open(selection.directory, localfleet.Options{})
			if err != nil {
				return explainLoadError(err)
			}
			initialCount := countRunningServers(local)
			relayError := local.StopRelays(localfleet.ListAllRelays(selection.servers)...)
			if err := errors.Join(local.Stop(selection.servers...), relayError); err != nil {
				return err
			}
			for _, server := range monitor.FetchSummaries(command.Context(), local.Description, stopCheckTimeout) {
				if server.State != monitor.StateUnreachable && (len(selection.servers) == 0 || slices.Contains(selection.servers, server.Server)) {
					return fmt.Errorf("server %d still answers at %s, but no process is registered in %s; "+
						"it runs from another directory or machine, or from an earlier release: stop it with the binary that started it",
						server.Server, server.StatusAddress, local.GetDataDirectory(server.Server))
				}
			}
			runningCount := countRunningServers(local)
			return cli.PrintResult(command, map[string]int{"stopped_count": initialCount - runningCount, "running_count": runningCount}, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "Stopped %d; %d of %d servers are running\n", initialCount-runningCount, runningCount, fleet.ServerCount)
			})
		},
	}
	selection.addFlags(command)
	return command
}
