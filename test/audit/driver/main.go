//go:build linux

// Command driver runs a fleet, its relays, Go wallets and hosts as processes under load and faults, and records every
// call. It needs root and namespaces of its own, so start it with test/audit/run.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// dataDirectory is in the mount namespace's own tmpfs.
const dataDirectory = "/dev/shm/audit"

var (
	binaryPath      = flag.String("binary", "", "path of lodestone")
	lyingBinaryPath = flag.String("lying-binary", "", "path of the lodestone build with package lies")
	outputDirectory = flag.String("output", "", "directory for record.jsonl and logs")
	seed            = flag.Uint64("seed", 1, "seed of the load and the faults; it does not fix their timing")
	honestDuration  = flag.Duration("honest", 80*time.Second, "duration of the load while all servers are honest")
	lyingDuration   = flag.Duration("lying", 100*time.Second, "duration of the load with one lying server")
	paymentRate     = flag.Int("rate", 50, "payments and other scenarios started each second")
	faultPattern    = flag.String("faults", ".", "regular expression that selects the faults by name")
	liePattern      = flag.String("lies", ".", "regular expression that selects the lies by name")
	agentAddress    = flag.String("agent", "", "internal: serve the wallet directories in the arguments here")
)

var serialNumber atomic.Uint64

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}

func buildPath(format string, values ...any) string {
	return filepath.Join(dataDirectory, fmt.Sprintf(format, values...))
}

func createPath(prefix string) string { return buildPath("%s-%d", prefix, serialNumber.Add(1)) }

func createRandom() *rand.Rand { return rand.New(rand.NewPCG(*seed, serialNumber.Add(1))) }

func pickValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func sleepBetween(random *rand.Rand, minimumMS, maximumMS int) {
	time.Sleep(time.Duration(minimumMS+random.IntN(maximumMS-minimumMS+1)) * time.Millisecond)
}

// runForEach calls task for each of values, in up to 32 goroutines.
func runForEach[T any](values []T, task func(T)) {
	var group sync.WaitGroup
	semaphore := make(chan struct{}, 32)
	for _, value := range values {
		semaphore <- struct{}{}
		group.Go(func() {
			task(value)
			<-semaphore
		})
	}
	group.Wait()
}

// waitUntil polls condition, and reports whether it became true within timeout.
func waitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func requireWithin(timeout time.Duration, description string, condition func() bool) {
	if !waitUntil(timeout, condition) {
		panic(fmt.Sprintf("timeout of %v while waiting until %s", timeout, description))
	}
}

func main() {
	flag.Parse()
	if *agentAddress != "" {
		runAgent(flag.Args())
		return
	}
	requireNoError(os.MkdirAll(filepath.Join(*outputDirectory, "logs"), 0o700))
	requireNoError(os.MkdirAll(dataDirectory, 0o755))
	recordFile = requireValue(os.Create(filepath.Join(*outputDirectory, "record.jsonl")))
	time.AfterFunc(*honestDuration+*lyingDuration+8*time.Minute, func() {
		panic("the run exceeded -honest plus -lying by 8 minutes")
	})
	markConnections()
	startFleet()
	startWebhookReceiver()
	startNodes()
	fundAccounts()

	var load sync.WaitGroup
	startObservers(&load)
	load.Go(func() { generateLoad(&load) })
	injectFaults()
	drainLoad(&load)
	auditFinalState()
}
