package servercmd

import (
	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/fileowner"
	"example.com/lodestone/internal/fleetwatch"
)

func newRunCommand() *cobra.Command {
	var paths pathFlags
	var listenHost string
	var isVerbose bool
	command := &cobra.Command{
		Use:   "run",
		Short: "Serve wallets and peers until SIGINT or SIGTERM",
		Long: `Run the server whose identity is in DIR, at its addresses in the fleet file.
If its data may be stale or is missing, it first catches up from its peers.
It follows a replaced fleet file. Started by root, it runs as the owner of its data.
Logs go to standard error as key=value lines, or as JSON lines with --json.

Exit codes: 0 stopped by a signal; 1 a sync failed or a port is in use; 2 usage;
7 invalid fleet file or identity, another server's data, or copied or moved data
with a succession that the fleet file lacks; 8 already running.`,
		Example: "  lodestone server run --dir /var/lib/lodestone --listen-host 0.0.0.0",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logger := cli.StartServiceLog(command, isVerbose)
			options, _, err := paths.loadOptions()
			if err != nil {
				return daemon.ExplainStartError(err)
			}
			if err := fleetwatch.CheckLocation(options.FleetPath, options.DataDirectory); err != nil {
				return ClassifyError(err)
			}
			if err := fileowner.Find(options.DataDirectory).Assume(); err != nil {
				return err
			}
			options.ListenHost, options.Logger = listenHost, logger
			return ClassifyError(daemon.Run(command.Context(), options))
		},
	}
	paths.addAllFlags(command)
	command.Flags().StringVar(&listenHost, "listen-host", "", "local IP `address` to bind, such as 0.0.0.0 behind NAT (default: the hosts in the fleet file)")
	command.Flags().BoolVarP(&isVerbose, "verbose", "v", false, "also log peer connections and failed handshakes")
	return command
}
