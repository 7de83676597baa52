// Package walletmodel_test compares the answers of the Go package, the commands and the HTTP API with a reference
// model, under random retries, timeouts, interrupts, kills and restores. A seed fixes the choices, but not the timing.
package walletmodel_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/cli/servercmd"
	"example.com/lodestone/internal/cli/walletcmd"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/wallet"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of the random choices")
	minPaymentCount = flag.Int("payments", 40, "fewest payments for each interface")
	scenarioCount   = flag.Int("scenarios", 72, "number of retry scenarios for each interface")
	sweepCount      = flag.Int("sweeps", defaultSweepCount, "number of seeds, from -seed on, that sweep a fault over the accesses to the databases")
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == "server" || os.Args[1] == "wallet" || os.Args[1] == "mint") {
		ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt)
		os.Exit(int(cli.Execute(ctx, cli.NewRootCommand(servercmd.NewCommand(), walletcmd.NewCommand(), walletcmd.NewMintCommand()), os.Args[1:])))
	}
	// A shell's background job ignores SIGINT, and the commands would inherit that. A handler is not inherited.
	if signal.Ignored(os.Interrupt) {
		signal.Notify(make(chan os.Signal, 1), os.Interrupt)
	}
	m.Run()
}

// must returns value, or panics if err is not nil.
func must[Value any](value Value, err error) Value {
	if err != nil {
		log.Panic(err)
	}
	return value
}

// startFleet returns a running fleet with unit, which may be zero.
func startFleet(t *testing.T, unit fleet.Unit) *localfleet.Fleet {
	servers := must(localfleet.Create(filepath.Join(t.TempDir(), "fleet"), localfleet.Options{Unit: unit}))
	t.Cleanup(func() { _ = servers.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(0, errors.Join(servers.Start(), servers.WaitUntilServing(ctx)))
	return servers
}

func TestAnswersMatchTheModel(t *testing.T) {
	servers := startFleet(t, fleet.Unit{Name: "USD", Decimals: 2})
	for name, newDriver := range map[string]func(directory string) driver{
		"library": func(directory string) driver { return &libraryDriver{directory: directory} },
		"command": func(directory string) driver { return commandDriver{directory} },
		"http":    func(directory string) driver { return &httpDriver{directory: directory} },
	} {
		t.Run(name+" with change", func(t *testing.T) { runRepaymentSchedule(t, servers, newDriver) })
		t.Run(name, func(t *testing.T) {
			s := newSchedule(t, servers, newDriver)
			s.requiresKey = name == "http"
			for len(s.payments) < *minPaymentCount || s.lacksFault() {
				if len(s.payments) == 10**minPaymentCount {
					t.Fatalf("a fault never took effect: interruptions by kind %v, %d restores", s.interruptionCounts, s.restoreCount)
				}
				s.runPayment()
			}
			t.Logf("%d payments, %d attempts, interruptions by kind %v, %d restores", len(s.payments), s.attemptCount, s.interruptionCounts, s.restoreCount)
		})
	}
}

// createBackup returns the text that w.WriteBackup writes.
func createBackup(w *wallet.Wallet, options wallet.BackupOptions) []byte {
	var text bytes.Buffer
	must(0, w.WriteBackup(context.Background(), &text, options))
	return text.Bytes()
}
