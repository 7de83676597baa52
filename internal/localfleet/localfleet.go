// Package localfleet creates a fleet in one directory and runs its 25 servers
// as processes on this machine. The directory holds fleet.toml, mint-key.toml, the server
// directories server-00 to server-24, and their operators' keys in operators/00 to operators/24.
// Separate relays are in relays/, such as relays/07-0 for the first of server 7.
package localfleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/serverdir"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wire"
)

// MintKeyFileName is the private mint key inside a fleet directory.
const MintKeyFileName = "mint-key.toml"

const (
	pollInterval = 25 * time.Millisecond
	fetchTimeout = 2 * time.Second
)

// Options says how to run servers. The zero value runs this executable as child processes.
type Options struct {
	// Binary is the lodestone executable.
	Binary string
	// Environment holds NAME=value entries to add for each server.
	Environment []string
	// Detach lets servers outlive this process. Otherwise, on Linux, they are killed when it exits.
	Detach bool
	// Unit, unless it is zero, is that of a new fleet, which then has Denominations, or else the default ones.
	Unit          fleet.Unit
	Denominations []int
}

// Fleet controls the servers of one fleet directory, whichever process started
// them. Its methods are safe for concurrent use on different servers. A method
// that takes a list of servers acts on all 25 if the list is empty.
type Fleet struct {
	Directory     string
	Description   *fleet.Fleet
	options       Options
	children      [fleet.ServerCount]*child
	relayChildren [fleet.ServerCount][wire.MaxRelaysPerServer]*child
}

// Create writes a new fleet on free loopback ports to directory. It starts nothing.
func Create(directory string, options Options) (*Fleet, error) {
	addresses, err := FindFreeAddresses()
	if err != nil {
		return nil, err
	}
	return CreateAt(directory, addresses, options)
}

// CreateAt writes a new fleet at addresses to directory, which must be missing
// or empty. Each server directory is complete, so it can move to its own machine.
func CreateAt(directory string, addresses []fleet.Addresses, options Options) (*Fleet, error) {
	description, secrets, err := fleet.Generate(addresses)
	if err == nil && options.Unit != (fleet.Unit{}) {
		description, err = description.WithValues(options.Unit, options.Denominations)
	}
	if err != nil {
		return nil, err
	}
	names, _ := vfs.OS.List(directory)
	if names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" }); len(names) > 0 {
		return nil, fmt.Errorf("create a fleet in %s: %w: %q; choose an empty directory", directory, fs.ErrExist, names[0])
	}
	created := &Fleet{Directory: directory}
	if err := vfs.OS.MkdirAll(directory); err != nil {
		return nil, err
	}
	if err := fleet.SaveMintKey(created.GetMintKeyPath(), secrets.MintKey); err != nil {
		return nil, err
	}
	err = forEachServer(nil, func(server int) error {
		serverDirectory := created.GetServerDirectory(server)
		operatorKey := secrets.OperatorKeys[server]
		err := cmp.Or(
			serverdir.CreateOperatorKey(created.GetOperatorDirectory(server), operatorKey),
			serverdir.Create(serverDirectory, secrets.Identities[server], addresses[server],
				fleet.GetPublicKey(operatorKey)),
		)
		if err != nil {
			return err
		}
		return description.Save(filepath.Join(serverDirectory, serverdir.FleetFileName))
	})
	if err != nil {
		return nil, err
	}
	// The fleet file comes last, so Open refuses an unfinished directory.
	if err := cmp.Or(description.Save(created.GetFleetPath()), vfs.OS.SyncDirectory(directory)); err != nil {
		return nil, err
	}
	return Open(directory, options)
}

// Open returns the fleet that Create wrote to directory.
func Open(directory string, options Options) (*Fleet, error) {
	opened := &Fleet{options: options}
	var err error
	if opened.Directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	if opened.Description, err = fleet.Load(opened.GetFleetPath()); err != nil {
		return nil, err
	}
	if options.Binary == "" {
		if opened.options.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	return opened, nil
}

// GetFleetPath returns the path of the fleet file.
func (f *Fleet) GetFleetPath() string { return filepath.Join(f.Directory, serverdir.FleetFileName) }

// GetMintKeyPath returns the path of the file for fleet.LoadMintKey.
func (f *Fleet) GetMintKeyPath() string { return filepath.Join(f.Directory, MintKeyFileName) }

// GetServerDirectory returns the --dir of server's commands.
func (f *Fleet) GetServerDirectory(server int) string {
	return filepath.Join(f.Directory, fmt.Sprintf("server-%02d", server))
}

// GetOperatorDirectory returns the directory of the operator key of server, which the server never reads.
func (f *Fleet) GetOperatorDirectory(server int) string {
	return filepath.Join(f.Directory, "operators", fmt.Sprintf("%02d", server))
}

// GetDataDirectory returns the directory of server's coin table.
func (f *Fleet) GetDataDirectory(server int) string {
	return filepath.Join(f.GetServerDirectory(server), serverdir.DataDirectoryName)
}

// GetRuntimeDirectory returns the directory of server's witness. Removing it while the server is down imitates a reboot.
func (f *Fleet) GetRuntimeDirectory(server int) string {
	return daemon.GetDefaultRuntimeDirectory(f.Description.ID, coin.ServerIndex(server), f.GetDataDirectory(server))
}

// GetLogPath returns the file that receives server's output.
func (f *Fleet) GetLogPath(server int) string {
	return filepath.Join(f.GetServerDirectory(server), "server.log")
}

// FetchStatus returns the status of server.
func (f *Fleet) FetchStatus(ctx context.Context, server int) (*monitor.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	return monitor.FetchStatus(ctx, f.Description.Servers[server].StatusAddress)
}

// WaitUntilServing returns once servers serve and have heard from each other
// in one epoch. It fails if ctx ends, or if one that f started has exited.
func (f *Fleet) WaitUntilServing(ctx context.Context, servers ...int) error {
	servers = listServers(servers)
	for {
		obstacle := f.checkServing(ctx, servers)
		if obstacle == nil {
			return nil
		}
		for _, server := range servers {
			if err := f.describeServer(server).checkExit(); err != nil {
				return err
			}
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("wait until serving: %w; %v", ctx.Err(), obstacle.Error())
		}
	}
}

func (f *Fleet) checkServing(ctx context.Context, servers []int) error {
	var first *monitor.Status
	for _, server := range servers {
		status, err := f.FetchStatus(ctx, server)
		if err != nil {
			return fmt.Errorf("server %d: %w", server, err)
		}
		if status.State != monitor.StateServing || status.Fleet != fmt.Sprintf("%x", f.Description.ID) {
			return fmt.Errorf("server %d is in state %s of fleet %s", server, status.State, status.Fleet)
		}
		if first = cmp.Or(first, status); status.Node.Epoch != first.Node.Epoch {
			return fmt.Errorf("servers %d and %d are in different epochs", first.Server, server)
		}
		for _, peer := range servers {
			if peer != server && !status.Node.ServingPeers.Has(coin.ServerIndex(peer)) {
				return fmt.Errorf("server %d has not heard that server %d serves", server, peer)
			}
		}
	}
	return nil
}

// Snapshot makes the running server write a snapshot to the new directory destination.
func (f *Fleet) Snapshot(ctx context.Context, server int, destination string) error {
	_, err := daemon.RequestSnapshot(ctx, f.GetRuntimeDirectory(server), daemon.SnapshotRequest{Destination: destination})
	return err
}

// Restore replaces the data of server, which must be down, with snapshotDirectory.
func (f *Fleet) Restore(server int, snapshotDirectory string) error {
	return membership.RestoreDisk(store.Options{FS: vfs.OS, DataDirectory: f.GetDataDirectory(server), Fleet: f.Description.ID, Server: coin.ServerIndex(server)}, snapshotDirectory)
}

// Close kills every server and relay, and removes the runtime directories. It leaves Directory.
func (f *Fleet) Close() error {
	return errors.Join(f.KillRelays(ListAllRelays(nil)...), f.Kill(),
		forEachServer(nil, func(server int) error { return os.RemoveAll(f.GetRuntimeDirectory(server)) }))
}

func listServers(servers []int) []int {
	if len(servers) == 0 {
		for server := range fleet.ServerCount {
			servers = append(servers, server)
		}
	}
	return servers
}

// forEachServer runs action for all of servers at once and returns the error of the first that failed.
func forEachServer(servers []int, action func(server int) error) error {
	servers = listServers(servers)
	failures := make([]error, len(servers))
	var actions sync.WaitGroup
	for index, server := range servers {
		actions.Go(func() {
			if err := action(server); err != nil {
				failures[index] = fmt.Errorf("server %d: %w", server, err)
			}
		})
	}
	actions.Wait()
	return cmp.Or(failures...)
}
