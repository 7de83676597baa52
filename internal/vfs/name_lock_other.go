//go:build !linux && !darwin

package vfs

// nameLock does nothing: Windows refuses to remove or rename the open lock file.
type nameLock struct{}

func openNameLock(string) (*nameLock, error) { return &nameLock{}, nil }

func (*nameLock) checkFree() error { return nil }

func (*nameLock) acquire() error { return nil }

func (*nameLock) release() error { return nil }
