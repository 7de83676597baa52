package vfs

import (
	"os"

	"golang.org/x/sys/windows"
)

func (osFS) GetFileID(path string) (id FileID, err error) {
	file, err := os.Open(path)
	if err != nil {
		return id, err
	}
	defer file.Close()
	var status windows.ByHandleFileInformation
	if err := windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &status); err != nil {
		return id, &os.PathError{Op: "GetFileInformationByHandle", Path: path, Err: err}
	}
	id.Inode = uint64(status.FileIndexHigh)<<32 | uint64(status.FileIndexLow)
	id.BirthTime = status.CreationTime.Nanoseconds()
	return id, nil
}
