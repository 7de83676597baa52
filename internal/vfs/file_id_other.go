//go:build !linux && !darwin && !windows

package vfs

// GetFileID reports no field, so a copy goes unnoticed on these systems.
func (osFS) GetFileID(string) (FileID, error) { return FileID{}, nil }
