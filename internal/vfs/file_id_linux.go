package vfs

import (
	"os"
	"path/filepath"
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
		id = FileID{Inode: status.Ino, BirthTime: readBirthTime(path)}
	}
	if id.BirthTime == 0 && uint32(fileSystem.Type) == unix.EXT4_SUPER_MAGIC && runtime.GOOS != "android" {
		id.Generation = readGeneration(path)
	}
	return id, nil
}

// readGeneration returns FileID.Generation.
func readGeneration(path string) uint32 {
	const getVersion = unix.FS_IOC_GETFLAGS&^0xff00 | 'v'<<8 // FS_IOC_GETVERSION differs only in its type.
	file, err := os.Open(filepath.Clean(path))
	if err != nil {
		return 0
	}
	defer file.Close()
	generation, _ := unix.IoctlGetUint32(int(file.Fd()), getVersion) // It is 0 after an error.
	return generation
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
