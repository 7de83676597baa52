//go:build ignore

// Usage: client FLEET_FILE DATA_DIRECTORY RUNTIME_DIRECTORY SERVER_INDEX
// It changes the AN of each coin below 1,000 on that stopped server, under valid checksums.
package main

import (
	"errors"
	"log"
	"os"
	"strconv"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
)

func main() {
	servers, loadError := fleet.Load(os.Args[1])
	index, parseError := strconv.ParseUint(os.Args[4], 10, 8)
	if err := errors.Join(loadError, parseError); err != nil {
		log.Fatal(err)
	}
	coins, err := store.Open(store.Options{
		FS: vfs.OS, DataDirectory: os.Args[2], RuntimeDirectory: os.Args[3], BootID: "injector",
		Fleet: servers.ID, Server: coin.ServerIndex(index),
	})
	if err != nil {
		log.Fatal(err)
	}
	for id := range coin.ID(1000) {
		if state := coins.Get(id); state.HasNumber {
			state.Number[0]++
			coins.Put(id, state)
		}
	}
	if err := coins.Close(); err != nil {
		log.Fatal(err)
	}
}
