package wallet

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"example.com/lodestone/internal/walletstore"
)

// BackupOptions configures [Wallet.Backup].
type BackupOptions struct {
	// Passphrase encrypts the backup. If it is empty, whoever reads the backup can spend the coins.
	Passphrase string
	// SeedOnly omits the fleet file, the coins and the history, which leaves one short line.
	SeedOnly bool
}

// WriteBackup writes text from which [RestoreFrom] recreates the wallet. It stays usable for
// coins that the wallet receives later, because their secrets derive from the seed. It shows one
// instant, takes little memory whatever the history's size, and delays no other call, even if
// output is slow. After an error, discard what it wrote.
func (w *Wallet) WriteBackup(ctx context.Context, output io.Writer, options BackupOptions) error {
	return w.host.writeBackup(w.store.Export(ctx), output, options)
}

// Backup returns what [Wallet.WriteBackup] writes.
func (w *Wallet) Backup(options BackupOptions) ([]byte, error) {
	var text bytes.Buffer
	if err := w.WriteBackup(context.Background(), &text, options); err != nil {
		return nil, err
	}
	return text.Bytes(), nil
}

// WriteBackup is [Wallet.WriteBackup] for the host and all its wallets, each at an instant of its own.
// [RestoreHost] reads it. Of a wallet in [Host.ListDamagedWallets] it has the seed and what precedes the damage.
func (h *Host) WriteBackup(ctx context.Context, output io.Writer, options BackupOptions) error {
	var stores []*walletstore.Store
	h.mutex.RLock()
	for _, w := range h.walletsByID {
		stores = append(stores, w.store)
	}
	h.mutex.RUnlock()
	return h.writeBackup(h.database.Export(ctx, stores), output, options)
}

func (h *Host) writeBackup(backup *walletstore.Backup, output io.Writer, options BackupOptions) error {
	if backup.FleetFile = h.Fleet().Encode(); options.SeedOnly {
		backup = &walletstore.Backup{Key: backup.Key}
	}
	if err := backup.Write(output, options.Passphrase); err != nil {
		return fmt.Errorf("back up wallet: %w", err)
	}
	return nil
}
