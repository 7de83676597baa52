package fleetwatch

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/vfs"
)

// AdoptedFileName is a process's own copy of its fleet, which exists from the first succession on. The
// fleet file cannot be the only record of retired keys: others replace it, and it may be read-only.
const AdoptedFileName = "adopted-fleet.toml"

// Load returns the fleet of the file at path, unless that lacks a succession of the copy that
// [Tracker.Persist] stored in stateDirectory: then it returns the copy. It ignores a copy that is invalid or of another fleet,
// or was stored under another directoryID.
func Load(path, stateDirectory, directoryID string) (*fleet.Fleet, error) {
	installed, err := fleet.Load(path)
	if err != nil {
		return nil, err
	}
	text, err := vfs.ReadFile(vfs.OS, filepath.Join(stateDirectory, AdoptedFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if adopted, err := fleet.Parse(text); err == nil && bytes.HasPrefix(text, formatHeader(directoryID)) && adopted.ID == installed.ID && installed.CheckDescent(adopted) != nil {
		return adopted, nil
	}
	return installed, nil
}

func formatHeader(directoryID string) []byte {
	return fmt.Appendf(nil, "# directory %q\n", directoryID)
}

// Persist makes t keep its fleet in stateDirectory, which the caller has locked, now and before each change.
// If the fleet file is outdated, Persist replaces it. directoryID is empty if a copy of stateDirectory may use that fleet too.
func (t *Tracker) Persist(stateDirectory, directoryID string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.GetFleet()
	t.adoptedPath, t.directoryID = filepath.Join(stateDirectory, AdoptedFileName), directoryID
	if t.storeAdopted(current); current.GetSequence() == 0 {
		return
	}
	if installed, err := fleet.Load(t.path); err == nil && installed.ID == current.ID && installed.GetSequence() < current.GetSequence() {
		t.logger.Warn("the fleet file is outdated; the adopted keys and addresses stay in use", "path", t.path, "sequence", current.GetSequence())
		t.writeFleetFile(current)
	}
}

// storeAdopted writes next to t.adoptedPath. After a failure, which it logs once, WatchFile calls it again.
func (t *Tracker) storeAdopted(next *fleet.Fleet) {
	if t.adoptedPath == "" || next.GetSequence() == 0 {
		return
	}
	text := append(formatHeader(t.directoryID), next.Encode()...)
	if stored, _ := vfs.ReadFile(vfs.OS, t.adoptedPath); bytes.Equal(stored, text) && !t.hasStoreFailed {
		return
	}
	err := vfs.WriteFile(vfs.OS, t.adoptedPath, text)
	if err != nil && !t.hasStoreFailed {
		t.logger.Error("the succession is in use but not stored", "path", t.adoptedPath, "error", err)
	}
	t.hasStoreFailed = err != nil
}
