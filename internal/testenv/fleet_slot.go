package testenv

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"
)

// coresPerFleet is what a fleet needs, so that short timeouts end only in the outages that a test causes.
const coresPerFleet = 4

// heldSlots keeps the locks of WaitForFleetSlot from the garbage collector, which would close their files.
var heldSlots sync.Map

// isStartedByGoTest is false in a process that a test or the fuzzer has started.
func isStartedByGoTest() bool {
	return slices.Contains(os.Args, "-test.paniconexit0") && !slices.Contains(os.Args, "-test.fuzzworker")
}

// WaitForFleetSlot bounds how many fleets the packages of one 'go test' run at once, since they would starve each other
// until their timeouts pass. A parallel test holds a slot while its fleet runs. A package that runs one fleet at a time
// calls it from init instead, and never calls release. In a child process it does nothing.
func WaitForFleetSlot() (release func()) {
	if !isStartedByGoTest() {
		return func() {}
	}
	// The go command puts each test binary in a subdirectory of one temporary directory.
	directory := filepath.Dir(filepath.Dir(os.Args[0]))
	for ; ; time.Sleep(100 * time.Millisecond) {
		for index := range max(runtime.GOMAXPROCS(0)/coresPerFleet, 1) {
			slot := flock.New(filepath.Join(directory, fmt.Sprintf("fleet-slot-%d.lock", index)))
			isLocked, err := slot.TryLock()
			if err != nil {
				log.Fatal(err)
			}
			if isLocked {
				heldSlots.Store(slot, nil)
				return func() { heldSlots.Delete(slot); _ = slot.Unlock() }
			}
		}
	}
}
