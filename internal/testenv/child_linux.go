package testenv

import "syscall"

// buildChildAttributes makes a server end with a test binary that is killed or panics.
func buildChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGQUIT}
}
