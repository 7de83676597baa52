//go:build unix

package main

import (
	"os"
	"runtime/debug"
	"syscall"
)

// abortOnCrash makes a panic or a fatal error of the runtime end the process with SIGABRT. Its default, exit
// code 2, promises that nothing was changed. A core dump would hold secrets, so only GOTRACEBACK=crash permits one.
func abortOnCrash() {
	var limit syscall.Rlimit
	if os.Getenv("GOTRACEBACK") == "crash" || syscall.Getrlimit(syscall.RLIMIT_CORE, &limit) != nil {
		return
	}
	// Linux ignores a limit of 0 if core_pattern is a pipe, and writes no dump at all for 1.
	if limit.Cur = min(1, limit.Max); syscall.Setrlimit(syscall.RLIMIT_CORE, &limit) == nil {
		debug.SetTraceback("crash")
	}
}
