package daemon

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"example.com/lodestone/internal/fileowner"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
)

func getRuntimePrefix(fleetID coin.FleetID, self coin.ServerIndex) string {
	return fmt.Sprintf("%x-%02d-", fleetID[:8], self)
}

// GetDefaultRuntimeDirectory returns a directory in memory that is unique to
// the user, the server and dataDirectory. For root, the user is the owner of
// dataDirectory. It depends on no environment variable, so a service and a shell agree on it.
func GetDefaultRuntimeDirectory(fleetID coin.FleetID, self coin.ServerIndex, dataDirectory string) string {
	return getUserRuntimeDirectory(fileowner.Find(dataDirectory), fleetID, self, dataDirectory)
}

// getUserRuntimeDirectory does not access dataDirectory itself, whose volume may be stalled.
func getUserRuntimeDirectory(
	user fileowner.Owner, fleetID coin.FleetID, self coin.ServerIndex, dataDirectory string,
) string {
	if absolute, err := filepath.Abs(dataDirectory); err == nil {
		dataDirectory = absolute
	}
	if parent, err := filepath.EvalSymlinks(filepath.Dir(dataDirectory)); err == nil {
		dataDirectory = filepath.Join(parent, filepath.Base(dataDirectory))
	}
	digest := sha256.Sum256([]byte(dataDirectory))
	root := filepath.Join(getVolatileDirectory(), fmt.Sprintf("lodestone-%d", user.UserID))
	return filepath.Join(root, fmt.Sprintf("%s%x", getRuntimePrefix(fleetID, self), digest[:4]))
}

// claimDefaultRuntimeDirectory prepares the parent of claimed, a result of GetDefaultRuntimeDirectory,
// and removes the server's runtime directories for other data directories: once it has run
// on this one, their witnesses would vouch for stale disks.
func claimDefaultRuntimeDirectory(fleetID coin.FleetID, self coin.ServerIndex, claimed string) error {
	root := filepath.Dir(claimed)
	if err := os.MkdirAll(root, 0o700); err != nil {
		return fmt.Errorf("runtime directory: %w", err)
	}
	if err := checkPrivateDirectory(root); err != nil {
		return err
	}
	names, err := vfs.OS.List(root)
	for _, name := range names {
		if other := filepath.Join(root, name); other != claimed && strings.HasPrefix(name, getRuntimePrefix(fleetID, self)) {
			lock, err := vfs.OS.Lock(filepath.Join(other, processLockName))
			if err != nil {
				return fmt.Errorf("server %d is running on another data directory: %w", self, err)
			}
			if err := errors.Join(lock.Close(), os.RemoveAll(other)); err != nil {
				return err
			}
		}
	}
	return err
}
