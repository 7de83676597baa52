// Package servers runs the servers of a benchmark. A supervisor seeds one
// server, runs it as a child process and applies the workload's faults to it.
// The child is the production daemon with a wrapped disk, network and clock.
package servers

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/vfs"
)

// seeder derives the state in which a workload's coins start.
type seeder struct {
	workload   *workload.Workload
	population *workload.Population
	fleetID    coin.FleetID
}

func newSeeder(w *workload.Workload, fleetID coin.FleetID) *seeder {
	return &seeder{w, workload.NewPopulation(w, 1), fleetID}
}

// computeKey returns a digest of everything that determines the data of server.
func (s *seeder) computeKey(server int) string {
	key := sha256.Sum256(fmt.Append(nil, s.fleetID, server, s.workload.Coins, s.population.FirstOrdinals))
	return fmt.Sprintf("%x", key[:8])
}

func (s *seeder) deriveOwnerSeed(id coin.ID) coin.Seed {
	return s.workload.DeriveWalletSeed(s.population.GetInitialOwner(id))
}

// numberSet is a coin's AN for each server.
type numberSet [coin.MaxServers]coin.AuthenticityNumber

// computeRoot returns the root of id at generation 1, which takes about 100 hashes, and the ANs from which it derives.
func (s *seeder) computeRoot(id coin.ID) (_ coin.Root, numbers numberSet) {
	seed, version := s.deriveOwnerSeed(id), coin.Version{Coin: id, Generation: 1}
	var tokens [coin.MaxServers]coin.SpendToken
	for server := range coin.ServerIndex(coin.MaxServers) {
		numbers[server] = seed.DeriveNumber(version, server)
		tokens[server] = numbers[server].DeriveToken()
	}
	return coin.ComputeRoot(version, tokens[:]), numbers
}

// writeStores is [Seed] with the roots from getCoin, which is called concurrently.
// Its numberSet needs only the ANs of the directories' servers.
func (s *seeder) writeStores(dataDirectories map[int]string, getCoin func(coin.ID) (coin.Root, numberSet)) error {
	var options []store.Options
	for index, directory := range dataDirectories {
		options = append(options, store.Options{
			FS: vfs.OS, DataDirectory: directory, Fleet: s.fleetID, Server: coin.ServerIndex(index), Parallelism: runtime.NumCPU(),
		})
	}
	return store.BuildMany(options, s.workload.Coins, func(id coin.ID, states []replica.State) {
		root, numbers := getCoin(id)
		record := quorum.Record{Generation: 1, Tag: coin.BuildTag(root, coin.Memo{})}
		report := quorum.Report{Record: record, HasNumber: true}
		for index := range states {
			states[index] = replica.State{Report: report, Number: numbers[options[index].Server]}
		}
	})
}

// Seed writes every coin of w at generation 1 to the data directories, which are
// keyed by server index and must be missing or empty. It uses all cores.
func Seed(w *workload.Workload, fleetID coin.FleetID, dataDirectories map[int]string) error {
	s := newSeeder(w, fleetID)
	return s.writeStores(dataDirectories, s.computeRoot)
}

// copyFromCache copies the data directory cached to destination. If cached is
// missing, it first has write create it.
func copyFromCache(cached, destination string, write func(directory string) error) error {
	if _, err := os.Stat(cached); errors.Is(err, fs.ErrNotExist) {
		partial := cached + vfs.TemporarySuffix
		if err := os.RemoveAll(partial); err != nil {
			return err
		}
		if err := write(partial); err != nil {
			return err
		}
		if err := os.Rename(partial, cached); err != nil {
			return err
		}
	}
	return copyDataDirectory(cached, destination)
}
