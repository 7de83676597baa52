//go:build !unix

package fileowner

import "io/fs"

// getOwner is never called, because os.Geteuid returns -1.
func getOwner(fs.FileInfo) Owner { return Owner{} }

// Assume does nothing, because Find returns the current user.
func (Owner) Assume() error { return nil }
