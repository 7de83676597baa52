package vfs

// The values of F_OFD_SETLK and F_OFD_GETLK in sys/fcntl.h, which package unix lacks.
const commandSetLock, commandGetLock = 90, 92
