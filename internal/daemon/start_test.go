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
	root, name := filepath.Dir(ownDirectory), filepath.Base(ownDirectory)
	other := options[0]
	other.DataDirectory = filepath.Join(t.TempDir(), "data")
	otherMarker := filepath.Join(filepath.Dir(root), "lodestone-other-"+name)
	t.Cleanup(func() { _ = os.Remove(otherMarker) })
	// The second run of the other user replaces the marker of the first.
	for range 2 {
		// As for another user, the run cannot reach this user's directory, and its marker has another name.
		hiddenDirectory, runDirectory := filepath.Join(root, "hidden-"+name), getRuntimeDirectory(other)
		requireNoError(t, os.Rename(ownDirectory, hiddenDirectory))
		stop = startServer(t, other)
		waitForState(t, other, monitor.StateServing)
		requireNoError(t, stop())
		requireNoError(t, os.Rename(root+"-"+filepath.Base(runDirectory), otherMarker))
		requireNoError(t, os.Rename(hiddenDirectory, ownDirectory))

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
	// onGate runs before each wait.
	onGate func()
}

func (g gatedFS) OpenReadWrite(path string) (vfs.File, error) {
	if strings.HasSuffix(path, g.suffix) {
		g.onGate()
		<-g.gate
	}
	return g.FS.OpenReadWrite(path)
}

func TestDamageFoundDuringCatchUpRestartsTheRecovery(t *testing.T) {
	const coinCount, lastSegment = 65536 + 10, "segment-00000001"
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

	// With one worker, Open reads no segment ahead, and so returns while the gate is closed.
	// The limit ends at the gate, since it would leave all 25 servers one thread.
	threadCount := runtime.GOMAXPROCS(1)
	restoreThreads := func() { runtime.GOMAXPROCS(threadCount) }
	defer restoreThreads()
	gated := gatedFS{vfs.OS, lastSegment, make(chan struct{}), restoreThreads}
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
	status := waitForState(t, options[0], monitor.StateServing)
	if expected := (store.Counts{Coins: coinCount, WithoutNumber: 10, GenerationSum: coinCount}); status.Node.Coins != expected || status.Node.Incarnations != 2 {
		t.Fatalf("counts %+v after %d incarnations, expected %+v after 2", status.Node.Coins, status.Node.Incarnations, expected)
	}
}
