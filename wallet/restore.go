package wallet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
)

// scanCoinCount is the number of coins for which a scan of the fleet gets time by default: 5 minutes.
const scanCoinCount = 290_000

// RestoreOptions configures [Restore].
type RestoreOptions struct {
	// Passphrase decrypts the backup if it is encrypted, and encrypts the new wallet unless it is empty.
	Passphrase string
	// Fleet replaces the fleet file in the backup, and the one that an earlier call stored.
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
// spending it voids that payment.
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
	return w.findCoins(ctx, w.buildScan(options.OnProgress))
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

// selectFleet returns override, or else the fleet in fleetFile, if it has the ID that the input called name states.
func selectFleet(name string, id fleet.ID, fleetFile []byte, override *fleet.Fleet) (servers *fleet.Fleet, err error) {
	if servers = override; servers == nil {
		if len(fleetFile) == 0 {
			return nil, fmt.Errorf("%w: %s has no fleet file; supply the one of fleet %x", ErrInvalidRequest, name, id)
		}
		if servers, err = fleet.Parse(fleetFile); err != nil {
			return nil, fmt.Errorf("%w: the fleet file in %s: %w", ErrMalformed, name, err)
		}
	}
	return servers, checkFleetID(name, id, servers.ID)
}

// removeSpentCoins removes the coins of a backup that have a new owner, and returns their number.
func (w *Wallet) removeSpentCoins(ctx context.Context) (removedCount int, err error) {
	checked, err := w.checkHeldCoins(ctx, nil)
	if err == nil && checked.NoQuorum > 0 {
		err = buildRestoreError(checked.cause)
	} else if err == nil {
		w.hasRemovedSpentCoins.Store(true)
	}
	return checked.Spent + checked.Claimed, err
}

func buildRestoreError(cause string) error {
	return fmt.Errorf("%w: the wallet may lack coins or list spent ones%s; resume or repeat the restore later to continue it", ErrNoQuorum, formatCause(cause))
}

func (w *Wallet) findCoins(ctx context.Context, search startFunc[[]coin.Version]) (report RestoreReport, err error) {
	if report.Removed, err = w.removeSpentCoins(ctx); err == nil {
		report.Found, err = w.runSearch(ctx, search)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = buildRestoreError("the timeout ended before the search began")
	}
	report.Balance = w.Balance()
	return report, err
}

// buildScan returns the search in which the servers select the coins of w.
func (w *Wallet) buildScan(onProgress func(Progress)) startFunc[[]coin.Version] {
	return func(timeout time.Duration, done func([]coin.Version, error)) client.Cancel {
		return w.client.Scan(!w.store.HasLabels, timeout, func(done, total int) { reportProgress(onProgress, done, total) }, done)
	}
}

func (w *Wallet) runSearch(ctx context.Context, search startFunc[[]coin.Version]) (foundCount int, err error) {
	diagnosis := w.startDiagnosis(ctx, scanCoinCount)
	found, err := awaitResult(ctx, scanCoinCount, search)
	cause := diagnosis.finish(errors.Is(err, ErrNoQuorum))
	if shortfall, ok := errors.AsType[client.ScanError](err); ok {
		cause = string(shortfall)
	}
	if errors.Is(err, ErrNoQuorum) {
		err = buildRestoreError(cause)
	}
	return len(found), err
}
