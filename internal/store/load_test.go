package store

import (
	"errors"
	"path/filepath"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs/memfs"
)

// openCopyAfterPowerLoss copies the store in source without a sync, opens the copy, cuts the power and opens it again.
func openCopyAfterPowerLoss(t *testing.T, source *memfs.FS) *Store {
	t.Helper()
	copied := memfs.New()
	requireNoError(t, copied.MkdirAll("/data"))
	for _, name := range listDataFiles(t, source, "/data") {
		path := filepath.Join("/data", filepath.Base(name))
		file, err := copied.Create(path)
		requireNoError(t, err)
		_, err = file.WriteAt(mustReadFile(t, source, path), 0)
		requireNoError(t, errors.Join(err, file.Close()))
	}
	mustOpen(t, newOptions(copied))
	copied.Crash(nil)
	reopened := mustOpen(t, newOptions(copied))
	requireNoError(t, reopened.GetDamage())
	return reopened
}

func TestUnsyncedCopySurvivesPowerLossOnceOpened(t *testing.T) {
	source := newServedStore(t)
	source.batches.getLast().requireEqual(t, openCopyAfterPowerLoss(t, source.fs))
}

func TestUnsyncedCopyOfALargeTableSurvivesPowerLossOnceOpened(t *testing.T) {
	source := memfs.New()
	s := mustOpen(t, newOptions(source))
	for index := range coin.ID(minFileSystemSyncSegments) {
		s.Put(index*segmentSize, computeMintedState(index))
	}
	requireNoError(t, s.Checkpoint(t.Context()))
	if counts := openCopyAfterPowerLoss(t, source).GetCounts(); counts.Coins != minFileSystemSyncSegments {
		t.Errorf("the copy has %d coins, expected %d", counts.Coins, minFileSystemSyncSegments)
	}
}
