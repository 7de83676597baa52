package wallet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
)

// RestoreOptions configures [Restore].
type RestoreOptions struct {
	// Passphrase decrypts the backup if it is encrypted, and encrypts the new wallet unless it is empty.
	Passphrase string
	// Fleet replaces the fleet file in the backup, and the one that an earlier call stored, unless it lacks one of their successions.
	// A seed-only backup requires it.
	Fleet *fleet.Fleet
	// OnProgress may be nil. It runs on other goroutines and must not block.
	OnProgress func(Progress)
}

// RestoreReport is a result of [Restore].
type RestoreReport struct {
	// Found counts the coins that the backup did not list.
	Found int `json:"found"`
	// Removed counts the coins of the backup that have a new owner.
	Removed int     `json:"removed"`
	Balance Balance `json:"balance"`
}

// Restore creates a wallet in directory from the text of a backup or of a
// wallet.key file, finds on the servers the coins received since, and removes the
// coins spent since. It starts no transfer, so it never takes back a payment.
// A coin sent after the backup and still unclaimed appears as owned, though, and
// spending it voids that payment. It succeeds only once 13 servers have shown of each coin that it is unspent, or that it is spent.
//
// After [ErrNoQuorum] or a crash the wallet exists, and reports [ErrRestoreUnfinished]. Call
// Restore again: if directory holds the same wallet, it keeps that wallet's state and continues
// the search. If it holds another wallet the error is [ErrExists]. Without a deadline
// the search may take 5 minutes.
func Restore(ctx context.Context, directory string, text []byte, options RestoreOptions) (RestoreReport, error) {
	return RestoreFrom(ctx, directory, bytes.NewReader(text), options)
}

// RestoreFrom is [Restore] for a backup of any size.
func RestoreFrom(ctx context.Context, directory string, input io.Reader, options RestoreOptions) (report RestoreReport, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("restore: %w", err)
		}
	}()
	backup, err := readBackup(input, options)
	if err != nil {
		return report, err
	}
	openOptions := Options{Passphrase: options.Passphrase}
	if err := walletstore.Create(ctx, buildStoreConfig(directory, openOptions), backup); err != nil && !errors.Is(err, ErrExists) {
		return report, err
	}
	w, err := openRestored(ctx, directory, backup, options)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, w.Close()) }()
	w.beginRestore()
	return w.ResumeRestore(ctx, options.OnProgress)
}

// openRestored opens the wallet of backup in directory. If an earlier call created it
// with another fleet file than options.Fleet, it replaces that file, unless a succession would be lost.
func openRestored(ctx context.Context, directory string, backup *walletstore.Backup, options RestoreOptions) (*Wallet, error) {
	openOptions := Options{Passphrase: options.Passphrase}
	w, err := Open(ctx, directory, openOptions)
	switch {
	case err != nil:
		return nil, err
	case w.store.Seed != backup.Seed || w.Fleet().ID != backup.FleetID:
		return nil, errors.Join(fmt.Errorf("%w in %s, and it is not the wallet of the backup; use another directory", ErrExists, directory), w.Close())
	case options.Fleet == nil || bytes.Equal(w.Fleet().Encode(), backup.FleetFile) || options.Fleet.CheckDescent(w.Fleet()) != nil:
		return w, nil
	}
	if err := errors.Join(vfs.WriteFile(vfs.OS, w.host.fleetPath, backup.FleetFile), w.Close()); err != nil {
		return nil, err
	}
	return Open(ctx, directory, openOptions)
}

// readBackup returns the backup in input, prepared for walletstore.Create.
func readBackup(input io.Reader, options RestoreOptions) (*walletstore.Backup, error) {
	backup, err := walletstore.ReadBackup(input, options.Passphrase)
	if err != nil {
		return nil, err
	}
	servers, err := selectFleet("the backup", backup.FleetID, backup.FleetFile, options.Fleet)
	if err != nil {
		return nil, err
	}
	backup.FleetFile, backup.IsRestore = servers.Encode(), true
	return backup, nil
}

// selectFleet returns override, or the fleet in fleetFile if override is nil or has fewer successions, and
// so retired keys. The fleet must have the ID that the input called name states.
func selectFleet(name string, id fleet.ID, fleetFile []byte, override *fleet.Fleet) (*fleet.Fleet, error) {
	embedded, err := fleet.Parse(fleetFile)
	switch {
	case override != nil && (err != nil || override.ID != id || override.GetSequence() >= embedded.GetSequence()):
		return override, checkFleetID(name, id, override.ID)
	case len(fleetFile) == 0:
		return nil, fmt.Errorf("%w: %s has no fleet file; supply the one of fleet %x", ErrInvalidRequest, name, id)
	case err != nil:
		return nil, fmt.Errorf("%w: the fleet file in %s: %w", ErrMalformed, name, err)
	}
	return embedded, checkFleetID(name, id, embedded.ID)
}
