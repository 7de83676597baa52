//go:build amd64 || arm64

package main

import (
	"os"
	"os/signal"
	"syscall"
	"unsafe"
)

// Flags of sigaction. A goroutine's stack has no room for a signal frame, and amd64 requires a restorer.
const (
	sigactionOnStack  = 0x08000000
	sigactionRestorer = 0x04000000
)

// getExitHandler returns the address of a signal handler that ends the process with 128 plus the signal's number.
// It is in assembly, because no Go code can run after a crash.
func getExitHandler() uintptr

// exitOnSignals makes each of signals end process 1 with the code that a shell shows for any other process.
// The kernel discards a fatal signal that process 1 sends itself, and the Go runtime then exits with 2,
// which promises that nothing was changed. SIGPIPE is ignored instead, because sockets raise it too.
func exitOnSignals(signals ...syscall.Signal) {
	if os.Getpid() != 1 {
		return
	}
	action := struct{ handler, flags, restorer, mask uintptr }{getExitHandler(), sigactionOnStack | sigactionRestorer, getExitHandler(), 0}
	for _, number := range signals {
		if number == syscall.SIGPIPE {
			signal.Ignore(number)
		} else if !signal.Ignored(number) {
			// It fails only for invalid arguments.
			_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(&action)), 0, unsafe.Sizeof(action.mask), 0, 0)
		}
	}
}
