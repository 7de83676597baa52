//go:build !linux

package walletstore

// releaseMapping leaves the mapped pages to the operating system.
func releaseMapping(uintptr, int64) {}
