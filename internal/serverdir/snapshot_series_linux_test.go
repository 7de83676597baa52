package serverdir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"
)

// An operator who copies a snapshot back as root leaves such a one.
func TestUnremovableSnapshotBlocksNoLaterOne(t *testing.T) {
	series := SnapshotSeries{Directory: t.TempDir()}
	if err := errors.Join(os.Chmod(filepath.Dir(series.Directory), 0o755), os.Chmod(series.Directory, 0o777)); err != nil {
		t.Fatal(err)
	}
	// Root may remove anything, so it becomes nobody. The thread ends with the test.
	runtime.LockOSThread()
	_ = syscall.Setfsuid(65534)
	defer func() { _ = syscall.Setfsuid(os.Geteuid()) }()
	if _, err := series.Add(time.Unix(1, 0), 1, func(path string) error {
		return errors.Join(os.MkdirAll(filepath.Join(path, "data"), 0o700), os.Chmod(path, 0o500))
	}); err != nil {
		t.Fatal(err)
	}
	write := func(path string) error { return os.Mkdir(path, 0o700) }
	for second := range int64(3) {
		path, err := series.Add(time.Unix(2+second, 0), 1, write)
		if listed, _ := series.List(); !errors.Is(err, fs.ErrPermission) || !slices.Equal(listed, []string{path}) {
			t.Errorf("Add returned %q and %v, and the series is %q; expected that path alone, and a permission error",
				path, err, listed)
		}
	}
	paths, _ := filepath.Glob(filepath.Join(series.Directory, "*"))
	for _, path := range paths {
		if err := os.Chmod(path, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	_, err := series.Add(time.Unix(9, 0), 1, write)
	if names, _ := os.ReadDir(series.Directory); err != nil || len(paths) != 2 || len(names) != 1 {
		t.Errorf("of %q, %v remain with the error %v; expected one of two", paths, names, err)
	}
}
