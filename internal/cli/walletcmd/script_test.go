package walletcmd_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/cli/democmd"
	"example.com/lodestone/internal/cli/fleetcmd"
	"example.com/lodestone/internal/cli/servercmd"
	"example.com/lodestone/internal/cli/walletcmd"
	"example.com/lodestone/internal/testenv/fleetscript"
)

func buildRoot() *cobra.Command {
	return cli.NewRootCommand(walletcmd.NewCommand(), walletcmd.NewMintCommand(), democmd.NewCommand(),
		servercmd.NewCommand(), fleetcmd.NewCommand())
}

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){
		"lodestone": func() {
			root := buildRoot()
			if point := os.Getenv("KILL_POINT"); point != "" {
				root.SetOut(killingWriter{isAfterOutput: point == "after-output"})
			}
			os.Exit(int(cli.Execute(context.Background(), root, os.Args[1:])))
		},
	})
}

// TestScripts runs testdata/*.txtar. Each script has its own stopped fleet in the directory "fleet".
func TestScripts(t *testing.T) {
	binary, err := exec.LookPath("lodestone")
	if err != nil {
		t.Fatal(err)
	}
	testscript.Run(t, fleetscript.NewParams("testdata", binary))
}

func TestEveryCommandHasAnExample(t *testing.T) {
	for _, command := range append(walletcmd.NewCommand().Commands(), walletcmd.NewMintCommand(), democmd.NewCommand()) {
		if !strings.Contains(command.Example, "lodestone ") || !strings.Contains(command.Example, " "+command.Name()) {
			t.Errorf("command %s has example %q, expected one that runs it", command.Name(), command.Example)
		}
	}
}
