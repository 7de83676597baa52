//go:build !linux

package vfs

func (osFile) DropCache() {}
