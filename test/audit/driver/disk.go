//go:build linux

package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// createDisk mounts a new ext4 image on mountPoint, with the directory's present files.
func (p *program) createDisk(mountPoint string) {
	p.mountPoint = mountPoint
	requireNoError(os.MkdirAll(mountPoint, 0o700))
	requireTool("mkfs.ext4", "-q", "-b", "4096", "-J", "size=4", "-N", "2048", "-d", mountPoint,
		mountPoint+".img", "1G")
	p.mountDisk()
	requireNoError(os.Chmod(mountPoint, 0o700))
	p.syncDisk()
}

func (p *program) mountDisk() {
	requireTool("mount", "-o", "loop,commit=600,noauto_da_alloc,noinit_itable", p.mountPoint+".img", p.mountPoint)
}

func (p *program) syncDisk() { requireTool("sync", "-f", p.mountPoint) }

// discardUnsyncedWrites does to the disk of the stopped program what a power loss does.
// It reports whether an unsynced file has disappeared.
func (p *program) discardUnsyncedWrites() bool {
	const shutdownRequest, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	markerPath := p.mountPoint + "/unsynced"
	requireNoError(os.WriteFile(markerPath, nil, 0o600))
	directory := requireValue(os.Open(p.mountPoint))
	requireNoError(unix.IoctlSetPointerInt(int(directory.Fd()), shutdownRequest, noLogFlush))
	requireNoError(directory.Close())
	// A child between fork and exec may still hold the descriptor.
	requireWithin(20*time.Second, p.mountPoint+" is unmounted", func() bool {
		return unix.Unmount(p.mountPoint, 0) == nil
	})
	p.mountDisk()
	return os.IsNotExist(os.Remove(markerPath))
}
