//go:build !unix

package vfs

import "io/fs"

const noFollowFlag = 0

func getStatus(fs.FileInfo) fileStatus { return fileStatus{linkCount: 1} }

func inheritOwner(string, func(userID, groupID int) error) {}
