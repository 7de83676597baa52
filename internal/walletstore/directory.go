package walletstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"example.com/lodestone/internal/migrate/walletformat"
	"example.com/lodestone/internal/pgstore"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
)

// The files of a directory.
const (
	KeyFileName      = "wallet.key"
	HostKeyFileName  = "host.key"
	FleetFileName    = "fleet.toml"
	databaseFileName = "wallet.db"
	lockFileName     = "wallet.lock"
	// importedFileName is a new database until the files that it replaces are renamed. The next import overwrites it.
	importedFileName      = databaseFileName + ".imported"
	importedFleetFileName = FleetFileName + ".imported"
	// RestoredFileName is an empty file in a host that was created from a backup or an older database, and so may lack wallets that own coins.
	RestoredFileName = "host.restored"
)

const (
	lockTimeout       = 2 * time.Second
	lockRetryInterval = 10 * time.Millisecond
)

var (
	// ErrExists means that the directory already holds a wallet or a host.
	ErrExists = errors.New("wallet already exists")
	// ErrKeyFileMissing means that the directory holds a database of the backup's seed, and no key file.
	ErrKeyFileMissing = errors.New("wallet database has no key file")
	// ErrNotExist means that the directory holds no wallet, or no host.
	ErrNotExist = errors.New("no wallet")
	// ErrStorage means that a write or sync failed. The Database accepts no more writes.
	ErrStorage = errors.New("wallet storage failed")
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("wallet is closed")
)

// Config describes a directory.
type Config struct {
	FS        vfs.FS
	Directory string
	// Passphrase encrypts the key file in Create, unless it is empty, and decrypts it in Open.
	Passphrase string
	// EncryptionKey, unless it is empty, is EncryptionKeySize random bytes that replace Passphrase.
	EncryptionKey []byte
	// KeyCache may be nil.
	KeyCache *KeyCache
	// IsHost selects a directory of many named wallets.
	IsHost bool
	// IsMoved makes Open take a copied database for the newest and only one, unless the commit log refutes that.
	IsMoved bool
	// WitnessDirectory, unless it is empty, is a directory on another volume; see [GetWitnessDirectory].
	// A file below it then shows Open that Directory has returned to a snapshot.
	WitnessDirectory string
	// IsReadOnly makes Open keep its own changes, such as a migration, in memory. See [Database.RefuseChanges].
	IsReadOnly bool
	// SkipsLostCommit, with IsReadOnly, opens a database without the lost records of its write-ahead log.
	// Its wallets may be inconsistent, so [Database.Export] salvages them.
	SkipsLostCommit bool
	// Key, unless it is nil, replaces the key file in Open. [Database.SetPassphrase] then creates that file.
	Key *Key
	// Postgres, unless it is nil, replaces the database file of a host. Open sets its FS, PositionPath and KeyCheck.
	Postgres *pgstore.Config
	// Acquire is [AcquirePostgres] in a host. A program without hosts, such as an app, then links no driver.
	Acquire func(context.Context, pgstore.Config) (LeasedStore, error)
}

func (c *Config) getPath(name string) string { return filepath.Join(c.Directory, name) }

func (c *Config) getKeyPath() string {
	if c.IsHost {
		return c.getPath(HostKeyFileName)
	}
	return c.getPath(KeyFileName)
}

// checkNoKeyFile returns [ErrExists] if names, the files of the directory, include a key file.
func (c *Config) checkNoKeyFile(names []string) error {
	if slices.Contains(names, KeyFileName) || slices.Contains(names, HostKeyFileName) {
		return fmt.Errorf("%w in %s", ErrExists, c.Directory)
	}
	return nil
}

// AcquireLock locks path. It waits up to 2 s for another holder, and then
// returns an error that wraps [vfs.ErrLocked].
func AcquireLock(ctx context.Context, fileSystem vfs.FS, path string) (io.Closer, error) {
	for deadline := time.Now().Add(lockTimeout); ; {
		lock, err := fileSystem.Lock(path)
		if !errors.Is(err, vfs.ErrLocked) {
			return lock, err
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("%w for more than %v; retry when that process has ended", err, lockTimeout)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(lockRetryInterval):
		}
	}
}

// Create durably writes the wallet or host of backup, or returns [ErrExists]. After
// an error or a crash the directory holds all of it or none. It reads a backup
// from [ReadBackup] to its end, and so also returns that function's errors.
//
// A restore keeps a database of the backup's seed that has lost its key file. It then leaves
// the content of backup unread, writes no key file, and returns [ErrKeyFileMissing].
func Create(ctx context.Context, config Config, backup *Backup) (err error) {
	if config.IsReadOnly {
		return fmt.Errorf("%s: %w", config.Directory, errReadOnly)
	}
	if err := cmp.Or(backup.checkKind(config.IsHost), config.checkEncryptionKey(), config.checkPostgres()); err != nil {
		return err
	}
	if err := config.FS.MkdirAll(config.Directory); err != nil {
		return err
	}
	lock, err := AcquireLock(ctx, config.FS, config.getPath(lockFileName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	names, err := config.FS.List(config.Directory)
	if err != nil {
		return err
	}
	if err := config.checkNoKeyFile(names); err != nil {
		return err
	}
	if err := config.FS.RestrictDirectory(config.Directory); err != nil {
		return err
	}
	hasDatabase := false
	if backup.IsRestore {
		hasDatabase, err = config.hasDatabaseOf(backup.Key, names)
	}
	if err == nil && !hasDatabase {
		err = replaceDatabase(ctx, &config, backup)
	}
	if err == nil && hasDatabase && !slices.Contains(names, FleetFileName) {
		err = vfs.WriteFile(config.FS, config.getPath(FleetFileName), backup.FleetFile)
	}
	if err != nil {
		return err
	}
	if backup.IsRestore && config.IsHost {
		if err := vfs.WriteFile(config.FS, config.getPath(RestoredFileName), nil); err != nil {
			return err
		}
	}
	if hasDatabase {
		return fmt.Errorf("%w in %s", ErrKeyFileMissing, config.Directory)
	}
	return writeKeyFile(&config, backup.Key)
}

// replaceDatabase imports backup, and only then renames the files of any other wallet that would be overwritten.
// The commit log keeps its name until its keys are durably refused, so that a repeat after a crash reads it again.
func replaceDatabase(ctx context.Context, config *Config, backup *Backup) error {
	replacedNames := []string{databaseFileName, walletformat.LogFileName, databaseFileName + treefile.CommitLogSuffix}
	if err := config.checkNotExternal(replacedNames); err != nil {
		return err
	}
	keepsFleetFile := config.FS.IsExternal(config.getPath(FleetFileName))
	if keepsFleetFile {
		if err := config.CheckExternalFleetFile(backup.FleetFile); err != nil {
			return err
		}
	}
	err := importBackup(ctx, config, importedFileName, backup, func(i *importer) error {
		loggedKeys, err := i.listKeysOfReplacedLog(config)
		if err != nil {
			return err
		}
		return config.resetRollbackRecord(i.gap, append(i.lostKeys, loggedKeys...))
	})
	if err == nil && !keepsFleetFile {
		err = vfs.WriteFile(config.FS, config.getPath(importedFleetFileName), backup.FleetFile)
	}
	if err == nil {
		err = preserveFiles(config, replacedNames...)
	}
	if err == nil && !keepsFleetFile {
		err = replaceFleetFile(config)
	}
	if err != nil {
		return err
	}
	return renameDurably(config, importedFileName, databaseFileName)
}

// replaceFleetFile renames the imported fleet file. It preserves an existing one by a hard link where
// that is possible, because the repeat of an interrupted command may read its fleet from that name.
func replaceFleetFile(config *Config) error {
	if config.FS.Link(config.getPath(FleetFileName), config.buildPreservedPath(FleetFileName)) != nil {
		if err := preserveFiles(config, FleetFileName); err != nil {
			return err
		}
	}
	return renameDurably(config, importedFleetFileName, FleetFileName)
}

func (c *Config) buildPreservedPath(name string) string {
	return c.getPath(name + ".old-" + rand.Text()[:8])
}

// preserveFiles renames those of names that exist. They are from an interrupted
// run, or the user's own, so none is overwritten.
func preserveFiles(config *Config, names ...string) error {
	for _, name := range names {
		err := config.FS.Rename(config.getPath(name), config.buildPreservedPath(name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func renameDurably(config *Config, oldName, newName string) error {
	if err := config.FS.Rename(config.getPath(oldName), config.getPath(newName)); err != nil {
		return err
	}
	return config.FS.SyncDirectory(config.Directory)
}

// Open locks the directory, migrates one of an earlier release, and returns its Database. The
// errors to expect are [ErrNotExist], [vfs.ErrLocked], [ErrPassphraseRequired],
// [ErrWrongPassphrase] and [ErrCorrupt]; none of them changes a file.
// If the database is a copy, each wallet gets a gap, and the keys that are known to be lost are refused.
// With Config.Postgres, it waits for the lease.
func Open(ctx context.Context, config Config) (*Database, error) {
	d, err := lockDirectory(ctx, config)
	switch {
	case err != nil:
	case config.Postgres != nil:
		err = d.openPostgres(ctx)
	case d.IsHost && config.hasPositionFile():
		err = errors.Join(config.describeMove(), d.lock.Close())
	default:
		err = d.openDirectory(ctx)
	}
	if err != nil {
		return nil, err
	}
	return d, nil
}

// lockDirectory returns a Database without a file.
func lockDirectory(ctx context.Context, config Config) (*Database, error) {
	if err := config.checkPostgres(); err != nil {
		return nil, err
	}
	if config.IsReadOnly {
		config.FS = vfs.NewOverlay(config.FS)
	}
	key, err := readKeyFile(&config)
	if err != nil {
		return nil, err
	}
	lock, err := AcquireLock(ctx, config.FS, config.getPath(lockFileName))
	if err != nil {
		return nil, err
	}
	config.Passphrase, config.EncryptionKey = "", nil // The Database outlives the caller's need for them.
	return &Database{Key: key, config: config, lock: lock, failed: make(chan struct{})}, nil
}

// openTree gives d, from lockDirectory, its file. After an error d is closed.
func (d *Database) openTree(ctx context.Context) (err error) {
	d.file, err = migrateAndOpenFile(ctx, &d.config, d.Key)
	if err != nil {
		return errors.Join(d.config.addRecoveryAdvice(err), d.lock.Close())
	}
	if d.IsHost {
		d.file.tree.UseWriteAheadLog()
	}
	d.applyBackendHook()
	return nil
}

// openDirectory is openTree for a database that will be used.
func (d *Database) openDirectory(ctx context.Context) error {
	if err := d.openTree(ctx); err != nil {
		return err
	}
	err := d.checkNotMoved()
	if err == nil {
		err = d.handleRollback()
	}
	if err != nil {
		return errors.Join(d.config.addRecoveryAdvice(err), d.Close())
	}
	return nil
}
