package daemon_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/vfs"
)

const testTimeout = time.Minute

// createFleet returns the options of 25 servers with empty data directories.
func createFleet(t *testing.T) []daemon.Options {
	t.Helper()
	local, err := localfleet.Create(t.TempDir(), localfleet.Options{})
	if err != nil {
		t.Fatal(err)
	}
	options := make([]daemon.Options, fleet.ServerCount)
	for server := range options {
		identity, err := fleet.LoadIdentity(filepath.Join(local.GetServerDirectory(server), "identity.toml"))
		if err != nil {
			t.Fatal(err)
		}
		options[server] = daemon.Options{Fleet: local.Description, Identity: identity, DataDirectory: local.GetDataDirectory(server)}
	}
	return options
}

func getRuntimeDirectory(options daemon.Options) string {
	self, _ := options.Fleet.FindServer(options.Identity)
	return daemon.GetDefaultRuntimeDirectory(options.Fleet.ID, self, options.DataDirectory)
}

// startServer runs a server in this process and returns a function that stops it and returns Run's error.
func startServer(t *testing.T, options daemon.Options) (stop func() error) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- daemon.Run(ctx, options) }()
	stop = sync.OnceValue(func() error { cancel(); return <-result })
	t.Cleanup(func() { _, _ = stop(), os.RemoveAll(getRuntimeDirectory(options)) })
	return stop
}

func waitForState(t *testing.T, options daemon.Options, state monitor.State) *monitor.Status {
	t.Helper()
	self, _ := options.Fleet.FindServer(options.Identity)
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(10 * time.Millisecond) {
		status, err := monitor.FetchStatus(t.Context(), options.Fleet.Servers[self].StatusAddress)
		if err == nil && status.State == state {
			return status
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout: status %+v with error %v, expected state %s", status, err, state)
		}
	}
}

func TestWitnessDecidesRecovery(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("every start is a recovery without a boot ID")
	}
	options := createFleet(t)
	stop := startServer(t, options[0])
	for _, peer := range options[1:] {
		startServer(t, peer)
	}
	waitForState(t, options[0], monitor.StateServing)
	moved := options[0]
	moved.DataDirectory = filepath.Join(t.TempDir(), "data")
	if _, err := daemon.RequestSnapshot(t.Context(), getRuntimeDirectory(options[0]), daemon.SnapshotRequest{Destination: moved.DataDirectory}); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		name             string
		options          daemon.Options
		expectedRecovery bool
	}{
		{"restart", options[0], false},
		{"start on a copy", moved, true},
		{"return to the first data directory", options[0], true},
		{"second restart", options[0], false},
	} {
		previous := waitForState(t, options[0], monitor.StateServing).Node.Incarnations
		if err := stop(); err != nil {
			t.Fatal(err)
		}
		stop = startServer(t, step.options)
		if actual := waitForState(t, step.options, monitor.StateServing).Node.Incarnations; (actual > previous) != step.expectedRecovery {
			t.Fatalf("%s: incarnations went from %d to %d, expected recovery to be %t", step.name, previous, actual, step.expectedRecovery)
		}
		// Peers also force a recovery on a stale witness, but only after the server has begun to serve.
		_, err := os.Stat(filepath.Join(getRuntimeDirectory(options[0]), "witness"))
		if step.options.DataDirectory == moved.DataDirectory && !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("%s: stat of the first data directory's witness returned %v, expected it to be removed", step.name, err)
		}
	}
}

func TestSecondProcessIsRefused(t *testing.T) {
	options := createFleet(t)[0]
	stop := startServer(t, options)
	waitForState(t, options, monitor.StateIncarnation)
	other := options
	other.DataDirectory = t.TempDir()
	for _, second := range []daemon.Options{options, other} {
		if err := daemon.Run(t.Context(), second); !errors.Is(err, vfs.ErrLocked) {
			t.Errorf("second Run on %s returned %v, expected vfs.ErrLocked", second.DataDirectory, err)
		}
	}
	if actual, err := daemon.FindProcess(options.DataDirectory); err != nil || actual != os.Getpid() {
		t.Errorf("process %d with error %v, expected %d", actual, err, os.Getpid())
	}
	if err := stop(); err != nil {
		t.Fatal(err)
	}
	if _, err := daemon.FindProcess(options.DataDirectory); !errors.Is(err, daemon.ErrNotRunning) {
		t.Errorf("after the stop: error %v, expected ErrNotRunning", err)
	}
}

// failingFS fails every Sync once isFailing is set, and blocks it while stall is locked.
type failingFS struct {
	vfs.FS
	isFailing atomic.Bool
	stall     sync.RWMutex
}

type failingFile struct {
	vfs.File
	fs *failingFS
}

func (f *failingFS) Create(path string) (vfs.File, error) {
	file, err := f.FS.Create(path)
	return failingFile{file, f}, err
}

func (f *failingFS) OpenReadWrite(path string) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path)
	return failingFile{file, f}, err
}

func (f failingFile) Sync() error {
	f.fs.stall.RLock()
	defer f.fs.stall.RUnlock()
	if f.fs.isFailing.Load() {
		return syscall.EIO
	}
	return f.File.Sync()
}

func TestFailedSyncEndsRun(t *testing.T) {
	options, disk := createFleet(t), &failingFS{FS: vfs.OS}
	options[0].FS = disk
	defer os.RemoveAll(getRuntimeDirectory(options[0]))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- daemon.Run(ctx, options[0]) }()
	waitForState(t, options[0], monitor.StateIncarnation)
	disk.isFailing.Store(true)
	for _, peer := range options[1:] {
		startServer(t, peer)
	}
	if err := <-result; !errors.Is(err, syscall.EIO) || ctx.Err() != nil {
		t.Errorf("Run returned %v with context error %v, expected EIO before the timeout", err, ctx.Err())
	}
}

func TestStalledSyncIsReportedUntilItReturns(t *testing.T) {
	options, disk := createFleet(t), &failingFS{FS: vfs.OS}
	options[0].FS = disk
	startServer(t, options[0])
	waitForState(t, options[0], monitor.StateIncarnation)
	disk.stall.Lock()
	endStall := sync.OnceFunc(disk.stall.Unlock)
	defer endStall()
	for _, peer := range options[1:] {
		startServer(t, peer)
	}
	waitForState(t, options[0], monitor.StateStalled)
	status := new(monitor.Sampler).Sample(t.Context(), options[0].Fleet, testTimeout)
	if expected := (monitor.Problem{IsCritical: true, Text: "Stalled disks, whose syncs do not return: servers [0]"}); !slices.Contains(status.Problems, expected) {
		t.Errorf("problems %+v, expected %+v", status.Problems, expected)
	}
	endStall()
	waitForState(t, options[0], monitor.StateServing)
}

func TestStalledDiskOfAnIdleServerIsReported(t *testing.T) {
	options, disk := createFleet(t), &failingFS{FS: vfs.OS}
	options[0].FS = disk
	startServer(t, options[0])
	// Without peers the server commits nothing.
	waitForState(t, options[0], monitor.StateIncarnation)
	time.Sleep(time.Second)
	disk.stall.Lock()
	endStall := sync.OnceFunc(disk.stall.Unlock)
	defer endStall()
	waitForState(t, options[0], monitor.StateStalled)
	endStall()
	waitForState(t, options[0], monitor.StateIncarnation)
}
