package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

func (osFS) GetFileID(path string) (id FileID, err error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return id, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(path, &fileSystem); err != nil {
		return id, &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	id.BirthTime = max(status.Btim.Nano(), 0)
	// Other file systems may number their files anew at each mount.
	if name := unix.ByteSliceToString(fileSystem.Fstypename[:]); name == "apfs" || name == "hfs" {
		id.Inode = status.Ino
	}
	return id, nil
}
