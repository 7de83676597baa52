package serverdir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/vfs"
)

// SignSuccession returns proposal with the signature of identity, after it has durably recorded that in directory.
// It returns an error wrapping fleet.ErrFork if the server has signed another proposal with that sequence number.
func SignSuccession(fileSystem vfs.FS, directory string, current *fleet.Fleet, identity *fleet.Identity, proposal *fleet.Succession) (signed *fleet.Succession, err error) {
	if signed, err = current.Sign(proposal, identity); err != nil {
		return nil, err
	}
	lock, err := fileSystem.Lock(filepath.Join(directory, "signed.lock"))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	path := filepath.Join(directory, fmt.Sprintf("signed-%d.toml", proposal.GetSequence()))
	if earlier, err := fleet.LoadSuccession(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if err == nil && earlier.GetFingerprint() != proposal.GetFingerprint() {
		return nil, fmt.Errorf("%w: %s shows that this server has signed %s with fingerprint %s; finish that one first", fleet.ErrFork, path, earlier, earlier.GetFingerprint())
	}
	if err := vfs.WriteFile(fileSystem, path, signed.Encode()); err != nil {
		return nil, err
	}
	return signed, nil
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
