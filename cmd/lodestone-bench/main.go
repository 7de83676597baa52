// Command lodestone-bench runs a workload on 25 server processes and simulated
// wallets or real hosts, checks the record and writes a report. It runs on Linux only.
package main

import (
	"context"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/cli/walletcmd"
	"example.com/lodestone/internal/verify/bench/hosts"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	root := newRootCommand()
	if os.Args[0] == hosts.ProgramName {
		hosts.ServeProfileSignals()
		root = cli.NewRootCommand(walletcmd.NewCommand())
	}
	os.Exit(int(cli.Execute(ctx, root, os.Args[1:])))
}

func newRootCommand() *cobra.Command {
	root := cli.NewGroupCommand("lodestone-bench", "Run workloads with faults on a Lodestone fleet, and check the record",
		newRunCommand(), newGenerateCommand(), newCoordinatorCommand(), newServerCommand(), newWalletsCommand(),
		newHostCommand(), newRelayCommand(), newPlainServerCommand(), newChildCommand())
	root.Example = "  lodestone-bench run --workload workloads/smoke.json --report reports/smoke.json"
	root.SilenceErrors, root.SilenceUsage = true, true
	return root
}

func newLogger(command *cobra.Command, prefix string) *log.Logger {
	return log.New(command.ErrOrStderr(), prefix, log.Ltime|log.Lmsgprefix)
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
