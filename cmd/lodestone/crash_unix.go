//go:build unix

package main

import (
	"runtime/debug"

	"example.com/lodestone/internal/coredump"
)

// abortOnCrash makes a panic or a fatal error of the runtime end the process with SIGABRT, without a core dump.
// The runtime's default, exit code 2, promises that nothing was changed.
func abortOnCrash() {
	if coredump.Disable() {
		debug.SetTraceback("crash")
	}
}
