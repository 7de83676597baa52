package servercmd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/fleetwatch"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/serverdir"
	"example.com/lodestone/internal/vfs"
)

const (
	ignoreBoundFlag = "ignore-rollback-bound"
	statusTimeout   = 5 * time.Second
)

func newRestoreCommand() *cobra.Command {
	var paths pathFlags
	var ignoresBound bool
	command := &cobra.Command{
		Use:   "restore SNAPSHOT",
		Short: "Replace a stopped server's data with a snapshot",
		Long: `Verify SNAPSHOT and replace the server's data with it. If SNAPSHOT is the
directory of 'server snapshot --keep', use this server's newest snapshot in it.
At its next start the server catches up from its peers, and wallets repair the
coins that changed since. Run by root, it gives the files to the server's user.
SNAPSHOT may be a stopped server's data directory, and keeps its format version.

At most 6 servers may have lost state at one time. The command first asks the
fleet, and refuses if 6 others are unreachable, recovering or have fenced coins.

Exit codes: 0 restored; 1 failed, run it again; 2 usage or not confirmed;
3 too many other servers may have lost state; 7 the snapshot is damaged or of
another server, invalid or outdated fleet file, or invalid identity;
8 the server is running.`,
		Example: "  lodestone server restore --dir /var/lib/lodestone --yes /var/backups/lodestone",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, self, err := paths.loadOptions()
			if err != nil {
				return err
			}
			snapshot, dataDirectory := arguments[0], options.DataDirectory
			series, err := serverdir.SnapshotSeries{Directory: snapshot, Fleet: options.Fleet.ID, Server: self}.List()
			if err != nil {
				return err
			}
			if len(series) > 0 {
				snapshot = series[len(series)-1]
			}
			if err := fleetwatch.CheckCopy(options.Fleet, options.FleetPath, snapshot); err != nil {
				return ClassifyError(err)
			}
			if processID, err := daemon.FindProcess(dataDirectory); err == nil {
				return ClassifyError(fmt.Errorf("%w: process %d is running on %s; stop the server first", vfs.ErrLocked, processID, dataDirectory))
			} else if errors.Is(err, daemon.ErrOtherNamespace) {
				return ClassifyError(fmt.Errorf("%w: %w; stop the server first", vfs.ErrLocked, err))
			}
			if err := cli.Confirm(command, fmt.Sprintf("Replace the data in %s with %s?", dataDirectory, snapshot)); err != nil {
				return err
			}
			// The fleet is asked after the prompt, which may have waited for any time.
			if !ignoresBound {
				if err := checkRollbackBound(command.Context(), options.Fleet, self); err != nil {
					return err
				}
			}
			if err := membership.RestoreDisk(paths.buildStoreOptions(options.Fleet.ID, self), snapshot); err != nil {
				return ClassifyError(err)
			}
			if err := fleetwatch.StoreRestored(options.Fleet, dataDirectory, daemon.ReadCreationID(dataDirectory)); err != nil {
				return err
			}
			if err := options.GetRecords().RestoreFrom(snapshot); err != nil {
				return err
			}
			return cli.PrintResult(command, map[string]string{"snapshot": snapshot, "data_directory": dataDirectory}, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "Restored %s from %s. Start the server to catch up.\n", dataDirectory, snapshot)
			})
		},
	}
	paths.addDataFlags(command)
	command.Flags().BoolVar(&ignoresBound, ignoreBoundFlag, false, "do not ask the fleet; past the bound, a saved payment can be undone")
	cli.AddConfirmationFlag(command)
	return command
}

// checkRollbackBound returns an error with cli.ExitNoQuorum if a restore of server self could
// exceed the rollback bound. An unreachable server counts, because it may be in a restore too.
func checkRollbackBound(ctx context.Context, description *fleet.Fleet, self coin.ServerIndex) error {
	var causes []string
	for _, server := range monitor.FetchSummaries(ctx, description, statusTimeout) {
		switch {
		case server.Server == int(self):
		case strings.HasPrefix(server.Error, "lookup "):
			causes = append(causes, fmt.Sprintf("%d: DNS lookup failed", server.Server))
		case server.State != monitor.StateServing:
			causes = append(causes, fmt.Sprintf("%d: %s", server.Server, server.State))
		case server.FencedCoins > 0:
			causes = append(causes, fmt.Sprintf("%d: %d fenced coins", server.Server, server.FencedCoins))
		}
	}
	if bound := description.Size().RollbackBound(); ctx.Err() == nil && len(causes) >= bound {
		return cli.WithExitCode(cli.ExitNoQuorum, fmt.Errorf("nothing restored: %d other servers may have lost state (%s), expected at most %d; "+
			"retry when they serve without fenced coins, or see --%s", len(causes), strings.Join(causes, ", "), bound-1, ignoreBoundFlag))
	}
	return ctx.Err()
}
