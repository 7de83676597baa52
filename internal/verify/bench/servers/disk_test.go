package servers

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/internal/vfs"
)

func TestWritesReachTheFileAtTheirSync(t *testing.T) {
	const syncDelay = 20 * time.Millisecond
	path := filepath.Join(t.TempDir(), "log")
	file, err := faultyFS{FS: vfs.OS, getSyncDelay: func() time.Duration { return syncDelay }}.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	expectContent := func(expected string) {
		t.Helper()
		if content, err := os.ReadFile(path); err != nil || string(content) != expected {
			t.Fatalf("file holds %q with error %v, expected %q", content, err, expected)
		}
	}
	_, firstErr := file.WriteAt([]byte("abcd"), 0)
	_, secondErr := file.WriteAt([]byte("XYZ"), 2)
	expectContent("")
	startedAt := time.Now()
	if err := errors.Join(firstErr, secondErr, file.Sync()); err != nil || time.Since(startedAt) < syncDelay {
		t.Fatalf("sync took %v with error %v, expected at least %v", time.Since(startedAt), err, syncDelay)
	}
	expectContent("abXYZ")
}

func TestConcurrentReadsShareTheReadRate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "segment")
	if err := os.WriteFile(path, make([]byte, 1<<20), 0o600); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		pacer := &readPacer{getRate: func() float64 { return 2 }}
		fileSystem, startedAt := faultyFS{FS: vfs.OS, pacer: pacer}, time.Now()
		var readers sync.WaitGroup
		for _, open := range []func(string) (vfs.File, error){fileSystem.Open, fileSystem.OpenReadWrite} {
			file, err := open(path)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			readers.Go(func() { _, _ = file.ReadOnce(nil) })
			readers.Go(func() { _, _ = vfs.ReadAll(file, nil) })
		}
		readers.Wait()
		if elapsed := time.Since(startedAt); elapsed != 2*time.Second {
			t.Errorf("reading 4 MiB at 2 MiB/s took %v, expected 2s", elapsed)
		}
	})
}
