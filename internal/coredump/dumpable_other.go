//go:build unix && !linux

package coredump

// clearDumpableFlag does nothing, because an RLIMIT_CORE of 0 suffices here.
func clearDumpableFlag() error { return nil }
