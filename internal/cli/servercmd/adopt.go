package servercmd

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/daemon"
)

const adoptQuestion = "Have more than 6 servers lost data, and is no disk from a rehearsal or another copy of the fleet?"

func newAdoptCommand() *cobra.Command {
	var paths pathFlags
	command := &cobra.Command{
		Use:   "adopt",
		Short: "Let fenced coins take the newest record after more than 6 rollbacks",
		Long: `Let the running server adopt, for each of its fenced coins, a newer record that
only 2 to 6 servers hold. Such records remain after more than 6 servers have lost
data. Disks from a copy of the fleet show them too, and adopting those gives coins
to the wrong owners, so the server waits for this command.

All 25 servers must serve. The order ends when this server restarts or recovers.
Run it on the server's machine, as its user or as root.

Exit codes: 0 ordered; 1 not running, or still recovering; 2 usage or not
confirmed; 7 invalid fleet file or identity.`,
		Example: "  lodestone server adopt --dir /var/lib/lodestone --yes",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, self, err := paths.loadOptions()
			if err != nil {
				return err
			}
			if _, err := daemon.FindProcess(options.DataDirectory); errors.Is(err, daemon.ErrNotRunning) {
				return fmt.Errorf("no server runs on %s; start it, and wait until it serves", options.DataDirectory)
			}
			if err := cli.Confirm(command, adoptQuestion); err != nil {
				return err
			}
			runtimeDirectory := cmp.Or(options.RuntimeDirectory,
				daemon.GetDefaultRuntimeDirectory(options.Fleet.ID, self, options.DataDirectory))
			fencedCount, err := daemon.OrderAdoption(command.Context(), runtimeDirectory)
			if err != nil {
				return err
			}
			result := map[string]any{"server": self, "fenced_coins": fencedCount}
			return cli.PrintResult(command, result, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "Server %d may now adopt newer records. Fenced coins: %d.\n", self, fencedCount)
			})
		},
	}
	paths.addAllFlags(command)
	cli.AddConfirmationFlag(command)
	return command
}
