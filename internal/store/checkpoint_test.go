package store

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/internal/vfs/memfs"
)

// The clock of synctest is simulated.
func TestCheckpointPausesWhileBusyWithinBounds(t *testing.T) {
	for name, c := range map[string]struct {
		logLimit                    int64
		busyDuration, expectedPause time.Duration
		isArchiveRequested          bool
		coinCount                   int
	}{
		"not busy":                       {1 << 20, 0, 0, false, 0},
		"busy for a while":               {1 << 20, 20 * time.Second, 20 * time.Second, false, 0},
		"always busy":                    {1 << 20, time.Hour, maxCheckpointPause, false, 0},
		"log at twice its limit":         {1, time.Hour, 0, false, 0},
		"archive requested":              {1 << 20, time.Hour, 0, true, 0},
		"log far below the table's size": {1, 20 * time.Second, 20 * time.Second, false, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				options, start := newOptions(memfs.New()), time.Now()
				options.Parallelism, options.CheckpointLogBytes = 2, c.logLimit
				options.IsBusy = func() bool { return time.Since(start) < c.busyDuration }
				requireNoError(t, Build(options, c.coinCount, computeMintedState))
				s := mustOpen(t, options)
				defer s.Close()
				for _, id := range testIDs {
					transferCoin(s, id)
				}
				if c.isArchiveRequested {
					s.RequestArchive()
				}
				requireNoError(t, s.Checkpoint(t.Context()))
				if pause := time.Since(start).Round(time.Second); pause != c.expectedPause {
					t.Errorf("the checkpoint paused for %v, expected %v", pause, c.expectedPause)
				}
			})
		})
	}
}
