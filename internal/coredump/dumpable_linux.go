package coredump

import "golang.org/x/sys/unix"

// clearDumpableFlag is needed because Linux ignores an RLIMIT_CORE of 0 if core_pattern is a pipe.
func clearDumpableFlag() error { return unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) }
