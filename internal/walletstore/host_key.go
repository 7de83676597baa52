package walletstore

import (
	"context"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/vfs"
)

// HostKey is the key file of a host whose database is not open.
type HostKey struct{ database *Database }

// OpenHostKey locks the directory of config, and decrypts its key file. The errors are those of [Open].
func OpenHostKey(ctx context.Context, config Config) (*HostKey, error) {
	config.IsHost = true
	d, err := lockDirectory(ctx, config)
	if err != nil {
		return nil, err
	}
	return &HostKey{d}, nil
}

// SetPassphrase is [Database.SetPassphrase].
func (k *HostKey) SetPassphrase(passphrase string) error { return k.database.SetPassphrase(passphrase) }

// GetFleetID returns that of the host's fleet.
func (k *HostKey) GetFleetID() fleet.ID { return k.database.FleetID }

// Close releases the directory.
func (k *HostKey) Close() error { return k.database.lock.Close() }

// IsInDatabase reports whether directory has been used for a host on PostgreSQL.
func IsInDatabase(directory string) bool {
	config := Config{FS: vfs.OS, Directory: directory}
	return config.hasPositionFile()
}
