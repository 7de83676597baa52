package daemon

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func readBootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id)), err
}

// readDirectoryID returns the device and inode of path. A copy of its files has another inode, and a clone of its block device another device.
func readDirectoryID(path string) (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", fmt.Errorf("stat %s: %w", path, err)
	}
	return fmt.Sprintf("%d:%d", status.Dev, status.Ino), nil
}

// ReadCreationID returns a value that differs in a copy of the directory at path and survives a reboot, or "" if there is none.
// A copy may come from a rehearsal, whose successions, if it had the keys to sign any, cannot be undone.
func ReadCreationID(path string) string {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status) != nil {
		return ""
	}
	return fmt.Sprintf("%d:%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec)
}

// readProcessNamespace identifies the kernel and the PID namespace in which this process's ID is valid.
func readProcessNamespace() string {
	bootID, _ := readBootID() // Without /proc, the result still differs from that of every process with /proc.
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	return bootID + " " + namespace + "\n"
}

// getVolatileDirectory returns a tmpfs, which no disk snapshot includes.
func getVolatileDirectory() string { return "/dev/shm" }

// checkPrivateDirectory refuses a directory that another user could have prepared.
func checkPrivateDirectory(path string) error {
	var status unix.Stat_t
	if err := unix.Lstat(path, &status); err != nil {
		return fmt.Errorf("runtime directory %s: %w", path, err)
	}
	if int(status.Uid) != os.Getuid() || status.Mode&(unix.S_IFMT|0o022) != unix.S_IFDIR {
		return fmt.Errorf("runtime directory %s has owner %d and mode %o, expected a directory with owner %d and mode 700; remove it",
			path, status.Uid, status.Mode&0o777, os.Getuid())
	}
	return nil
}

func readResourceUsage() (cpuSeconds float64, peakRSSBytes int64) {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	// ru_maxrss would include the peak of the parent, which a process inherits through exec.
	status, _ := os.ReadFile("/proc/self/status")
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(peak, &peakRSSBytes)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), peakRSSBytes << 10
}
