package serverdir

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/fileowner"
	"example.com/lodestone/internal/vfs"
)

const revocationFormat = "revoked-relay-%x.toml"

func isRevocationName(name string) bool {
	var key []byte
	_, err := fmt.Sscanf(name, revocationFormat, &key)
	return err == nil && name == fmt.Sprintf(revocationFormat, key)
}

// GetRevocationPath returns the file whose existence makes the server of directory refuse the relay with key.
func GetRevocationPath(directory string, key ed25519.PublicKey) string {
	return filepath.Join(directory, fmt.Sprintf(revocationFormat, []byte(key)))
}

// RevokeRelay durably makes the server of directory refuse relay. It is idempotent.
func RevokeRelay(directory string, relay fleet.Relay) error {
	path := GetRevocationPath(directory, relay.Key)
	if err := relay.Save(path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return errors.Join(fileowner.Find(directory).Assign(path), vfs.OS.SyncDirectory(directory))
}

// CheckRevocation returns an error wrapping fleet.ErrInvalid if r has a revocation of the relay with key,
// and another error if that is unknown.
func (r Records) CheckRevocation(key ed25519.PublicKey) error {
	for _, directory := range []string{r.Directory, r.DataDirectory} {
		path := GetRevocationPath(directory, key)
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%w: the relay's key is revoked by %s; generate a new key", fleet.ErrInvalid, path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
