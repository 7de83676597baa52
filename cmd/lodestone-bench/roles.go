package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/serverdir"
	"example.com/lodestone/internal/verify/bench/hosts"
	"example.com/lodestone/internal/verify/bench/servers"
	"example.com/lodestone/internal/verify/bench/wallets"
	"example.com/lodestone/internal/verify/bench/workload"
)

// newRoleCommand returns a command with the flags of every role. It creates both directories before run.
func newRoleCommand(name, summary string, index *int, directory, outputDirectory *string, run func(command *cobra.Command, coordinator string) error) *cobra.Command {
	var coordinator string
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		Example: "  lodestone-bench " + name + " --coordinator control:6999 --index 0 --dir /var/tmp/bench",
		RunE: func(command *cobra.Command, _ []string) error {
			*outputDirectory = cmp.Or(*outputDirectory, *directory)
			if err := errors.Join(os.MkdirAll(*directory, 0o700), os.MkdirAll(*outputDirectory, 0o750)); err != nil {
				return err
			}
			return run(command, coordinator)
		},
	}
	command.Flags().StringVar(&coordinator, "coordinator", defaultCoordinator, "`address` of the coordinator")
	command.Flags().IntVar(index, "index", 0, "index of this role, from 0")
	command.Flags().StringVar(directory, "dir", "", "`directory` for data, which the role removes at its end")
	command.Flags().StringVar(outputDirectory, "output-dir", "", "`directory` for logs and CPU profiles (default --dir)")
	requireFlags(command, "index", "dir")
	return command
}

func registerListenHost(command *cobra.Command, host *string) {
	command.Flags().StringVar(host, "listen-host", "", "`host` to bind, such as 0.0.0.0 (default: the server's own in --server-hosts)")
}

func newServerCommand() *cobra.Command {
	var options servers.Options
	command := newRoleCommand("server", "Seed and run one server, and apply the workload's faults to it", &options.Index, &options.Directory, &options.OutputDirectory,
		func(command *cobra.Command, coordinator string) error {
			return servers.RunRole(command.Context(), coordinator, options)
		})
	registerListenHost(command, &options.ListenHost)
	command.Flags().StringVar(&options.SeedCacheDirectory, "seed-cache", "", "`directory`, on the file system of --dir, that keeps the seeded coins for later runs")
	command.Flags().StringVar(&options.RuntimeRoot, "runtime-root", servers.DefaultRuntimeRoot, "`directory` that gets the server's runtime directory")
	command.Flags().IntVar(&options.ThreadCount, "threads", 0, "GOMAXPROCS of the server process (default: all cores)")
	return command
}

func newWalletsCommand() *cobra.Command {
	var options wallets.Options
	command := newRoleCommand("wallets", "Run and check one shard of the wallets", &options.Index, &options.Directory, &options.OutputDirectory,
		func(command *cobra.Command, coordinator string) error {
			options.Logger = newLogger(command, fmt.Sprintf("wallets-%d: ", options.Index))
			return wallets.RunRole(command.Context(), coordinator, options)
		})
	registerRecordDirectory(command, &options.RecordDirectory)
	return command
}

func newHostCommand() *cobra.Command {
	var options hosts.Options
	command := newRoleCommand("host", "Seed and run one 'lodestone wallet serve' host of the workload's accounts",
		&options.Index, &options.Directory, &options.OutputDirectory,
		func(command *cobra.Command, coordinator string) error {
			return hosts.RunRole(command.Context(), coordinator, options)
		})
	command.Flags().StringVar(&options.ListenHost, "listen-host", "",
		"`host` to bind, such as 0.0.0.0 (default: the one in --host-addresses)")
	return command
}

func newRelayCommand() *cobra.Command {
	var options servers.Options
	command := newRoleCommand("relay", "Run one separate relay of server --index modulo 25, and apply its faults",
		&options.Index, &options.Directory, &options.OutputDirectory,
		func(command *cobra.Command, coordinator string) error {
			return servers.RunRelayRole(command.Context(), coordinator, options)
		})
	command.Flags().StringVar(&options.ListenHost, "listen-host", "",
		"IP `address` to bind, such as 0.0.0.0 (default: the one in --relay-addresses)")
	return command
}

func registerRecordDirectory(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "record", "", "`directory` for the record of requests, replies and saves; writing it slows the wallets")
}

func newPlainServerCommand() *cobra.Command {
	var options daemon.Options
	var workloadPath, serverDirectory string
	var serverHosts []string
	var index, basePort int
	var isSeeding bool
	command := &cobra.Command{
		Use:     "plain-server",
		Short:   "Run one server of a workload's fleet on its real disk and network, for faults from outside",
		Example: "  lodestone-bench plain-server --workload workloads/peak.json --index 0 --dir /var/tmp/data --seed \\\n    --server-hosts $(seq -s, -f server%g 0 24)",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			w, err := workload.Load(workloadPath)
			if err != nil {
				return cli.WithExitCode(cli.ExitInvalidInput, err)
			}
			if index < 0 || index >= fleet.ServerCount {
				return cli.WithExitCode(cli.ExitUsage, fmt.Errorf("--index is %d, expected 0 to %d", index, fleet.ServerCount-1))
			}
			if options.Fleet, err = w.DeriveFleet(serverHosts, basePort); err != nil {
				return err
			}
			if isSeeding {
				if err := servers.Seed(w, options.Fleet.ID, map[int]string{index: options.DataDirectory}); err != nil {
					return err
				}
			}
			options.Identity, options.Logger = w.DeriveIdentity(index), newServerLogger(command)
			if serverDirectory != "" {
				if err := useServerDirectory(&options, w, serverDirectory, index); err != nil {
					return err
				}
			}
			return daemon.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&workloadPath, "workload", "", "workload `file`, from whose seed the keys derive")
	flags.IntVar(&index, "index", 0, "index of the server, from 0")
	flags.StringVar(&options.DataDirectory, "dir", "", "data `directory`, which may be missing or empty")
	flags.StringVar(&options.RuntimeDirectory, "runtime-dir", "", "`directory` for the witness (default: one in memory)")
	flags.StringVar(&serverDirectory, "server-dir", "", "`directory` of identity.toml and fleet.toml, for successions; one without an identity gets the workload's")
	flags.BoolVar(&isSeeding, "seed", false, "first write the workload's coins to --dir, which must be missing or empty")
	registerListenHost(command, &options.ListenHost)
	registerFleetFlags(command, &serverHosts, &basePort)
	requireFlags(command, "workload", "index", "dir")
	return command
}

// useServerDirectory replaces the identity and fleet of options with those in directory, after it has stored them there if it has none.
// The stored fleet has the workload's operator keys, and the subdirectory operator has that of index.
func useServerDirectory(options *daemon.Options, w *workload.Workload, directory string, index int) error {
	options.FleetPath = filepath.Join(directory, serverdir.FleetFileName)
	registered, err := w.RegisterOperators(options.Fleet)
	if err != nil {
		return err
	}
	server := registered.Servers[index]
	err = serverdir.Create(directory, options.Identity, server.Addresses, server.OperatorKey)
	if err == nil {
		operatorErr := serverdir.CreateOperatorKey(filepath.Join(directory, "operator"), w.DeriveOperatorKey(index))
		err = errors.Join(operatorErr, registered.Save(options.FleetPath))
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if options.Identity, err = fleet.LoadIdentity(filepath.Join(directory, serverdir.IdentityFileName)); err != nil {
		return err
	}
	options.Fleet, err = fleet.Load(options.FleetPath)
	return err
}

func newChildCommand() *cobra.Command {
	return &cobra.Command{
		Use: servers.ChildCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return servers.RunChild(command.Context(), command.InOrStdin(), command.OutOrStdout(), newServerLogger(command))
		},
	}
}

func newServerLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}
