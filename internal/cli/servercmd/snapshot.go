package servercmd

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/daemon"
)

func newSnapshotCommand() *cobra.Command {
	var paths pathFlags
	var keepCount int
	command := &cobra.Command{
		Use:   "snapshot DESTINATION",
		Short: "Copy a running server's data to a new directory",
		Long: `Make the running server write a consistent copy of its data to DESTINATION, which
must be missing or empty. With --keep, write it to a new subdirectory of
DESTINATION, then remove this server's oldest snapshots there. The server keeps
serving meanwhile, and refuses a snapshot that does not fit or is damaged. Run
this on the server's machine, as its user or as root. The copy holds authenticity
numbers: keep it secret.

Exit codes: 0 written, synced and verified; 1 not running, or not written; 2 usage;
7 invalid fleet file or identity.`,
		Example: "  lodestone server snapshot --dir /var/lib/lodestone --keep 2 /var/backups/lodestone",
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("keep") && keepCount < 1 {
				return fmt.Errorf("--keep is %d, expected at least 1", keepCount)
			}
			return nil
		}),
		RunE: func(command *cobra.Command, arguments []string) error {
			options, self, err := paths.loadOptions()
			if err != nil {
				return err
			}
			if _, err := daemon.FindProcess(options.DataDirectory); errors.Is(err, daemon.ErrNotRunning) {
				return fmt.Errorf("no server runs on %s; a plain copy of a stopped server's data directory is a valid snapshot", options.DataDirectory)
			} else if err != nil && !errors.Is(err, daemon.ErrOtherNamespace) {
				return err
			}
			runtimeDirectory := cmp.Or(options.RuntimeDirectory, daemon.GetDefaultRuntimeDirectory(options.Fleet.ID, self, options.DataDirectory))
			absolutePath, err := daemon.RequestSnapshot(command.Context(), runtimeDirectory, daemon.SnapshotRequest{Destination: arguments[0], KeepCount: keepCount})
			if err != nil {
				return err
			}
			path := arguments[0]
			if keepCount > 0 {
				path = filepath.Join(path, filepath.Base(absolutePath))
			}
			return cli.PrintResult(command, map[string]any{"server": self, "snapshot": path}, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "Wrote a snapshot of server %d to %s\n", self, path)
			})
		},
	}
	paths.addAllFlags(command)
	command.Flags().IntVar(&keepCount, "keep", 0, "`number` of snapshots to keep in DESTINATION, the new one included")
	return command
}
