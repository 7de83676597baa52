package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

// Rename returns only when the new name is on the disk, because SyncDirectory does nothing on Windows.
func (osFS) Rename(oldPath, newPath string) error {
	from, fromErr := windows.UTF16PtrFromString(oldPath)
	to, toErr := windows.UTF16PtrFromString(newPath)
	err := errors.Join(fromErr, toErr)
	if err == nil {
		err = windows.MoveFileEx(from, to, windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH)
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return nil
}

// Link flushes the file's metadata, which includes the new name. After an error that name does not exist.
func (osFS) Link(oldPath, newPath string) error {
	file, err := os.OpenFile(oldPath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if err := os.Link(oldPath, newPath); err != nil {
		return errors.Join(err, file.Close())
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(newPath))
	}
	return nil
}
