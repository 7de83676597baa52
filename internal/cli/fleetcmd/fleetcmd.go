// Package fleetcmd holds the commands that create, run and inspect a whole fleet.
package fleetcmd

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/cli/servercmd"
)

const defaultDirectory = "lodestone-fleet"

// NewCommand returns the fleet command group.
func NewCommand() *cobra.Command {
	group := cli.NewGroupCommand("fleet", "Create, run and inspect a fleet of 25 servers",
		newInitCommand(), newUpCommand(), newStatusCommand(), newCoinCommand(), newFencedCommand(), newDownCommand(), newMintKeyCommand(), newAssembleCommand(),
		newOperatorKeyCommand(), newRegisterCommand(), newProposeCommand(), newSignCommand(), newAmendCommand())
	group.Example = "  lodestone fleet up\n  lodestone fleet status --watch\n  lodestone fleet down"
	return group
}

func addDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "dir", defaultDirectory, "fleet `directory`")
	_ = command.MarkFlagDirname("dir")
}

// explainLoadError gives err, from reading a fleet file, its exit code, and a hint if the file is missing.
func explainLoadError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; pass the fleet's directory with --dir", err)
	}
	return servercmd.ClassifyError(err)
}
