// Package fileowner lets a command that root runs work on a service user's
// directory without leaving files that this user cannot open.
package fileowner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/lodestone/internal/vfs"
)

// Owner is the user for whom a command works. The zero value is root.
type Owner struct{ UserID, GroupID int }

// Find returns the user of this process, unless that is root. For root, it
// returns the owner of directory or, if that is missing, of its nearest ancestor.
func Find(directory string) Owner {
	if os.Geteuid() != 0 {
		return Owner{os.Geteuid(), os.Getegid()}
	}
	directory, _ = filepath.Abs(directory) // After an error, Stat fails too.
	info, err := os.Stat(directory)
	if parent := filepath.Dir(directory); errors.Is(err, fs.ErrNotExist) && parent != directory {
		return Find(parent)
	}
	if err != nil {
		return Owner{} // The command's own access to directory reports the error.
	}
	return getOwner(info)
}

func (o Owner) isCurrentUser() bool { return o.UserID == os.Geteuid() }

// Assign makes o the owner of path. It does not follow a symbolic link.
func (o Owner) Assign(path string) error {
	if o.isCurrentUser() {
		return nil
	}
	return os.Lchown(filepath.Clean(path), o.UserID, o.GroupID)
}

// CreatePrivateDirectory creates directory for o unless it exists, and calls [Owner.CheckPrivateDirectory].
// Its parent must exist, and may be shared with other users.
func (o Owner) CreatePrivateDirectory(directory string) error {
	err := os.Mkdir(directory, 0o700)
	if err == nil {
		err = o.Assign(directory)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return o.CheckPrivateDirectory(directory)
}

// CheckPrivateDirectory returns an error if directory is a link, or a user other than o could have prepared its files.
func (o Owner) CheckPrivateDirectory(directory string) error {
	info, err := os.Lstat(directory)
	if err != nil || o.UserID < 0 { // Windows has no user IDs, and a private temporary directory.
		return err
	}
	if userID := getOwner(info).UserID; userID != o.UserID || !info.IsDir() || info.Mode()&0o022 != 0 {
		return fmt.Errorf("%s has owner %d and mode %v, expected a directory with owner %d and mode 700; remove it",
			directory, userID, info.Mode(), o.UserID)
	}
	return nil
}

// NewFS returns vfs.OS, except that MkdirAll gives o the directories that it creates, and directory.
// Their files then go to o too.
func (o Owner) NewFS(directory string) vfs.FS { return ownedFS{vfs.OS, o, filepath.Clean(directory)} }

type ownedFS struct {
	vfs.FS
	owner     Owner
	directory string
}

func (f ownedFS) MkdirAll(directory string) error {
	directory = filepath.Clean(directory)
	_, err := os.Lstat(directory)
	isMissing := errors.Is(err, fs.ErrNotExist)
	if parent := filepath.Dir(directory); isMissing && parent != directory {
		if err := f.MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := f.FS.MkdirAll(directory); err != nil || !isMissing && directory != f.directory || Find(directory).UserID == f.owner.UserID {
		return err
	}
	if err := f.owner.Assign(directory); err != nil {
		return err
	}
	if actual := Find(directory); actual.UserID != f.owner.UserID {
		return fmt.Errorf("%s links to a directory of user %d, expected user %d; change its owner", directory, actual.UserID, f.owner.UserID)
	}
	return nil
}
