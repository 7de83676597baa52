package testenv

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/gofrs/flock"
)

// coresPerFleetSlot is what one package's fleets need. The 25 servers of an idle fleet use about 0.6 cores.
const coresPerFleetSlot = 8

// fleetSlot stays locked until the process exits.
var fleetSlot *flock.Flock

// WaitForFleetSlot bounds how many packages of one 'go test' run fleets at once, since they would starve each other
// until their timeouts pass. A package that starts fleets calls it from init. In a child process it does nothing.
func WaitForFleetSlot() {
	if !slices.Contains(os.Args, "-test.paniconexit0") || slices.Contains(os.Args, "-test.fuzzworker") {
		return
	}
	// The go command puts each test binary in a subdirectory of one temporary directory.
	directory := filepath.Dir(filepath.Dir(os.Args[0]))
	for ; ; time.Sleep(100 * time.Millisecond) {
		for slot := range (runtime.GOMAXPROCS(0) + coresPerFleetSlot - 1) / coresPerFleetSlot {
			fleetSlot = flock.New(filepath.Join(directory, fmt.Sprintf("fleet-slot-%d.lock", slot)))
			isLocked, err := fleetSlot.TryLock()
			if err != nil {
				log.Fatal(err)
			}
			if isLocked {
				return
			}
		}
	}
}
