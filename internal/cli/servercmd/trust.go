package servercmd

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/store"
)

type trustResult struct {
	DataDirectory string                  `json:"data_directory"`
	Overridden    []monitor.IncarnationID `json:"overridden_incarnations"`
	PeerCount     int                     `json:"answering_peers"`
}

func newTrustCommand() *cobra.Command {
	var paths pathFlags
	var incarnations []string
	command := &cobra.Command{
		Use:   "trust",
		Short: "Make a stopped server keep data that it would discard",
		Long: `Make the server's next recovery use its present data, even if peers know of a
later disk. Use this when the fleet does not recover because more than 6 servers
have discarded their data or were rolled back.
Trusting outdated data can undo a saved payment. 'server restore' ends the trust.

The trust overrides the server's incarnations so far, and no later one. The
command asks the peers' status addresses for them. If it cannot reach those, pass
the last incarnation in this server's log, or in a peer's /status.json.

Exit codes: 0 trusted; 1 failed, run it again; 2 usage or not confirmed;
7 the data is missing, damaged or of another server, or invalid fleet file or
identity; 8 the server is running.`,
		Example: "  lodestone server trust --dir /var/lib/lodestone --yes",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			named := make([]monitor.IncarnationID, len(incarnations))
			for index, text := range incarnations {
				if err := named[index].UnmarshalText([]byte(text)); err != nil {
					return cli.WithExitCode(cli.ExitUsage, err)
				}
			}
			result, err := trustData(command, &paths, named)
			if err != nil {
				return err
			}
			return cli.PrintResult(command, result, result.writeText)
		},
	}
	paths.addDataFlags(command)
	command.Flags().StringSliceVar(&incarnations, "incarnation", nil, "also override this `ID` and its predecessors")
	cli.AddConfirmationFlag(command)
	return command
}

func trustData(command *cobra.Command, paths *pathFlags, named []monitor.IncarnationID) (*trustResult, error) {
	options, self, err := paths.loadOptions()
	if err != nil {
		return nil, err
	}
	question := fmt.Sprintf("Trust the data in %s, even if it is outdated?", options.DataDirectory)
	if err := cli.Confirm(command, question); err != nil {
		return nil, err
	}
	reported, peerCount := monitor.FetchLatestIncarnations(command.Context(), options.Fleet, int(self), statusTimeout)
	if err := command.Context().Err(); err != nil {
		return nil, err
	}
	result := &trustResult{options.DataDirectory, append(named, reported...), peerCount}
	var overridden []uint64
	for _, id := range result.Overridden {
		overridden = append(overridden, uint64(id))
	}
	storeOptions := paths.buildStoreOptions(options.Fleet.ID, self)
	storeOptions.RequiresIntact = true
	err = membership.TrustDisk(storeOptions, overridden...)
	if errors.Is(err, store.ErrDamaged) {
		err = fmt.Errorf("nothing trusted: %w; check the path, restore an intact copy, "+
			"or start the server once, which drops the damaged part", err)
	}
	return result, ClassifyError(err)
}

func (r *trustResult) writeText(text *bytes.Buffer) {
	fmt.Fprintf(text, "The data in %s overrides the incarnations %016x and earlier ones; %d peers answered.\n",
		r.DataDirectory, r.Overridden, r.PeerCount)
	text.WriteString("Start the server. It discards the data if its peers show a later incarnation.\n")
}
