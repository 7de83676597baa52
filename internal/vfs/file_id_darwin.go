package vfs

import "golang.org/x/sys/unix"

func (osFS) GetFileID(path string) (id FileID, err error) {
	status, fileSystem, err := readFileStatus(path)
	if err != nil {
		return id, err
	}
	id.BirthTime = max(status.Btim.Nano(), 0)
	// Other file systems may number their files anew at each mount.
	if name := unix.ByteSliceToString(fileSystem.Fstypename[:]); name == "apfs" || name == "hfs" {
		id.Inode = status.Ino
	}
	return id, nil
}
