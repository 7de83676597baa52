//go:build !linux

package vfs

import "math"

// GetSpace reports no limit: other systems run servers for development only.
func (osFS) GetSpace(string) (Space, error) { return Space{math.MaxInt64, math.MaxInt64}, nil }

func (f osFile) ReadOnce(buffer []byte) ([]byte, error) { return ReadAll(f, buffer) }
