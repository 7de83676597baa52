//go:build ignore

// The set-up of catch-up-fills-data-disk.sh. Usage: client FLEET_DIRECTORY SNAPSHOT_DIRECTORY COIN_COUNT CHANGED_COUNT
// It writes a snapshot of server 7 with COIN_COUNT coins, and the data of all other servers after a transfer of the first CHANGED_COUNT.
package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
)

const restoredServer = 7

func main() {
	servers, loadError := fleet.Load(os.Args[1] + "/fleet.toml")
	coinCount, countError := strconv.Atoi(os.Args[3])
	changedCount, changedError := strconv.Atoi(os.Args[4])
	if err := errors.Join(loadError, countError, changedError); err != nil {
		log.Fatal(err)
	}
	var options []store.Options
	for server := range coin.ServerIndex(coin.MaxServers) {
		directory := fmt.Sprintf("%s/server-%02d/data", os.Args[1], server)
		options = append(options, store.Options{FS: vfs.OS, DataDirectory: directory, Fleet: servers.ID, Server: server, Parallelism: 4})
	}
	options[restoredServer].DataDirectory = os.Args[2]
	err := store.BuildMany(options, coinCount, func(id coin.ID, states []replica.State) {
		for server := range states {
			state := &states[server]
			if state.Record.Generation, state.HasNumber, state.Number[0] = 1, true, 1; server != restoredServer && int(id) < changedCount {
				state.Record.Generation++
			}
			binary.LittleEndian.PutUint64(state.Record.Tag[:], uint64(id)<<32|uint64(state.Record.Generation))
		}
	})
	if err != nil {
		log.Fatal(err)
	}
}
