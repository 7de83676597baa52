//go:build !windows

package vfs

import "os"

func (osFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (osFS) Link(oldPath, newPath string) error { return os.Link(oldPath, newPath) }
