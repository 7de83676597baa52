//go:build !unix

package vfs

import "io/fs"

func getStatus(fs.FileInfo) fileStatus { return fileStatus{linkCount: 1} }

func inheritOwner(string, func(userID, groupID int) error) {}
