package daemon

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/fleetwatch"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
)

// stalledFS blocks the creation of the directory stalledPath until gate is closed.
type stalledFS struct {
	vfs.FS
	stalledPath string
	gate        chan struct{}
}

func (s stalledFS) MkdirAll(path string) error {
	if path == s.stalledPath {
		<-s.gate
	}
	return s.FS.MkdirAll(path)
}

func TestStalledSnapshotCountsAsFailedAfter15Minutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := stalledFS{vfs.OS, filepath.Join(t.TempDir(), "stalled"), make(chan struct{})}
		p := &process{Options: Options{DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, metrics: monitor.NewMetrics(), snapshotSlot: make(chan struct{}, 1)}
		p.tracker = fleetwatch.NewTracker("", new(fleet.Fleet), p.Logger, nil)
		coins, err := store.Open(store.Options{FS: fileSystem, DataDirectory: p.DataDirectory, RuntimeDirectory: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		defer coins.Close()
		p.running.Store(&runningNode{store: coins})
		registry := prometheus.NewRegistry()
		registry.MustRegister(p.metrics.SnapshotFailures)
		checkFailureCount := func(delay time.Duration, expected float64) {
			t.Helper()
			time.Sleep(delay)
			if families, err := registry.Gather(); err != nil || families[0].GetMetric()[0].GetCounter().GetValue() != expected {
				t.Errorf("the metrics are %v with error %v, expected %v failures", families, err, expected)
			}
		}
		writeSnapshot := func(destination string) error {
			_, err := p.writeSnapshot(SnapshotRequest{Destination: destination})
			return err
		}

		if err := writeSnapshot(t.TempDir()); err != nil {
			t.Fatal(err)
		}
		stalledResult := make(chan error)
		go func() { stalledResult <- writeSnapshot(fileSystem.stalledPath) }()
		checkFailureCount(15*time.Minute-time.Second, 0)
		checkFailureCount(2*time.Second, 1)
		if err := writeSnapshot(t.TempDir()); err == nil || !strings.Contains(err.Error(), "an earlier snapshot has not ended after 15m") {
			t.Errorf("a snapshot behind the stalled one gives error %v, expected a timeout", err)
		}
		close(fileSystem.gate)
		if err := <-stalledResult; err != nil {
			t.Errorf("the resumed snapshot gives error %v, expected nil", err)
		}
	})
}
