package fileowner

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/internal/vfs"
)

func TestRootCreatesSubdirectoriesAndFilesForTheOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the test needs root")
	}
	directory, expected := t.TempDir(), Owner{12345, 12345}
	subdirectory := filepath.Join(directory, "first", "second")
	// The fleet file of a succession is replaced through vfs.OS.
	err := errors.Join(expected.Assign(directory), expected.NewFS(directory).MkdirAll(subdirectory), vfs.WriteFile(vfs.OS, filepath.Join(subdirectory, "file"), nil))
	lock, lockErr := vfs.OS.Lock(filepath.Join(subdirectory, "lock"))
	if err = errors.Join(err, lockErr); err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	err = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && getOwner(info) != expected {
			t.Errorf("%s belongs to %v, expected %v", path, getOwner(info), expected)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
