package wallet

import (
	"fmt"

	"example.com/lodestone/internal/walletstore"
)

// BackupOptions configures [Wallet.Backup].
type BackupOptions struct {
	// Passphrase encrypts the backup. If it is empty, whoever reads the backup can spend the coins.
	Passphrase string
	// SeedOnly omits the fleet file, the coins and the history, which leaves one short line.
	SeedOnly bool
}

// Backup returns text from which [Restore] recreates the wallet. It stays usable
// for coins that the wallet receives later, because their secrets derive from the seed.
func (w *Wallet) Backup(options BackupOptions) (text []byte, err error) {
	backup := walletstore.Backup{FleetID: w.fleet.ID, Seed: w.store.Seed, HasLabels: w.store.HasLabels}
	if !options.SeedOnly {
		backup.FleetFile = w.fleet.Encode()
		if backup.Records, err = w.store.Export(); err != nil {
			return nil, fmt.Errorf("back up wallet: %w", err)
		}
	}
	return backup.Encode(options.Passphrase)
}
