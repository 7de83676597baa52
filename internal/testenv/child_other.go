//go:build unix && !linux

package testenv

import "syscall"

func buildChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{} }
