//go:build !unix

package vfs

import "io/fs"

func getOwnerAndLinkCount(fs.FileInfo) (userID, linkCount int) { return 0, 1 }

func inheritOwner(string, func(userID, groupID int) error) {}
