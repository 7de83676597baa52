//go:build ignore

// The fault injector of corrupt-round-gives-two-records.sh. Usage: client FLEET_FILE DATA_DIRECTORY RUNTIME_DIRECTORY
// It sets one high bit in the round of coin 0 on the stopped server 0, under valid checksums, as a bit flip in memory before a write does.
package main

import (
	"errors"
	"log"
	"os"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
)

func main() {
	servers, err := fleet.Load(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	coins, err := store.Open(store.Options{FS: vfs.OS, DataDirectory: os.Args[2], RuntimeDirectory: os.Args[3], BootID: "injector", Fleet: servers.ID})
	if err != nil {
		log.Fatal(err)
	}
	state := coins.Get(0)
	if !state.HasVote {
		log.Fatal("server 0 has no vote for coin 0")
	}
	state.Round |= 1 << 20
	coins.Put(0, state)
	_, err = coins.Flush()
	if err := errors.Join(err, coins.Close()); err != nil {
		log.Fatal(err)
	}
}
