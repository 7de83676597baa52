package servers

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/lodestone/internal/vfs"
)

func TestWritesReachTheFileAtTheirSync(t *testing.T) {
	const syncDelay = 20 * time.Millisecond
	path := filepath.Join(t.TempDir(), "log")
	file, err := faultyFS{vfs.OS, func() time.Duration { return syncDelay }}.Create(path)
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
