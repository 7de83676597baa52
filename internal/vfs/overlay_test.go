package vfs_test

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/lodestone/internal/vfs"
)

func requireNoErrors(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestOverlayFileMatchesARealFileAndLeavesItsBaseUnchanged(t *testing.T) {
	const maxOffset = 30_000
	source := rand.NewChaCha8([32]byte{1})
	random, original := rand.New(source), make([]byte, maxOffset/2)
	_, _ = source.Read(original)
	basePath, modelPath := filepath.Join(t.TempDir(), "base"), filepath.Join(t.TempDir(), "model")
	requireNoErrors(t, os.WriteFile(basePath, original, 0o600), os.WriteFile(modelPath, original, 0o600))
	file, err := vfs.NewOverlay(vfs.OS).OpenReadWrite(basePath)
	model, modelErr := vfs.OS.OpenReadWrite(modelPath)
	requireNoErrors(t, err, modelErr)
	for step := range 500 {
		offset, data := random.Int64N(maxOffset), make([]byte, 1+random.IntN(9000))
		expected := make([]byte, len(data))
		count, err := file.ReadAt(data, offset)
		expectedCount, expectedErr := model.ReadAt(expected, offset)
		if !bytes.Equal(data[:count], expected[:expectedCount]) || !errors.Is(err, expectedErr) {
			t.Fatalf("step %d: read %d bytes at %d with error %v, expected the model's %d bytes and %v",
				step, count, offset, err, expectedCount, expectedErr)
		}
		offset = random.Int64N(maxOffset)
		if step%10 == 9 {
			requireNoErrors(t, file.Truncate(offset), model.Truncate(offset))
			continue
		}
		_, _ = source.Read(data)
		_, err = file.WriteAt(data[:len(data)/8+1], offset)
		_, modelErr = model.WriteAt(data[:len(data)/8+1], offset)
		requireNoErrors(t, err, modelErr)
	}
	base, err := os.ReadFile(basePath)
	requireNoErrors(t, err, file.Close(), model.Close())
	if !bytes.Equal(base, original) {
		t.Error("the base file has changed")
	}
}

func TestOverlayKeepsNamesInMemory(t *testing.T) {
	directory, overlay := t.TempDir(), vfs.NewOverlay(vfs.OS)
	getPath := func(name string) string { return filepath.Join(directory, name) }
	requireNoErrors(t, os.WriteFile(getPath("a"), []byte("old"), 0o600), os.WriteFile(getPath("b"), nil, 0o600))
	requireNoErrors(t, overlay.Link(getPath("a"), getPath("c")), vfs.WriteFile(overlay, getPath("a"), []byte("new")),
		overlay.Remove(getPath("b")), overlay.Rename(getPath("c"), getPath("d")))
	for name, expected := range map[string]string{"a": "new", "d": "old"} {
		if text, err := vfs.ReadFile(overlay, getPath(name)); string(text) != expected {
			t.Errorf("%s holds %q with error %v, expected %q", name, text, err, expected)
		}
	}
	if _, err := overlay.Open(getPath("b")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("opening a removed file gives error %v, expected %v", err, fs.ErrNotExist)
	}
	for fileSystem, expected := range map[vfs.FS][]string{overlay: {"a", "d"}, vfs.OS: {"a", "b"}} {
		if names, err := fileSystem.List(directory); !slices.Equal(names, expected) {
			t.Errorf("%T lists %q with error %v, expected %q", fileSystem, names, err, expected)
		}
	}
}
