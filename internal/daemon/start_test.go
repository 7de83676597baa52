package daemon_test

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startServers(t *testing.T, options []daemon.Options) (stop func()) {
	var stops []func() error
	for _, server := range options {
		stops = append(stops, startServer(t, server))
	}
	return func() {
		for _, stopServer := range stops {
			requireNoError(t, stopServer())
		}
	}
}

func TestRunOfAnotherUserInvalidatesTheWitness(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("every start is a recovery without a boot ID")
	}
	options := createFleet(t)
	stopPeers, stop := startServers(t, options[1:]), startServer(t, options[0])
	waitForState(t, options[0], monitor.StateServing)
	requireNoError(t, stop())

	ownDirectory := getRuntimeDirectory(options[0])
	if info, err := os.Stat(filepath.Dir(ownDirectory)); err != nil || info.Mode().Perm() != 0o755 {
		t.Fatalf("runtime root %v with error %v, expected one that other users can list", info, err)
	}
	otherRoot, err := os.MkdirTemp(filepath.Dir(filepath.Dir(ownDirectory)), "lodestone-")
	requireNoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(otherRoot) })
	other := options[0]
	other.DataDirectory, other.RuntimeDirectory = filepath.Join(t.TempDir(), "data"), filepath.Join(otherRoot, filepath.Base(ownDirectory))
	// The second run of the other user finds its runtime directory in place.
	for range 2 {
		stop = startServer(t, other)
		waitForState(t, other, monitor.StateServing)
		requireNoError(t, stop())

		// Without peers, nothing but the witness decides the state.
		stopPeers()
		stop = startServer(t, options[0])
		waitForState(t, options[0], monitor.StateIncarnation)
		stopPeers = startServers(t, options[1:])
		waitForState(t, options[0], monitor.StateServing)
		requireNoError(t, stop())
	}
	stopPeers()
	startServer(t, options[0])
	waitForState(t, options[0], monitor.StateServing)
}

// gatedFS delays opening the file whose name ends in suffix until gate is closed.
type gatedFS struct {
	vfs.FS
	suffix string
	gate   chan struct{}
}

func (g gatedFS) OpenReadWrite(path string) (vfs.File, error) {
	if strings.HasSuffix(path, g.suffix) {
		<-g.gate
	}
	return g.FS.OpenReadWrite(path)
}

func TestDamageFoundDuringCatchUpRestartsTheRecovery(t *testing.T) {
	const coinCount, lastSegment = 65536 + 10, "segment-00000001"
	// With one worker, Open reads no segment ahead, and so returns while the gate is closed.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	options := createFleet(t)
	var stores []store.Options
	for index, server := range options {
		stores = append(stores, store.Options{FS: vfs.OS, DataDirectory: server.DataDirectory, Fleet: server.Fleet.ID, Server: coin.ServerIndex(index)})
	}
	requireNoError(t, store.BuildMany(stores, coinCount, func(id coin.ID, states []replica.State) {
		for index := range states {
			states[index].Record.Generation, states[index].HasNumber = 1, true
		}
	}))
	startServers(t, options[1:])
	for _, peer := range options[1:] {
		waitForState(t, peer, monitor.StateServing)
	}
	epoch := waitForState(t, options[1], monitor.StateServing).Node.Epoch

	gated := gatedFS{vfs.OS, lastSegment, make(chan struct{})}
	options[0].FS = gated
	requireNoError(t, os.Truncate(filepath.Join(options[0].DataDirectory, lastSegment), 100))
	startServer(t, options[0])
	openGate := sync.OnceFunc(func() { close(gated.gate) })
	defer openGate()
	for deadline := time.Now().Add(testTimeout); waitForState(t, options[1], monitor.StateServing).Node.Epoch == epoch; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timeout: the server announced no incarnation while it loaded")
		}
	}
	openGate()
	report := waitForState(t, options[0], monitor.StateServing)
	if expected := (store.Counts{Coins: coinCount, WithoutNumber: 10}); report.Node.Coins != expected || report.Node.Incarnations != 2 {
		t.Fatalf("counts %+v after %d incarnations, expected %+v after 2", report.Node.Coins, report.Node.Incarnations, expected)
	}
}
