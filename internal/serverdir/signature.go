package serverdir

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/vfs"
)

const signatureRecordFormat = "signed-%d.toml"

// SignatureRecords holds the proposal that an operator key or a server's identity has signed for each
// sequence number. A record is a file in Directory or, if that was read-only, in DataDirectory.
type SignatureRecords struct{ Directory, DataDirectory string }

// Add durably records the signed proposal, which may be published only afterwards.
// It returns an error wrapping fleet.ErrFork if there is a record of another proposal with that sequence number.
func (r SignatureRecords) Add(proposal *fleet.Succession) error {
	name := fmt.Sprintf(signatureRecordFormat, proposal.GetSequence())
	return r.writeRecord(name, proposal.Encode(), func(path string) error {
		earlier, err := fleet.LoadSuccession(path)
		//safeguard:false succession-one-signature-for-each-sequence-number earlier
		if err == nil && earlier.GetFingerprint() != proposal.GetFingerprint() {
			return fmt.Errorf("%w: %s shows that this key has signed %s with fingerprint %s; finish that one first",
				fleet.ErrFork, path, earlier, earlier.GetFingerprint())
		}
		return err
	})
}

// writeRecord durably writes the record name, unless checkExisting returns an error other than fs.ErrNotExist for one of its two paths.
func (r SignatureRecords) writeRecord(name string, content []byte, checkExisting func(path string) error) (err error) {
	directory := r.Directory
	lock, err := lockRecords(directory)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		directory = r.DataDirectory
		lock, err = lockRecords(directory)
	}
	if err != nil {
		return fmt.Errorf("%w; expected a writable directory for the record of the signature", err)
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
func (r SignatureRecords) ReadAll() (map[string][]byte, error) {
	records := map[string][]byte{}
	add := func(name string, content []byte) error {
		records[name] = content
		return nil
	}
	err := errors.Join(forEachRecord(r.DataDirectory, add), forEachRecord(r.Directory, add))
	return records, err
}

// RestoreFrom durably adds the records of snapshotDirectory. An existing record is the later one, and stays.
func (r SignatureRecords) RestoreFrom(snapshotDirectory string) error {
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
		var sequence int
		if _, scanErr := fmt.Sscanf(name, signatureRecordFormat, &sequence); scanErr != nil || name != fmt.Sprintf(signatureRecordFormat, sequence) {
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

// Document is a public file of package fleet.
type Document interface {
	Encode() []byte
	Save(path string) error
}

// SaveOnce writes document to a new file at path, unless path already has that content.
func SaveOnce(path string, document Document) error {
	if existing, _ := os.ReadFile(path); bytes.Equal(existing, document.Encode()) {
		return nil
	}
	return document.Save(path)
}
