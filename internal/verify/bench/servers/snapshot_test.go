package servers

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// countCachedPages returns how many pages of the file at path, which has size bytes, are in the page cache.
func countCachedPages(t *testing.T, path string, size int) int {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	residency := make([]byte, size/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(size), uintptr(unsafe.Pointer(&residency[0])))
	if err := unix.Munmap(mapping); err != nil || errno != 0 {
		t.Fatal(err, errno)
	}
	return len(residency) - bytes.Count(residency, []byte{0})
}

func TestSyncedSnapshotHasAColdOrWarmCache(t *testing.T) {
	const pageCount = 64
	source, content := t.TempDir(), bytes.Repeat([]byte{7}, pageCount*os.Getpagesize())
	var fileSystem unix.Statfs_t
	if err := errors.Join(os.WriteFile(filepath.Join(source, "segment-1"), content, 0o600), unix.Statfs(source, &fileSystem)); err != nil {
		t.Fatal(err)
	}
	for isWarm, expectedCount := range map[bool]int{false: 0, true: pageCount} {
		snapshot := filepath.Join(t.TempDir(), "snapshot")
		if err := errors.Join(copyDataDirectory(source, snapshot), syncSnapshot(snapshot, !isWarm)); err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(snapshot, "segment-1")
		// tmpfs has no storage besides the page cache.
		if count := countCachedPages(t, path, len(content)); count != expectedCount && fileSystem.Type != unix.TMPFS_MAGIC {
			t.Errorf("with isWarm %t, %d pages are cached, expected %d", isWarm, count, expectedCount)
		}
		if copied, err := os.ReadFile(path); err != nil || !bytes.Equal(copied, content) {
			t.Errorf("the copy has %d bytes with error %v, expected the content", len(copied), err)
		}
	}
}

func TestSnapshotIncludesTheArchiveOfADiscardedDisk(t *testing.T) {
	source, snapshot := t.TempDir(), filepath.Join(t.TempDir(), "snapshot")
	archive := filepath.Join(source, "discarded")
	err := errors.Join(os.Mkdir(archive, 0o700), os.WriteFile(filepath.Join(archive, "manifest"), []byte{7}, 0o600))
	if err := errors.Join(err, copyDataDirectory(source, snapshot), syncSnapshot(snapshot, true)); err != nil {
		t.Fatal(err)
	}
	if copied, err := os.ReadFile(filepath.Join(snapshot, "discarded", "manifest")); !bytes.Equal(copied, []byte{7}) {
		t.Errorf("the copy is %v with error %v, expected [7]", copied, err)
	}
}
