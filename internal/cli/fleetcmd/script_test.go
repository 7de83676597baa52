//go:build unix

package fleetcmd_test

import (
	"context"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/cli/fleetcmd"
	"example.com/lodestone/internal/cli/relaycmd"
	"example.com/lodestone/internal/cli/servercmd"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/testenv/fleetscript"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"lodestone": func() {
		ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		os.Exit(int(cli.Execute(ctx, cli.NewRootCommand(
			servercmd.NewCommand(), relaycmd.NewCommand(), fleetcmd.NewCommand()), os.Args[1:])))
	}})
}

func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(environment *testscript.Env) error {
			environment.Defer(func() {
				if local, err := localfleet.Open(filepath.Join(environment.WorkDir, "lodestone-fleet"), localfleet.Options{}); err == nil {
					_ = local.Close()
				}
			})
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits": func(script *testscript.TestScript, _ bool, arguments []string) {
				fleetscript.RequireExitCode(script, arguments)
			},
		},
	})
}
