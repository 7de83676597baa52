package servercmd

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/store"
)

func newTrustCommand() *cobra.Command {
	var paths pathFlags
	command := &cobra.Command{
		Use:   "trust",
		Short: "Make a stopped server keep data that it would discard",
		Long: `Make the server's next recovery use its present data, even if peers know of a
later disk. Use this when the fleet does not recover because more than 6 servers
have discarded their data or were rolled back.
Trusting outdated data can undo a saved payment. 'server restore' ends the trust.

Exit codes: 0 trusted; 1 failed, run it again; 2 usage or not confirmed;
7 the data is missing, damaged or of another server, or invalid fleet file or
identity; 8 the server is running.`,
		Example: "  lodestone server trust --dir /var/lib/lodestone --yes",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, self, err := paths.loadOptions()
			if err != nil {
				return err
			}
			if err := cli.Confirm(command, fmt.Sprintf("Trust the data in %s, even if it is outdated?", options.DataDirectory)); err != nil {
				return err
			}
			storeOptions := paths.buildStoreOptions(options.Fleet.ID, self)
			storeOptions.RequiresIntact = true
			if err := membership.TrustDisk(storeOptions); errors.Is(err, store.ErrDamaged) {
				return ClassifyError(fmt.Errorf("nothing trusted: %w; check the path, restore an intact copy, or start the server once, which drops the damaged part", err))
			} else if err != nil {
				return ClassifyError(err)
			}
			return cli.PrintResult(command, map[string]string{"data_directory": options.DataDirectory}, func(text *bytes.Buffer) {
				fmt.Fprintf(text, "The next recovery keeps the data in %s. Start the server.\n", options.DataDirectory)
			})
		},
	}
	paths.addDataFlags(command)
	cli.AddConfirmationFlag(command)
	return command
}
