package daemon

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"example.com/lodestone/internal/store"
)

// claimWitnessScope records this start, and returns store.Options.BootID: the result of
// claimBootScope, bound to the device and inode of the data and the runtime directory.
func (p *process) claimWitnessScope() (string, error) {
	bootScope, scopeErr := p.claimBootScope()
	dataID, dataErr := readDirectoryID(p.DataDirectory)
	runtimeID, runtimeErr := readDirectoryID(p.RuntimeDirectory)
	if err := errors.Join(scopeErr, dataErr, runtimeErr); err != nil {
		return "", err
	}
	return store.BindBootID(bootScope, dataID+" "+runtimeID), nil
}

// A run of the server by another user makes this user's witness stale, and neither user can read or
// remove the other's runtime directory. So each start replaces a marker that all users can see: a
// symbolic link to the default runtime directory ROOT/NAME, at ROOT-NAME.

// claimBootScope records this start, and returns a value that changes
// at each reboot, and at each start of this server by another user.
func (p *process) claimBootScope() (string, error) {
	bootID, err := readBootID()
	if err != nil || !p.hasDefaultRuntimeDirectory || runtime.GOOS != "linux" {
		return bootID, err
	}
	root := filepath.Dir(p.RuntimeDirectory)
	ownMarker := root + "-" + filepath.Base(p.RuntimeDirectory)
	removeDanglingLinks(root + "-*")
	_ = os.Remove(ownMarker) // If it stays, Symlink fails.
	if err := os.Symlink(p.RuntimeDirectory, ownMarker); err != nil {
		return "", fmt.Errorf("runtime directory: %w", err)
	}
	markers, err := filepath.Glob(filepath.Join(getVolatileDirectory(), "lodestone-*-"+getRuntimePrefix(p.Fleet.ID, p.self)+"*"))
	var otherStarts []byte
	for _, marker := range markers {
		if info, err := os.Lstat(marker); err == nil && marker != ownMarker {
			otherStarts = fmt.Appendf(otherStarts, "%q %d\n", marker, info.ModTime().UnixNano())
		}
	}
	if len(otherStarts) == 0 {
		return bootID, err
	}
	return fmt.Sprintf("%s %x", bootID, sha256.Sum256(otherStarts)), err
}

func removeDanglingLinks(pattern string) {
	paths, _ := filepath.Glob(pattern) // It fails only for an invalid pattern.
	for _, path := range paths {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(path) // A remaining link changes no decision.
		}
	}
}
