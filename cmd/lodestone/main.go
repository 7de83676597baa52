// Command lodestone runs Lodestone wallets, servers and local fleets.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/cli/democmd"
	"example.com/lodestone/internal/cli/fleetcmd"
	"example.com/lodestone/internal/cli/relaycmd"
	"example.com/lodestone/internal/cli/servercmd"
	"example.com/lodestone/internal/cli/walletcmd"
)

func main() {
	abortOnCrash()
	exitOnSignals(syscall.SIGABRT, syscall.SIGHUP, syscall.SIGPIPE)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one terminates the process at once.
	context.AfterFunc(ctx, func() {
		exitOnSignals(syscall.SIGINT, syscall.SIGTERM)
		stop()
	})
	root := cli.NewRootCommand(democmd.NewCommand(), walletcmd.NewCommand(), walletcmd.NewMintCommand(),
		servercmd.NewCommand(), relaycmd.NewCommand(), fleetcmd.NewCommand())
	os.Exit(int(cli.Execute(ctx, root, os.Args[1:])))
}
