// Package serverdir is the layout of a server directory, which holds all that
// one server needs: its identity, the fleet file and its data directory.
package serverdir

import (
	"cmp"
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

// Names inside a server directory.
const (
	FleetFileName    = "fleet.toml"
	IdentityFileName = "identity.toml"
	// PublicFileName holds the public half of the identity, with the server's addresses.
	PublicFileName    = "server.toml"
	DataDirectoryName = "data"
)

// Create creates directory, if it is missing, with the files of identity, for its owner. It never replaces an
// identity: if an interrupted call left one without its public file, it writes that file.
func Create(
	directory string, identity *fleet.Identity, addresses fleet.Addresses, operatorKey ed25519.PublicKey,
) error {
	if err := identity.DescribeServer(addresses).Validate(); err != nil {
		return err
	}
	return SaveKeyPair(filepath.Join(directory, IdentityFileName), filepath.Join(directory, PublicFileName), identity.Save,
		func(privatePath, publicPath string) error {
			stored, err := fleet.LoadIdentity(privatePath)
			if err != nil {
				return err
			}
			// The public file comes after the change of owner, because it marks the pair as complete.
			owner := fileowner.Find(directory)
			if err := owner.Assign(privatePath); err != nil {
				return err
			}
			server := stored.DescribeServer(addresses)
			server.OperatorKey = operatorKey
			return cmp.Or(server.Save(publicPath), owner.Assign(publicPath))
		})
}

// SaveKeyPair calls savePrivate unless privatePath exists, and then derivePublic, which writes the public half of that file.
// Both paths are in one directory, which it creates. If publicPath exists, it returns fs.ErrExist.
func SaveKeyPair(privatePath, publicPath string, savePrivate func(path string) error, derivePublic func(privatePath, publicPath string) error) error {
	directory := filepath.Dir(privatePath)
	if err := vfs.OS.MkdirAll(directory); err != nil {
		return err
	}
	if _, err := os.Lstat(publicPath); err == nil {
		return fmt.Errorf("%w: %s; a key is never replaced", fs.ErrExist, publicPath)
	}
	if err := savePrivate(privatePath); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return derivePublic(privatePath, publicPath)
}
