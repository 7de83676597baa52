package serverdir

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"example.com/lodestone/internal/vfs"
)

// Records holds the decisions of an operator that must outlast a disk: signed proposals and revoked relays.
// A record is a file in Directory or, if that was read-only, in DataDirectory.
type Records struct{ Directory, DataDirectory string }

// writeRecord durably writes the record name, unless checkExisting returns an error other than fs.ErrNotExist for one of its two paths.
func (r Records) writeRecord(name string, content []byte, checkExisting func(path string) error) (err error) {
	directory := r.Directory
	lock, err := lockRecords(directory)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		directory = r.DataDirectory
		lock, err = lockRecords(directory)
	}
	if err != nil {
		return fmt.Errorf("%w; expected a writable directory for %s", err, name)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	for _, candidate := range []string{r.Directory, r.DataDirectory} {
		if err := checkExisting(filepath.Join(candidate, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return vfs.WriteFile(vfs.OS, filepath.Join(directory, name), content)
}

// lockRecords also returns an error if directory is read-only, which an existing lock file would not show.
func lockRecords(directory string) (io.Closer, error) {
	lock, err := vfs.OS.Lock(filepath.Join(directory, "signed.lock"))
	if err != nil {
		return nil, err
	}
	probePath := filepath.Join(directory, "signed"+vfs.TemporarySuffix)
	probe, err := vfs.OS.Create(probePath)
	if err == nil {
		err = errors.Join(probe.Close(), vfs.OS.Remove(probePath))
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// ReadAll returns the records by file name, for a snapshot. With an error it returns the readable ones.
func (r Records) ReadAll() (map[string][]byte, error) {
	records := map[string][]byte{}
	add := func(name string, content []byte) error {
		records[name] = content
		return nil
	}
	err := errors.Join(forEachRecord(r.DataDirectory, add), forEachRecord(r.Directory, add))
	return records, err
}

// RestoreFrom durably adds the records of snapshotDirectory. An existing record is the later one, and stays.
func (r Records) RestoreFrom(snapshotDirectory string) error {
	return forEachRecord(snapshotDirectory, func(name string, content []byte) error {
		err := r.writeRecord(name, content, func(path string) error {
			_, err := os.Stat(path)
			return cmp.Or(err, fs.ErrExist)
		})
		if errors.Is(err, fs.ErrExist) {
			return nil
		}
		return err
	})
}

func forEachRecord(directory string, visit func(name string, content []byte) error) error {
	names, err := vfs.OS.List(directory)
	for _, name := range names {
		if !isSignatureName(name) && !isRevocationName(name) {
			continue
		}
		content, recordErr := vfs.ReadFile(vfs.OS, filepath.Join(directory, name))
		if recordErr == nil {
			recordErr = visit(name, content)
		}
		err = errors.Join(err, recordErr)
	}
	return err
}
