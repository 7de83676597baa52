package wallet

import (
	"bytes"
	"cmp"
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
	// EncryptionKey, unless it is empty, encrypts the new wallet instead of Passphrase; see [Options.EncryptionKey].
	EncryptionKey []byte
	// KeyCache is optional.
	KeyCache *KeyCache
	// Fleet replaces the fleet file in the backup, and the one that an earlier call stored, unless it lacks one of their successions.
	// A seed-only backup requires it.
	Fleet *fleet.Fleet
	// OnProgress may be nil. It runs on other goroutines and must not block.
	OnProgress func(Progress)
}

func (o RestoreOptions) buildOptions() Options {
	return Options{Passphrase: o.Passphrase, EncryptionKey: o.EncryptionKey, KeyCache: o.KeyCache}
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
// The wallet has a [Gap], and its coins are restored, since a payment after the backup may contain any of them.
// It succeeds only once 13 servers have shown of each coin that it is unspent, or that it is spent.
//
// After [ErrNoQuorum] or a crash the wallet exists, and reports [ErrRestoreUnfinished]. Call
// Restore again: if directory holds the same wallet, it keeps that wallet's state and continues
// the search. If it holds another wallet, or a copy that lacks operations of the backup, the error is [ErrExists].
// Each call searches all coin IDs. Without a deadline it fails only after 5 minutes without progress.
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
	h, err := createRestored(ctx, buildStoreConfig(directory, options.buildOptions()), input, options)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, h.Close()) }()
	return h.ownWallet.ResumeRestore(ctx, options.OnProgress)
}

// createRestored creates and opens the directory of config from the backup in input, or
// opens what an earlier call left there. Each wallet of the result has an unfinished restore.
func createRestored(ctx context.Context, config walletstore.Config, input io.Reader, options RestoreOptions) (*Host, error) {
	backup, err := readBackup(input, options)
	if err != nil {
		return nil, err
	}
	switch err = walletstore.Create(ctx, config, backup); {
	case errors.Is(err, ErrExists):
		err = prepareExisting(ctx, config, backup, options)
	case errors.Is(err, walletstore.ErrKeyFileMissing):
		configWithKey := config
		configWithKey.Key = &backup.Key
		err = prepareExisting(ctx, configWithKey, backup, options)
	}
	if err != nil {
		return nil, err
	}
	h, err := openHost(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := h.beginRestores(); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

// beginRestores durably gives each open and intact wallet of h an unfinished restore.
func (h *Host) beginRestores() error {
	numbers := h.selectAccounts(func(a *walletstore.Account) bool { return !a.IsRestoring })
	return h.visitWallets(numbers, func(w *Wallet) error {
		w.beginRestore()
		return nil
	})
}

// prepareExisting returns ErrExists unless the directory of config has everything that backup has. Otherwise it adds the
// backup's lost keys and applies options: it encrypts a directory that is not encrypted, and replaces the fleet file
// unless a succession would be lost. If config has a Key, its last step creates the key file, also if it then reports a damaged wallet.
func prepareExisting(ctx context.Context, config walletstore.Config, backup *walletstore.Backup, options RestoreOptions) (err error) {
	plainConfig := config
	plainConfig.Passphrase, plainConfig.EncryptionKey, plainConfig.KeyCache = "", nil, nil
	h, err := openHost(ctx, plainConfig)
	isEncrypted := errors.Is(err, ErrPassphraseRequired)
	if isEncrypted {
		h, err = openHost(ctx, config)
	}
	switch {
	case errors.Is(err, ErrNotExist): // It holds a host instead of a wallet, or the reverse.
		return buildExistsError(config, "it is not the wallet of the backup")
	case errors.Is(err, ErrWrongPassphrase):
		return buildExistsError(config, "it has another passphrase")
	case errors.Is(err, ErrPassphraseRequired):
		return fmt.Errorf("%w in %s, and it is encrypted; use another directory, or continue its restore: %w", ErrExists, config.Directory, err)
	case errors.Is(err, ErrCorrupt) && config.Key != nil:
		return cmp.Or(walletstore.CreateKeyFile(ctx, config, backup), buildDamagedDataError(err))
	case err != nil:
		return err
	}
	defer func() { err = errors.Join(err, h.Close()) }()
	// The coins of a database without a key file may be outdated. The comparison can mark a wallet as damaged, which then accepts no write.
	if config.Key != nil {
		if err := h.beginRestores(); err != nil {
			return err
		}
	}
	head, damageErr, err := h.checkIncludes(config, backup)
	if err == nil && config.Key == nil {
		err = damageErr
	}
	if err != nil {
		return err
	}
	if err := h.database.RefuseKeys(head.LostKeys); err != nil {
		return err
	}
	hasNewFleetFile := options.Fleet != nil && !bytes.Equal(h.Fleet().Encode(), backup.FleetFile) &&
		options.Fleet.CheckDescent(h.Fleet()) == nil
	if hasNewFleetFile && vfs.OS.IsExternal(h.fleetPath) {
		if err := config.CheckExternalFleetFile(backup.FleetFile); err != nil {
			return err
		}
	} else if hasNewFleetFile {
		if err := vfs.WriteFile(vfs.OS, h.fleetPath, backup.FleetFile); err != nil {
			return err
		}
	}
	if config.Key != nil || !isEncrypted && (options.Passphrase != "" || len(options.EncryptionKey) > 0) {
		err = h.database.ReplaceKeyFile(options.Passphrase, options.EncryptionKey)
	}
	if err == nil && damageErr != nil {
		return buildDamagedDataError(damageErr)
	}
	return err
}

func buildDamagedDataError(damageErr error) error {
	return fmt.Errorf("the key file is restored, but the backup does not replace damaged data in this directory: %w", damageErr)
}

// checkIncludes returns ErrExists unless h has each wallet of backup, up to its last operation. Since operation IDs
// never repeat, h then has every earlier one too, with its idempotency key. config is that of h.
// A wallet that is too damaged for that comparison sets damageErr instead. It may be older than backup, so its keys in backup join head.LostKeys.
func (h *Host) checkIncludes(config walletstore.Config, backup *walletstore.Backup) (head walletstore.BackupHead, damageErr, err error) {
	if h.database.Seed != backup.Seed || h.Fleet().ID != backup.FleetID {
		return head, nil, buildExistsError(config, "it is not the wallet of the backup")
	} else if config.IsHost && !h.database.MayLackWallets() {
		return head, nil, buildExistsError(config, "it is not a host that is being restored")
	}
	head, err = backup.ReadHead()
	for name, lastID := range head.LastIDs {
		w, err := h.findAccount(name)
		var last *walletstore.Operation
		if err == nil && lastID != 0 {
			last, err = w.store.FindSummary(lastID)
		}
		if errors.Is(err, ErrNotExist) || err == nil && lastID != 0 && last == nil {
			return head, nil, buildExistsError(config, "it is a copy that lacks history and idempotency keys of the backup")
		} else if errors.Is(err, ErrCorrupt) {
			head.LostKeys, damageErr = append(head.LostKeys, head.StoredKeys[name]...), err
		} else if err != nil {
			return head, nil, err
		}
	}
	return head, damageErr, err
}

func buildExistsError(config walletstore.Config, cause string) error {
	return fmt.Errorf("%w in %s, and %s; use another directory", ErrExists, config.Directory, cause)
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
