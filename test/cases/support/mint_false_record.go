//go:build ignore

// The fault injector of false-record-stops-minting.sh. Usage: client FLEET_FILE DATA_DIRECTORY RUNTIME_DIRECTORY COIN_ID
// It sets the lowest bit of the generation of the unminted COIN_ID on the stopped server 0, under valid checksums, as a bit flip in
// memory before a checkpoint does.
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
	id, parseError := strconv.ParseUint(os.Args[4], 10, 32)
	if err := errors.Join(loadError, parseError); err != nil {
		log.Fatal(err)
	}
	coins, err := store.Open(store.Options{FS: vfs.OS, DataDirectory: os.Args[2], RuntimeDirectory: os.Args[3], BootID: "injector", Fleet: servers.ID})
	if err != nil {
		log.Fatal(err)
	}
	state := coins.Get(coin.ID(id))
	state.Record.Generation ^= 1
	coins.Put(coin.ID(id), state)
	if err := coins.Close(); err != nil {
		log.Fatal(err)
	}
}
