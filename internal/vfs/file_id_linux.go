package vfs

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

func (osFS) GetFileID(path string) (id FileID, err error) {
	status, fileSystem, err := readFileStatus(path)
	if err != nil {
		return id, err
	}
	switch uint32(fileSystem.Type) {
	case unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC:
		return id, nil // Each mount numbers the files anew, and may apply another time zone.
	case unix.FUSE_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.V9FS_MAGIC:
		return FileID{BirthTime: readBirthTime(path)}, nil // A mount may number the files anew.
	default:
		return FileID{Inode: status.Ino, BirthTime: readBirthTime(path)}, nil
	}
}

// readBirthTime returns FileID.BirthTime.
func readBirthTime(path string) int64 {
	if runtime.GOOS == "android" {
		return 0 // Before Android 11, the system call filter kills an application that calls statx.
	}
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
}
