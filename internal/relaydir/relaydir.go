// Package relaydir names and writes the files in the directory of a separate relay.
package relaydir

import (
	"errors"
	"io/fs"
	"path/filepath"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/vfs"
)

// The files of a relay directory, besides the fleet file.
const (
	KeyFileName         = "relay-key.toml"
	PublicFileName      = "relay.toml"
	CertificateFileName = "relay-certificate.toml"
)

// Create writes a new key and its public half to directory, and returns that half. It keeps a key that is already
// there, so it may be repeated after a crash. It fails with fs.ErrExist if the public file exists.
func Create(directory, address, statusAddress string) (fleet.Relay, error) {
	keyPath := filepath.Join(directory, KeyFileName)
	key, err := fleet.LoadRelayKey(keyPath)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		key = fleet.GenerateRelayKey()
	} else if err != nil {
		return fleet.Relay{}, err
	}
	relay, err := fleet.ParseRelay(address, statusAddress, fleet.GetPublicKey(key))
	if err == nil {
		err = vfs.OS.MkdirAll(directory)
	}
	if err == nil && isNew {
		err = fleet.SaveRelayKey(keyPath, key)
	}
	if err != nil {
		return relay, err
	}
	return relay, relay.Save(filepath.Join(directory, PublicFileName))
}
