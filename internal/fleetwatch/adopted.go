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

// locationPrefix starts the second line of that file, if it was written with a directoryID.
const locationPrefix = "# path "

// Load returns the fleet of the file at path, unless that lacks a succession of the copy that
// [Tracker.Persist] stored in stateDirectory: then it returns the copy. It ignores a copy that is invalid or of another fleet.
// If that copy was stored under another directoryID, Load returns the error of [CheckCopy].
func Load(path, stateDirectory, directoryID string) (*fleet.Fleet, error) {
	installed, err := fleet.Load(path)
	if err != nil {
		return nil, err
	}
	adopted, text, err := readNewerFleet(installed, stateDirectory)
	switch {
	case err != nil:
		return nil, err
	case adopted == nil:
		return installed, nil
	case !bytes.HasPrefix(text, formatHeader(directoryID)):
		return nil, newCopyError(adopted, path, stateDirectory)
	}
	return adopted, nil
}

// CheckLocation returns the error of [CheckCopy] if [Load] would use a copy that was stored while stateDirectory had another path.
// A rename keeps the directoryID. Only a start calls it, since other commands may reach the directory through a second mount.
func CheckLocation(path, stateDirectory string) error {
	text, _ := vfs.ReadFile(vfs.OS, filepath.Join(stateDirectory, AdoptedFileName)) // Load reports its errors.
	if _, rest, _ := bytes.Cut(text, []byte{'\n'}); !bytes.HasPrefix(rest, []byte(locationPrefix)) || bytes.HasPrefix(rest, formatLocation(stateDirectory)) {
		return nil
	}
	_, err := Load(path, stateDirectory, "") // A copy with a path has another directoryID.
	return err
}

// CheckCopy returns an error wrapping fleet.ErrInvalid if directory, a snapshot or a copy of a state directory, has a succession
// that current, the fleet of the file at path, lacks. Using it could enact a rehearsal's succession, and ignoring it could revive a retired key.
func CheckCopy(current *fleet.Fleet, path, directory string) error {
	adopted, _, err := readNewerFleet(current, directory)
	if adopted == nil {
		return err
	}
	return newCopyError(adopted, path, directory)
}

// readNewerFleet returns the fleet in directory and its text if it has a succession that current lacks, and otherwise nil.
func readNewerFleet(current *fleet.Fleet, directory string) (*fleet.Fleet, []byte, error) {
	text, err := vfs.ReadFile(vfs.OS, filepath.Join(directory, AdoptedFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	if adopted, err := fleet.Parse(text); err == nil && adopted.ID == current.ID && current.CheckDescent(adopted) != nil {
		return adopted, text, nil
	}
	return nil, nil, nil
}

func newCopyError(adopted *fleet.Fleet, path, directory string) error {
	return fmt.Errorf("%w: the copied or moved data in %s has %s, which %s lacks; install the current fleet file from another operator; "+
		"if that lacks it too and the data is a rehearsal's, delete %s",
		fleet.ErrInvalid, directory, adopted.GetSuccession(adopted.GetSequence()), path, filepath.Join(directory, AdoptedFileName))
}

// AddToSnapshot adds the fleet to files, the contents of a snapshot by name, for [CheckCopy], if it has a succession.
func (t *Tracker) AddToSnapshot(files map[string][]byte) {
	if current := t.GetFleet(); current.GetSequence() > 0 {
		files[AdoptedFileName] = current.Encode()
	}
}

func formatHeader(directoryID string) []byte {
	return fmt.Appendf(nil, "# directory %q\n", directoryID)
}

func formatLocation(stateDirectory string) []byte {
	absolutePath, _ := filepath.Abs(stateDirectory) // It fails only in a deleted working directory, where no relative path opens.
	return fmt.Appendf(nil, "%s%q\n", locationPrefix, absolutePath)
}

// encodeAdopted returns the content of AdoptedFileName in stateDirectory.
func encodeAdopted(adopted *fleet.Fleet, stateDirectory, directoryID string) []byte {
	text := formatHeader(directoryID)
	if directoryID != "" {
		text = append(text, formatLocation(stateDirectory)...)
	}
	return append(text, adopted.Encode()...)
}

// StoreRestored durably keeps current in stateDirectory, which no process uses, unless that already has its successions.
// A server that sees the directory under another path needs a current fleet file for its first start.
func StoreRestored(current *fleet.Fleet, stateDirectory, directoryID string) error {
	path := filepath.Join(stateDirectory, AdoptedFileName)
	text, err := vfs.ReadFile(vfs.OS, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if stored, err := fleet.Parse(text); current.GetSequence() == 0 || err == nil && stored.CheckDescent(current) == nil {
		return nil
	}
	return vfs.WriteFile(vfs.OS, path, encodeAdopted(current, stateDirectory, directoryID))
}

// Persist makes t keep its fleet in stateDirectory, which the caller has locked, now and before each change.
// If the fleet file is outdated, Persist replaces it. directoryID is empty if a copy of stateDirectory may use that fleet too.
func (t *Tracker) Persist(stateDirectory, directoryID string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.adoptedPath, t.directoryID = filepath.Join(stateDirectory, AdoptedFileName), directoryID
	t.storeAdopted(t.GetFleet())
	t.replaceOutdatedFileLocked()
}

// ReplaceOutdatedFile writes the fleet to the fleet file if that has a lower sequence number.
func (t *Tracker) ReplaceOutdatedFile() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.replaceOutdatedFileLocked()
}

func (t *Tracker) replaceOutdatedFileLocked() {
	current := t.GetFleet()
	if current.GetSequence() == 0 {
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
	text := encodeAdopted(next, filepath.Dir(t.adoptedPath), t.directoryID)
	if stored, _ := vfs.ReadFile(vfs.OS, t.adoptedPath); bytes.Equal(stored, text) && !t.hasStoreFailed {
		return
	}
	err := vfs.WriteFile(vfs.OS, t.adoptedPath, text)
	if err != nil && !t.hasStoreFailed {
		t.logger.Error("the succession is in use but not stored", "path", t.adoptedPath, "error", err)
	}
	t.hasStoreFailed = err != nil
}
