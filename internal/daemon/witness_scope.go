package daemon

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
)

// readWitnessScope returns store.Options.BootID: a value that a witness must match to be valid.
//
// A process cannot remove the default runtime directories of other users, whose runs make its
// witness stale. So the scope covers their modification times, which each start changes.
func (p *process) readWitnessScope() (string, error) {
	bootID, err := readBootID()
	if err != nil || !p.hasDefaultRuntimeDirectory {
		return bootID, err
	}
	paths, err := filepath.Glob(filepath.Join(getVolatileDirectory(), "lodestone-*", getRuntimePrefix(p.Fleet.ID, p.self)+"*"))
	var otherRuns []byte
	for _, path := range paths {
		if info, err := os.Lstat(path); err == nil && path != p.RuntimeDirectory {
			otherRuns = fmt.Appendf(otherRuns, "%q %d\n", path, info.ModTime().UnixNano())
		}
	}
	if len(otherRuns) == 0 {
		return bootID, err
	}
	return fmt.Sprintf("%s %x", bootID, sha256.Sum256(otherRuns)), err
}
