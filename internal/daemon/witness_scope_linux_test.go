package daemon_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/lodestone/internal/daemon"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
)

// writeServedDisk gives server 0 a disk that has served, and a witness for the directories in boundPaths.
func writeServedDisk(t *testing.T, options daemon.Options, boundPaths ...string) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	requireNoError(t, errors.Join(err, os.MkdirAll(getRuntimeDirectory(options), 0o700), os.MkdirAll(options.DataDirectory, 0o700)))
	bootID := strings.TrimSpace(string(content))
	for _, path := range boundPaths {
		var status syscall.Stat_t
		requireNoError(t, syscall.Stat(path, &status))
		bootID = store.BindBootID(bootID, fmt.Sprintf("%d:%d", status.Dev, status.Ino))
	}
	coins, err := store.Open(store.Options{
		FS: vfs.OS, DataDirectory: options.DataDirectory, RuntimeDirectory: getRuntimeDirectory(options),
		BootID: bootID, Fleet: options.Fleet.ID,
	})
	requireNoError(t, err)
	lineage := replica.Lineage{Version: replica.LineageVersion, Accounted: []uint64{7}, Current: 7, LastServed: 7, Number: 1}
	coins.PutMeta(lineage.Encode())
	coins.SetWitness(lineage.Current)
	requireNoError(t, coins.Close())
}

// requireStartState runs a server without peers, so that only its witness decides its state.
func requireStartState(t *testing.T, options daemon.Options, expected monitor.State) {
	t.Helper()
	stop := startServer(t, options)
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(10 * time.Millisecond) {
		status, err := monitor.FetchStatus(t.Context(), options.Fleet.Servers[0].StatusAddress)
		if err == nil && status.State == expected {
			break
		}
		if err == nil && status.State != monitor.StateLoading || time.Now().After(deadline) {
			t.Fatalf("status %+v with error %v, expected state %s", status, err, expected)
		}
	}
	requireNoError(t, stop())
}

// replaceWithCopy gives the directory at path a new inode with the same files.
func replaceWithCopy(t *testing.T, path string) {
	original := path + "-original"
	t.Cleanup(func() { _ = os.RemoveAll(original) })
	requireNoError(t, os.Rename(path, original))
	requireNoError(t, os.CopyFS(path, os.DirFS(original)))
}

func TestWitnessFailsInACopyOfEitherDirectory(t *testing.T) {
	for name, getPath := range map[string]func(daemon.Options) string{
		"data directory":    func(options daemon.Options) string { return options.DataDirectory },
		"runtime directory": getRuntimeDirectory,
	} {
		t.Run(name, func(t *testing.T) {
			options := createFleet(t)[0]
			writeServedDisk(t, options, options.DataDirectory, getRuntimeDirectory(options))
			requireStartState(t, options, monitor.StateServing)
			requireStartState(t, options, monitor.StateServing)
			replaceWithCopy(t, getPath(options))
			requireStartState(t, options, monitor.StateIncarnation)
		})
	}
}

func TestWitnessWithoutDirectoriesFails(t *testing.T) {
	options := createFleet(t)[0]
	writeServedDisk(t, options)
	requireStartState(t, options, monitor.StateIncarnation)
}
