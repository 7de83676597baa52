package serverdir

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

func TestSeriesRemovesOnlyItsOwnOldestSnapshots(t *testing.T) {
	directory := t.TempDir()
	own := SnapshotSeries{Directory: directory, Server: 3}
	add := func(series SnapshotSeries, second int64, writeError error) string {
		t.Helper()
		path, err := series.Add(time.Unix(second, 0), 2, func(path string) error { return errors.Join(os.Mkdir(path, 0o700), writeError) })
		if !errors.Is(err, writeError) {
			t.Fatalf("Add returned %v, expected %v", err, writeError)
		}
		return path
	}
	expected := []string{
		add(SnapshotSeries{Directory: directory, Server: 4}, 1, nil), add(SnapshotSeries{Directory: directory, Fleet: coin.FleetID{1}, Server: 3}, 1, nil),
		filepath.Join(directory, own.getPrefix()+"keep-this"),
	}
	// A crash has left a partial snapshot.
	if err := errors.Join(os.Mkdir(expected[2], 0o700), os.Mkdir(filepath.Join(directory, own.getPrefix()+partialName), 0o700)); err != nil {
		t.Fatal(err)
	}
	add(own, 10, nil)
	add(own, 20, nil)
	expected = append(expected, add(own, 30, nil), add(own, 5, nil)) // The clock has been set back.
	add(own, 40, syscall.ENOSPC)
	slices.Sort(expected)
	if actual, _ := filepath.Glob(filepath.Join(directory, "*")); !slices.Equal(actual, expected) {
		t.Errorf("the directory holds %q, expected %q", actual, expected)
	}
}

func TestSeriesKeepsTheOrderOfWritesWhateverTheClockReads(t *testing.T) {
	series := SnapshotSeries{Directory: filepath.Join(t.TempDir(), "missing")}
	var written []string
	for _, second := range []int64{100, 1 << 35, 200, 200, 0} {
		path, addErr := series.Add(time.Unix(second, 0), 2, func(path string) error { return os.MkdirAll(path, 0o700) })
		written = append(written, path)
		actual, err := series.List()
		if expected := written[max(len(written)-2, 0):]; addErr != nil || err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("at second %d the series is %q with errors %v and %v, expected %q", second, actual, addErr, err, expected)
		}
	}
}
