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
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a local fleet's servers in the background",
		Long: `Start each server of the fleet directory that is not running, and wait until it
serves. If the directory is missing or empty, create a fleet there first. Each
server logs to server-NN/server.log and runs until 'fleet down'.

Exit codes: 0 serving; 1 a server exited; 2 usage; 3 started, but not serving
within --timeout; 7 invalid fleet file.`,
		Example: "  lodestone fleet up\n  lodestone fleet up --dir lodestone-fleet --server 7",
		RunE: func(command *cobra.Command, _ []string) error {
			options := localfleet.Options{Detach: true}
			local, err := localfleet.Open(selection.directory, options)
			if errors.Is(err, fs.ErrNotExist) && len(selection.servers) == 0 {
				local, err = localfleet.Create(selection.directory, options)
			}
			if err != nil {
				return servercmd.ClassifyError(err)
			}
			if err := startServers(command.Context(), local, selection.servers, timeout); err != nil {
				return fmt.Errorf("%w; 'lodestone fleet down --dir %s' stops the running servers", err, selection.directory)
			}
			result := describeFleet(local)
			result["running_count"] = countRunningServers(local)
			return cli.PrintResult(command, result, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "%d of %d servers are running\n", result["running_count"], fleet.ServerCount)
				writeFleetPaths(text, local)
			})
		},
	}
	selection.addFlags(command)
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "how long to wait until the servers serve")
	return command
}

func startServers(ctx context.Context, local *localfleet.Fleet, servers []int, timeout time.Duration) error {
	if err := local.Start(servers...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := local.WaitUntilServing(ctx, servers...)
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
		Long: `Stop the running servers of the fleet directory and wait for their exit. Their
data stays, and 'fleet up' starts them again.

Exit codes: 0 stopped, or not running; 1 no such fleet, or a server did not exit or
runs in another container; 2 usage; 7 invalid fleet file.`,
		Example: "  lodestone fleet down\n  lodestone fleet down --dir lodestone-fleet --server 7",
		RunE: func(command *cobra.Command, _ []string) error {
			local, err := localfleet.Open(selection.directory, localfleet.Options{})
			if err != nil {
				return explainLoadError(err)
			}
			initialCount := countRunningServers(local)
			if err := local.Stop(selection.servers...); err != nil {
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
