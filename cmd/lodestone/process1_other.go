//go:build !linux || !(amd64 || arm64)

package main

import "syscall"

func exitOnSignals(...syscall.Signal) {}
