//go:build unix

// Package coredump keeps the memory of this process, which holds secrets, out of core dumps.
package coredump

import (
	"errors"
	"os"
	"syscall"
)

// Disable reports whether it has disabled core dumps, which it does unless GOTRACEBACK=crash requests them.
// A change of the user ID undoes part of that, so call it again after one.
func Disable() bool {
	var limit syscall.Rlimit
	if os.Getenv("GOTRACEBACK") == "crash" || syscall.Getrlimit(syscall.RLIMIT_CORE, &limit) != nil {
		return false
	}
	limit.Cur = 0
	return errors.Join(syscall.Setrlimit(syscall.RLIMIT_CORE, &limit), clearDumpableFlag()) == nil
}
