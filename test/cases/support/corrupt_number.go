//go:build ignore

// The fault injector of fix-keeps-corrupt-number.sh. Usage: client FLEET_FILE DATA_DIRECTORY RUNTIME_DIRECTORY MASK
// It XORs MASK into the first byte of the AN of coin 0 on the stopped server 0, under valid checksums, as a bit flip in memory
// before a checkpoint does. It prints that byte as it was before.
package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
)

func main() {
	servers, loadError := fleet.Load(os.Args[1])
	mask, parseError := strconv.ParseUint(os.Args[4], 10, 8)
	if err := errors.Join(loadError, parseError); err != nil {
		log.Fatal(err)
	}
	coins, err := store.Open(store.Options{FS: vfs.OS, DataDirectory: os.Args[2], RuntimeDirectory: os.Args[3], BootID: "injector", Fleet: servers.ID})
	if err != nil {
		log.Fatal(err)
	}
	state := coins.Get(0)
	if !state.HasNumber {
		log.Fatal("server 0 has no AN for coin 0")
	}
	fmt.Println(state.Number[0])
	state.Number[0] ^= byte(mask)
	coins.Put(0, state)
	if err := coins.Close(); err != nil {
		log.Fatal(err)
	}
}
