//go:build unix

package vfs_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/gofrs/flock"

	"example.com/lodestone/internal/vfs"
)

// Payments and backups are written to directories that other users may have prepared.
func TestWriteFileDoesNotReuseAnExistingTemporaryFile(t *testing.T) {
	for name, link := range map[string]func(oldPath, newPath string) error{"symbolic link": os.Symlink, "hard link": os.Link} {
		t.Run(name, func(t *testing.T) {
			path, publicPath := filepath.Join(t.TempDir(), "payment"), filepath.Join(t.TempDir(), "public")
			requireError(t, os.WriteFile(publicPath, []byte("public"), 0o644), nil)
			requireError(t, link(publicPath, path+vfs.TemporarySuffix), nil)
			requireError(t, vfs.WriteFile(vfs.OS, path, []byte("secret")), nil)
			if content, err := os.ReadFile(publicPath); err != nil || string(content) != "public" {
				t.Errorf("the linked file has content %q and error %v, expected it unchanged", content, err)
			}
			info, err := os.Lstat(path)
			requireError(t, err, nil)
			if info.Mode() != 0o600 {
				t.Errorf("mode is %v, expected a regular file with mode 0600", info.Mode())
			}
		})
	}
}

func TestLockOutlastsItsFile(t *testing.T) {
	forEachFS(t, func(t *testing.T, fileSystem vfs.FS, directory string) {
		path := filepath.Join(directory, "lock")
		lock, err := fileSystem.Lock(path)
		requireError(t, err, nil)
		requireError(t, fileSystem.Remove(path), nil)
		_, err = fileSystem.Lock(path)
		requireError(t, err, vfs.ErrLocked)
		_, err = fileSystem.Open(path)
		requireError(t, err, os.ErrNotExist)

		other, err := fileSystem.Lock(filepath.Join(directory, "other"))
		requireError(t, err, nil)
		requireError(t, errors.Join(other.Close(), fileSystem.SyncDirectory(directory), vfs.WriteFile(fileSystem, path, nil)), nil)
		_, err = fileSystem.Lock(path)
		requireError(t, err, vfs.ErrLocked)

		requireError(t, lock.Close(), nil)
		lock, err = fileSystem.Lock(path)
		requireError(t, err, nil)
		requireError(t, lock.Close(), nil)
	})
}

// Earlier releases lock only the file.
func TestLockAndFileLockExcludeEachOther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	fileLock := flock.New(path)
	requireError(t, fileLock.Lock(), nil)
	_, err := vfs.OS.Lock(path)
	requireError(t, err, vfs.ErrLocked)
	requireError(t, fileLock.Close(), nil)

	lock, err := vfs.OS.Lock(path)
	requireError(t, err, nil)
	defer lock.Close()
	if isLocked, err := fileLock.TryLock(); isLocked || err != nil {
		t.Errorf("TryLock returned %t and %v, expected false and no error", isLocked, err)
	}
}

func TestWriteFileReplacesTheTargetOfALink(t *testing.T) {
	target, links := filepath.Join(t.TempDir(), "target"), t.TempDir()
	first, second := filepath.Join(links, "first"), filepath.Join(links, "second")
	requireError(t, errors.Join(os.WriteFile(target, []byte("old"), 0o600), os.Symlink(target, first), os.Symlink("first", second)), nil)
	// The writes overlap, as those of two processes that share one fleet file do.
	requireError(t, vfs.ReplaceFile(vfs.OS, second, func(file vfs.File) error {
		_, err := file.WriteAt([]byte("new"), 0)
		return errors.Join(err, vfs.WriteFile(vfs.OS, first, []byte("concurrent")))
	}), nil)
	for _, path := range []string{target, first, second} {
		if content, err := os.ReadFile(path); err != nil || string(content) != "new" {
			t.Errorf("%s has content %q and error %v, expected the last write", path, content, err)
		}
	}
}

func TestWriteFileRefusesALinkWithoutARegularTarget(t *testing.T) {
	pipePath := filepath.Join(t.TempDir(), "pipe")
	requireError(t, syscall.Mkfifo(pipePath, 0o600), nil)
	for _, target := range []string{"missing", pipePath} {
		path := filepath.Join(t.TempDir(), "link")
		requireError(t, os.Symlink(target, path), nil)
		if err := vfs.WriteFile(vfs.OS, path, []byte("secret")); err == nil || errors.Is(err, os.ErrNotExist) {
			t.Errorf("a link to %s gave error %v, expected a refusal", target, err)
		}
		_, err := os.Readlink(path)
		requireError(t, err, nil)
	}
}

func TestRestrictDirectoryLeavesASharedOneUnchanged(t *testing.T) {
	directory := t.TempDir()
	requireError(t, os.Chmod(directory, os.ModeSticky|0o777), nil)
	requireError(t, vfs.OS.RestrictDirectory(directory), os.ErrPermission)
	if info, err := os.Stat(directory); err != nil || info.Mode().Perm() != 0o777 {
		t.Errorf("Stat returned %v and %v, expected mode 0777", info, err)
	}
}

func TestRootKeepsTheOwnerOfALinksTargetAndFollowsOnlyItsOwnLinks(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file to another user")
	}
	const userID = 12345
	target, path := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")
	requireError(t, errors.Join(os.WriteFile(target, nil, 0o600), os.Chown(target, userID, userID), os.Symlink(target, path)), nil)
	requireError(t, vfs.WriteFile(vfs.OS, path, []byte("new")), nil)
	info, err := os.Stat(target)
	requireError(t, err, nil)
	if status, _ := info.Sys().(*syscall.Stat_t); status.Uid != userID {
		t.Errorf("the target belongs to user %d, expected %d", status.Uid, userID)
	}
	requireError(t, os.Lchown(path, userID, userID), nil)
	requireError(t, vfs.WriteFile(vfs.OS, path, nil), os.ErrPermission)
	_, err = vfs.OS.OpenVolatile(path)
	requireError(t, err, syscall.ELOOP)
}
