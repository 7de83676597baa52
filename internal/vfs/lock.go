package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"github.com/gofrs/flock"
)

// osLock locks a file, which excludes the other clients of a network
// file system, and the file's name in its directory, which outlasts the removal of the file.
type osLock struct {
	file *flock.Flock
	name *nameLock
}

func (osFS) Lock(path string) (io.Closer, error) {
	name, err := openNameLock(path)
	if err == nil {
		lock := osLock{flock.New(path), name}
		if err = lock.acquire(); err == nil {
			return lock, nil
		}
		err = errors.Join(err, lock.Close())
	}
	return nil, fmt.Errorf("lock %s: %w", path, err)
}

func (l osLock) acquire() error {
	// A refused process must not recreate a removed file, which would then have the wrong owner.
	if err := l.name.checkFree(); err != nil {
		return err
	}
	if err := tryLock(l.file); err != nil {
		return err
	}
	inheritOwner(l.file.Path(), func(userID, groupID int) error {
		if err := CheckSingleName(OS, l.file.Path()); err != nil {
			return err
		}
		return os.Lchown(l.file.Path(), userID, groupID)
	})
	return l.name.acquire()
}

func (osFS) LockExisting(path string) (io.Closer, error) {
	lock := flock.New(path, flock.SetFlag(os.O_RDWR))
	if runtime.GOOS == "windows" { // Its locks would also fail the holder's own reads.
		return lock, nil
	}
	if err := tryLock(lock); err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return lock, nil
}

func tryLock(lock *flock.Flock) error {
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		return ErrLocked
	}
	return err
}

func (l osLock) Close() error { return errors.Join(l.name.release(), l.file.Close()) }
