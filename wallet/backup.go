package wallet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/walletstore"
)

// BackupOptions configures [Wallet.Backup].
type BackupOptions struct {
	// Passphrase encrypts the backup. If it is empty, whoever reads the backup can spend the coins.
	Passphrase string
	// SeedOnly omits the fleet file, the coins and the history, which leaves one short line.
	SeedOnly bool
	// SkipDamaged omits the rows that damage has hit, with their idempotency keys, and holds one wallet's
	// history at a time in memory. Without it, damage ends the backup with [ErrCorrupt].
	SkipDamaged bool
}

// WriteBackup writes text from which [RestoreFrom] recreates the wallet. It stays usable for
// coins that the wallet receives later, because their secrets derive from the seed. It shows one
// instant, takes little memory whatever the history's size, and delays no other call, even if
// output is slow. After an error, discard what it wrote.
// For a wallet of a [Host], whose seed the host can always derive, it returns [ErrInvalidRequest].
func (w *Wallet) WriteBackup(ctx context.Context, output io.Writer, options BackupOptions) error {
	return w.runOnOwnHost("WriteBackup", func() error {
		return writeBackup(w.store.Export(ctx, options.SkipDamaged), w.Fleet(), output, options)
	})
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
// [RestoreHost] reads it. While [Host.ListDamagedWallets] has a wallet, it needs SkipDamaged or SeedOnly.
func (h *Host) WriteBackup(ctx context.Context, output io.Writer, options BackupOptions) error {
	return writeBackup(h.database.Export(ctx, options.SkipDamaged), h.Fleet(), output, options)
}

// DamagedWallet is a wallet directory that is open only for a backup.
type DamagedWallet struct {
	database *walletstore.Database
	servers  *fleet.Fleet
}

// OpenDamaged opens a directory for which [Open] may return [ErrCorrupt]. It returns that error only if the database has no readable root.
func OpenDamaged(ctx context.Context, directory string, options Options) (*DamagedWallet, error) {
	database, err := walletstore.Open(ctx, buildStoreConfig(directory, options))
	if err != nil {
		return nil, fmt.Errorf("open wallet: %w", err)
	}
	servers, err := loadFleet(filepath.Join(directory, walletstore.FleetFileName), database.FleetID)
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &DamagedWallet{database, servers}, nil
}

// WriteBackup is [Wallet.WriteBackup] with SkipDamaged set.
func (w *DamagedWallet) WriteBackup(ctx context.Context, output io.Writer, options BackupOptions) error {
	return writeBackup(w.database.ExportSalvage(ctx), w.servers, output, options)
}

// Close releases the directory.
func (w *DamagedWallet) Close() error { return w.database.Close() }

func writeBackup(backup *walletstore.Backup, servers *fleet.Fleet, output io.Writer, options BackupOptions) error {
	if backup.FleetFile = servers.Encode(); options.SeedOnly {
		backup = &walletstore.Backup{Key: backup.Key}
	}
	if err := backup.Write(output, options.Passphrase); err != nil {
		return fmt.Errorf("back up wallet: %w", err)
	}
	return nil
}
