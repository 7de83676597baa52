//go:build unix

package vfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const noFollowFlag = syscall.O_NOFOLLOW

func getStatus(info fs.FileInfo) fileStatus {
	status, _ := info.Sys().(*syscall.Stat_t)
	return fileStatus{int(status.Uid), int(status.Gid), int(status.Nlink)}
}

// inheritOwner calls changeOwner with the owner of the directory of path, if root works in another user's directory.
func inheritOwner(path string, changeOwner func(userID, groupID int) error) {
	if os.Geteuid() != 0 {
		return
	}
	if info, err := os.Stat(filepath.Dir(path)); err == nil {
		if status, _ := info.Sys().(*syscall.Stat_t); status.Uid != 0 {
			// A container or a network file system may forbid it. The file still serves this process.
			_ = changeOwner(int(status.Uid), int(status.Gid))
		}
	}
}
