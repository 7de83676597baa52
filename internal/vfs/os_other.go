//go:build !linux

package vfs

import (
	"errors"
	"math"
)

// GetSpace reports no limit: other systems run servers for development only.
func (osFS) GetSpace(string) (Space, error) { return Space{math.MaxInt64, math.MaxInt64}, nil }

func (f osFile) ReadOnce(buffer []byte) ([]byte, error) { return ReadAll(f, buffer) }

func (osFS) SyncFileSystem(string) error { return errors.ErrUnsupported }
