//go:build unix

package vfs

import (
	"io/fs"
	"syscall"
)

func getOwnerAndLinkCount(info fs.FileInfo) (userID, linkCount int) {
	status, _ := info.Sys().(*syscall.Stat_t)
	return int(status.Uid), int(status.Nlink)
}
