package store

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"testing"

	"example.com/lodestone/internal/vfs"
)

// forEachDamagedFile calls test with a running store for each of its files and each kind of damage.
func forEachDamagedFile(t *testing.T, test func(t *testing.T, f *servedStore, damage string)) {
	flipBit := func(getOffset func(f *servedStore, path string, size int64) int64) func(*testing.T, *servedStore, string) {
		return func(t *testing.T, f *servedStore, path string) {
			content := mustReadFile(t, f.fs, path)
			offset := getOffset(f, path, int64(len(content)))
			file, err := f.fs.OpenReadWrite(path)
			requireNoError(t, err)
			_, err = file.WriteAt([]byte{content[offset] ^ 1}, offset)
			requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
		}
	}
	for damage, apply := range map[string]func(*testing.T, *servedStore, string){
		"first byte":  flipBit(func(*servedStore, string, int64) int64 { return 0 }),
		"middle byte": flipBit(func(_ *servedStore, _ string, size int64) int64 { return size / 2 }),
		"last byte": flipBit(func(f *servedStore, path string, size int64) int64 {
			if path == f.options.getLogPath(f.store.logSequence) {
				return f.store.log.Size() - 2 // The end marker of a batch holds no data.
			}
			return size - 1
		}),
		"missing": func(t *testing.T, f *servedStore, path string) { requireNoError(t, f.fs.Remove(path)) },
		"stale": func(t *testing.T, f *servedStore, path string) {
			content, err := vfs.ReadFile(f.earlier, path)
			if !errors.Is(err, fs.ErrNotExist) {
				requireNoError(t, err)
			}
			requireNoError(t, vfs.WriteFile(f.fs, path, content))
		},
	} {
		for _, path := range listDataFiles(t, newServedStore(t).fs, "/data") {
			t.Run(damage+" "+filepath.Base(path), func(t *testing.T) {
				f := newServedStore(t)
				apply(t, f, filepath.Join("/data", filepath.Base(path)))
				test(t, f, damage)
			})
		}
	}
}

func TestSnapshotOfDamagedFilesFailsUntilTheNextCheckpoint(t *testing.T) {
	forEachDamagedFile(t, func(t *testing.T, f *servedStore, _ string) {
		if err := f.store.Snapshot("/snapshot"); !errors.Is(err, ErrDamaged) || !f.store.NeedsCheckpoint() {
			t.Fatalf("error %v and NeedsCheckpoint %t, expected ErrDamaged and true", err, f.store.NeedsCheckpoint())
		}
		requireNoError(t, errors.Join(f.store.Checkpoint(t.Context()), f.store.Snapshot("/snapshot")))
		if f.store.NeedsCheckpoint() {
			t.Error("a checkpoint is still due after the rewrite")
		}
		requireNoError(t, errors.Join(f.store.Close(), Restore(f.options, "/snapshot")))
		f.batches.getLast().requireEqual(t, f.restart(t))
	})
}

func TestOpenThatRequiresIntactDataChangesNoDamagedStore(t *testing.T) {
	forEachDamagedFile(t, func(t *testing.T, f *servedStore, damage string) {
		requireNoError(t, f.store.Close())
		if damage == "last byte" && mustOpen(t, newOptions(f.fs.Clone(true))).GetDamage() == nil {
			return // A corrupt last batch equals a torn write.
		}
		before := dumpDirectory(t, f.fs, "/data")
		f.options.RequiresIntact = true
		if _, err := Open(f.options); !errors.Is(err, ErrDamaged) {
			t.Fatalf("error %v, expected ErrDamaged", err)
		}
		if !bytes.Equal(dumpDirectory(t, f.fs, "/data"), before) {
			t.Fatal("the refused Open changed the data directory")
		}
	})
}
