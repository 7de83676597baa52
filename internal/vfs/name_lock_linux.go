package vfs

import "golang.org/x/sys/unix"

const commandSetLock, commandGetLock = unix.F_OFD_SETLK, unix.F_OFD_GETLK
