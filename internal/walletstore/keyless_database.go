package walletstore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"

	"example.com/lodestone/internal/migrate/walletformat"
	"example.com/lodestone/internal/treefile"
)

// hasDatabaseOf reports whether the directory of c, whose files are names, has a database of
// any format that key opens. One that is too damaged to show that counts as another key's.
func (c *Config) hasDatabaseOf(key Key, names []string) (isOwn bool, err error) {
	if !slices.Contains(names, databaseFileName) && !slices.Contains(names, walletformat.LogFileName) {
		return false, nil
	}
	isOwn, err = c.hasWalletHeaderOf(key)
	if errors.Is(err, treefile.ErrNoMetaPage) || !slices.Contains(names, databaseFileName) {
		isOwn, err = c.newEarlierDirectory(key).HasWallet(names)
		err = convertTreeError(err)
	}
	if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if !isOwn {
		slog.Warn("the directory has a database that is damaged or another wallet's; a successful restore gives it the suffix .old-*, and its history is not restored", "directory", c.Directory)
	}
	return isOwn, nil
}

func (c *Config) hasWalletHeaderOf(key Key) (hasHeader bool, err error) {
	opened, err := openFile(c, &key.Seed)
	if err != nil {
		return false, err
	}
	err = opened.view(func(t transaction) (err error) {
		var headers []header
		for number := walletNumber(0); number < walletNumber(t.rows.Sequence()) && len(headers) == 0 && err == nil; number++ {
			headers, _, err = salvageTable(t, number, tableHeader, (*decoder).readHeader)
		}
		hasHeader = len(headers) > 0
		return err
	})
	return hasHeader, errors.Join(err, opened.tree.Close())
}

// listKeysOfReplacedLog returns the tags in the commit log of config of the keys that the imported backup lacks.
// Those of a host are not filtered by wallet, because the wallets that were created after the backup are unknown.
func (i *importer) listKeysOfReplacedLog(config *Config) ([]treefile.Tag, error) {
	if !i.backup.IsRestore {
		return nil, nil
	}
	logged, err := treefile.ReadOrphanedTags(config.FS, config.getPath(databaseFileName))
	if err != nil || len(logged) == 0 {
		return nil, err
	}
	d := &Database{Key: i.backup.Key, config: *config, file: i.file}
	tags, err := d.listUnstoredTags(logged)
	if !d.IsHost {
		tags = (&Store{Identity: Identity{Seed: d.Seed}}).selectOwnTags(tags)
	}
	return tags, err
}

// CreateKeyFile gives a key file to the directory of config, whose database has the seed of backup and does not load.
// That database may be older than backup, so the keys of backup are refused unless it has them.
func CreateKeyFile(ctx context.Context, config Config, backup *Backup) (err error) {
	head, err := backup.ReadHead()
	if err != nil {
		return err
	}
	config.Key = &backup.Key
	d, err := Open(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	// Another process may have created a wallet since the caller held the lock.
	names, err := config.FS.List(config.Directory)
	if err = cmp.Or(err, config.checkNoKeyFile(names)); err != nil {
		return err
	}
	for _, tags := range head.StoredKeys {
		head.LostKeys = append(head.LostKeys, tags...)
	}
	if err := d.RefuseKeys(head.LostKeys); err != nil {
		return err
	}
	return d.ReplaceKeyFile(config.Passphrase, config.EncryptionKey)
}
