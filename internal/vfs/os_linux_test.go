package vfs

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestReadOnceReturnsTheContentOfAnUncachedFile(t *testing.T) {
	for name, buffer := range map[string][]byte{"no buffer": nil, "unaligned buffer": make([]byte, 4*minDirectReadSize)[1:]} {
		for _, size := range []int{0, 100, minDirectReadSize, 2*minDirectReadSize + 1} {
			path, expected := filepath.Join(t.TempDir(), "file"), make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
			if err := WriteFile(OS, path, expected); err != nil {
				t.Fatal(err)
			}
			file, err := OS.Open(path)
			if err != nil {
				t.Fatal(err)
			}
			adviceErr := unix.Fadvise(int(file.(osFile).Fd()), 0, 0, unix.FADV_DONTNEED)
			actual, err := file.ReadOnce(buffer)
			if err = errors.Join(adviceErr, err, file.Close()); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("%s: %d bytes with error %v, expected the %d bytes that were written", name, len(actual), err, size)
			}
		}
	}
}
