package vfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/moby/sys/mountinfo"
)

// OS is the file system of the operating system. A file that root creates
// or locks goes to the owner of its directory at once, who could not open it otherwise.
var OS FS = osFS{}

type osFS struct{}

type osFile struct{ *os.File }

// fileStatus holds the fields of a file's status that only Unix reports.
type fileStatus struct{ userID, groupID, linkCount int }

func openOSFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(filepath.Clean(path), flags, 0o600)
	if err != nil {
		return nil, err
	}
	if flags&os.O_EXCL != 0 {
		inheritOwner(path, file.Chown)
	}
	return osFile{file}, nil
}

// Create never reuses an existing file, whose owner, mode and links would expose the new content.
func (osFS) Create(path string) (File, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return openOSFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

func (osFS) Open(path string) (File, error) { return openOSFile(path, os.O_RDONLY) }

func (osFS) OpenReadWrite(path string) (File, error) { return openOSFile(path, os.O_RDWR) }

// OpenVolatile follows no link for root, whom the owner of the directory could otherwise make overwrite any file.
func (osFS) OpenVolatile(path string) (File, error) {
	file, err := openOSFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	switch {
	case !errors.Is(err, os.ErrExist):
		return file, err
	case os.Geteuid() == 0:
		return openOSFile(path, os.O_RDWR|noFollowFlag)
	default:
		return openOSFile(path, os.O_RDWR)
	}
}

func (osFS) Remove(path string) error { return os.Remove(path) }

func (osFS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (fs osFS) MkdirAll(directory string) error {
	directory = filepath.Clean(directory)
	parent := filepath.Dir(directory)
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) || parent == directory {
		return os.MkdirAll(directory, 0o700)
	}
	if err := fs.MkdirAll(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return fs.SyncDirectory(parent)
}

func (osFS) RestrictDirectory(directory string) error {
	info, err := os.Stat(directory)
	if err != nil || info.Mode()&0o077 == 0 || runtime.GOOS == "windows" { // Windows has access control lists instead.
		return err
	}
	err = os.ErrPermission
	if info.Mode()&os.ModeSticky == 0 {
		err = os.Chmod(directory, info.Mode()&^0o077)
	}
	if err != nil {
		return fmt.Errorf("%s has mode %04o and cannot be restricted to its owner: %w; use a new subdirectory of it", directory, info.Mode().Perm(), err)
	}
	return nil
}

func (osFS) ResolveLink(path string) (string, error) {
	link, err := os.Lstat(path)
	if errors.Is(err, os.ErrNotExist) || err == nil && link.Mode()&os.ModeSymlink == 0 {
		return path, nil
	} else if err != nil {
		return "", err
	}
	// The owner of the link could otherwise make root overwrite any file.
	if userID := getStatus(link).userID; os.Geteuid() == 0 && userID != 0 {
		return "", fmt.Errorf("%w: %s is a symbolic link of user %d; run the command as that user", os.ErrPermission, path, userID)
	}
	target, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) || err == nil && !target.Mode().IsRegular() {
		return "", fmt.Errorf("%s is a symbolic link that leads to no regular file; restore its target or remove the link", path)
	}
	return filepath.EvalSymlinks(path)
}

func (osFS) IsExternal(path string) bool {
	info, err := os.Lstat(path)
	if err != nil || info.Mode()&os.ModeSymlink != 0 {
		return err == nil
	}
	if runtime.GOOS == "android" {
		return false // Its system call filter may kill an application that calls statx or openat2.
	}
	isMounted, _ := mountinfo.Mounted(path) // If it is unknown, the kernel still refuses the rename.
	return isMounted
}

func (osFS) CountHardLinks(path string) (int, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return getStatus(info).linkCount, nil
}

func (osFS) CopyOwner(source, path string) error {
	info, err := os.Stat(source)
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	status := getStatus(info)
	return os.Lchown(path, status.userID, status.groupID)
}

func (osFS) SyncDirectory(directory string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot sync a directory that is open for reading.
	}
	file, err := os.Open(filepath.Clean(directory))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
