// Package servercmd holds the commands with which an operator runs one server.
package servercmd

import (
	"cmp"
	"errors"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/fileowner"
	"example.com/lodestone/internal/fleetwatch"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/serverdir"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
)

const defaultDirectory = "/var/lib/lodestone"

// NewCommand returns the server command group.
func NewCommand() *cobra.Command {
	group := cli.NewGroupCommand("server", "Run one authenticity server",
		newInitCommand(), newRunCommand(), newSnapshotCommand(), newRestoreCommand(), newTrustCommand(),
		newAdoptCommand(), newSignCommand(), newCertifyCommand(), newRevokeCommand())
	group.Example = "  lodestone server run --dir /var/lib/lodestone"
	return group
}

// ClassifyError gives err the exit code of its cause in a fleet file, key file or data directory.
func ClassifyError(err error) error {
	for _, cause := range []error{fleet.ErrInvalid, store.ErrDamaged, store.ErrWrongIdentity, store.ErrUnsupportedVersion} {
		if errors.Is(err, cause) {
			return cli.WithExitCode(cli.ExitInvalidInput, err)
		}
	}
	if errors.Is(err, vfs.ErrLocked) {
		return cli.WithExitCode(cli.ExitLocked, err)
	}
	return err
}

// pathFlags locates the files of one server.
type pathFlags struct{ directory, fleetFile, dataDirectory, runtimeDirectory string }

func (p *pathFlags) addDirectoryFlag(command *cobra.Command) {
	command.Flags().StringVar(&p.directory, "dir", defaultDirectory, "server `directory`, with identity.toml, fleet.toml and data/")
	_ = command.MarkFlagDirname("dir")
}

func (p *pathFlags) addDataFlags(command *cobra.Command) {
	p.addDirectoryFlag(command)
	command.Flags().StringVar(&p.fleetFile, "fleet", "", "fleet `file` (default DIR/fleet.toml)")
	command.Flags().StringVar(&p.dataDirectory, "data-dir", "", "data `directory` (default DIR/data)")
	_ = command.MarkFlagDirname("data-dir")
}

func (p *pathFlags) addAllFlags(command *cobra.Command) {
	p.addDataFlags(command)
	command.Flags().StringVar(&p.runtimeDirectory, "runtime-dir", "",
		"`directory` that neither a restore nor a reboot preserves; use the same for every start (default under /dev/shm)")
}

func (p *pathFlags) getDataDirectory() string {
	return cmp.Or(p.dataDirectory, filepath.Join(p.directory, serverdir.DataDirectoryName))
}

// buildStoreOptions returns the options for changing the data of a stopped server. Any change invalidates its witness.
func (p *pathFlags) buildStoreOptions(fleetID coin.FleetID, self coin.ServerIndex) store.Options {
	dataDirectory := p.getDataDirectory()
	// A data directory of root's, such as a new mount point, goes to the owner of the server directory.
	owner := cmp.Or(fileowner.Find(dataDirectory), fileowner.Find(p.directory))
	return store.Options{
		FS: owner.NewFS(dataDirectory), DataDirectory: dataDirectory, RuntimeDirectory: dataDirectory, Fleet: fleetID, Server: self, Parallelism: runtime.GOMAXPROCS(0),
	}
}

// loadOptions also returns the index of the server in its fleet.
func (p *pathFlags) loadOptions() (options daemon.Options, self coin.ServerIndex, err error) {
	options = daemon.Options{
		FleetPath: cmp.Or(p.fleetFile, filepath.Join(p.directory, serverdir.FleetFileName)),
		Directory: p.directory, DataDirectory: p.getDataDirectory(), RuntimeDirectory: p.runtimeDirectory,
	}
	if options.Identity, err = fleet.LoadIdentity(filepath.Join(p.directory, serverdir.IdentityFileName)); err != nil {
		return options, 0, ClassifyError(err)
	}
	if options.Fleet, err = fleetwatch.Load(options.FleetPath, options.DataDirectory, daemon.ReadCreationID(options.DataDirectory)); err == nil {
		self, err = options.Fleet.FindServer(options.Identity)
	}
	return options, self, ClassifyError(err)
}
