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

// GetRevocationPath returns the file whose existence makes the server of directory refuse the relay with key.
func GetRevocationPath(directory string, key ed25519.PublicKey) string {
	return filepath.Join(directory, fmt.Sprintf("revoked-relay-%x.toml", []byte(key)))
}

// RevokeRelay durably makes the server of directory refuse relay. It is idempotent.
func RevokeRelay(directory string, relay fleet.Relay) error {
	path := GetRevocationPath(directory, relay.Key)
	if err := relay.Save(path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return errors.Join(fileowner.Find(directory).Assign(path), vfs.OS.SyncDirectory(directory))
}

// CheckRevocation returns an error wrapping fleet.ErrInvalid if the server of directory has revoked the relay with key,
// and another error if that is unknown.
func CheckRevocation(directory string, key ed25519.PublicKey) error {
	path := GetRevocationPath(directory, key)
	switch _, err := os.Lstat(path); {
	case err == nil:
		return fmt.Errorf("%w: the relay's key is revoked by %s; generate a new key", fleet.ErrInvalid, path)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	default:
		return err
	}
}
