package walletstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/treefile"
)

const (
	// importBatchSize is the number of records, or of index rows, in one transaction of an import.
	importBatchSize = 4096
	// maxSortedIndexKeys is the most index rows that an import sorts in memory. Each sorted run rewrites the index once.
	maxSortedIndexKeys = 2 << 20
)

// importBackup durably and atomically creates the database fileName with the content of backup.
// It calls finish when the content is complete, before the file gets its name.
func importBackup(ctx context.Context, config *Config, fileName string, backup *Backup, finish func(*importer) error) error {
	return treefile.Create(config.FS, config.getPath(fileName), walletNumberSize, buildImport(ctx, backup, finish))
}

// buildImport returns a function that fills an empty tree with the content of backup, and then calls finish.
func buildImport(ctx context.Context, backup *Backup, finish func(*importer) error) func(*treefile.File) error {
	return func(tree *treefile.File) error {
		i := &importer{file: newTreeFile(tree, &backup.Seed), backup: backup, names: map[string]bool{}}
		if backup.IsRestore {
			i.gap = buildReplacementGap()
		}
		if err := i.run(ctx); err != nil {
			return err
		}
		return finish(i)
	}
}

// importer writes the records of a backup to an empty file.
type importer struct {
	file   *file
	backup *Backup
	// names holds the wallets so far. While isWalletOpen, the last of them has header, and entries that are not written yet.
	names        map[string]bool
	walletCount  walletNumber
	isWalletOpen bool
	header       header
	entries      []client.Entry
	indexKeys    [][indexKeySize]byte
	lostKeys     []treefile.Tag
	// gap is that of every wallet, in a restore.
	gap Gap
}

func (i *importer) getNumber() walletNumber { return i.walletCount - 1 }

func (i *importer) run(ctx context.Context) error {
	var batch []record
	for item, err := range i.backup.listRecords() {
		if err == nil && len(batch) == importBatchSize {
			err, batch = i.writeRecords(batch), batch[:0]
			// A deadline is for the servers. It would keep a large wallet from ever being migrated.
			if errors.Is(ctx.Err(), context.Canceled) {
				return ctx.Err()
			}
		}
		if err == nil && len(i.indexKeys) >= maxSortedIndexKeys {
			err = i.writeIndex()
		}
		if err != nil {
			return err
		}
		batch = append(batch, item)
	}
	if err := i.writeRecords(batch); err != nil {
		return err
	}
	if len(i.names) == 0 && !i.backup.IsHost {
		return errInvalidContent
	}
	return errors.Join(i.file.update(i.finishWallet), i.writeIndex())
}

func (i *importer) writeRecords(batch []record) error {
	return i.file.update(func(t transaction) (err error) {
		for index := 0; index < len(batch) && err == nil; index++ {
			switch item := batch[index]; {
			case item.lostKeys != nil:
				i.lostKeys = append(i.lostKeys, item.lostKeys...)
			case item.repairState != nil:
				err = t.putHostRow(tableRepairState, item.repairState)
			case item.isUnreadableWallet:
				err = errors.Join(i.finishWallet(t), i.addWallet(t, &Identity{}))
			case item.isDamaged:
				i.isWalletOpen = false // It gets no header, so it loads as damaged.
			case item.identity != nil:
				err = errors.Join(i.finishWallet(t), i.startWallet(t, item.identity))
			case !i.isWalletOpen:
				err = errInvalidContent
			case item.entry != nil:
				i.entries = append(i.entries, *item.entry)
			default:
				err = i.writeOperation(t, item.operation)
			}
		}
		return err
	})
}

func (i *importer) startWallet(t transaction, identity *Identity) error {
	if i.names[identity.Name] || i.backup.IsHost == (identity.Name == "") || !i.backup.IsHost && identity.Seed != i.backup.Seed {
		return fmt.Errorf("%w: wallet %.64q is repeated or misplaced", errInvalidContent, identity.Name)
	}
	i.names[identity.Name], i.header, i.entries, i.isWalletOpen = true, header{Identity: *identity}, nil, true
	return i.addWallet(t, identity)
}

func (i *importer) addWallet(t transaction, identity *Identity) error {
	i.walletCount++
	return t.registerWallet(i.getNumber(), identity)
}

func (i *importer) finishWallet(t transaction) error {
	if !i.isWalletOpen {
		return nil
	}
	i.isWalletOpen = false
	entries := i.entries
	if i.backup.IsRestore {
		entries = append(entries, replayEntries(&i.header.Seed, slices.Values(entries)).BuildRecreationEntries()...)
		entries = append(entries, i.gap.buildEntry())
	}
	i.header.baseSize = computeBaseSize(entries)
	return errors.Join(t.appendEntries(i.getNumber(), &i.header, entries), t.putHeader(i.getNumber(), &i.header))
}

func (i *importer) writeOperation(t transaction, operation *Operation) error {
	if operation.ID <= i.header.lastID {
		return fmt.Errorf("%w: operation %d follows operation %d", errInvalidContent, operation.ID, i.header.lastID)
	}
	if i.header.lastID = operation.ID; i.backup.IsRestore {
		operation.LeaveResultToOriginal()
	}
	for _, term := range listTerms(operation) {
		i.indexKeys = append(i.indexKeys, [indexKeySize]byte(t.keys.buildIndexKey(i.getNumber(), term, operation.ID)))
	}
	return t.putOperationRow(i.getNumber(), operation)
}

// writeIndex writes indexKeys in ascending order, so that a page of the index is written once for all of them.
func (i *importer) writeIndex() error {
	slices.SortFunc(i.indexKeys, func(a, b [indexKeySize]byte) int { return bytes.Compare(a[:], b[:]) })
	for keys := range slices.Chunk(i.indexKeys, importBatchSize) {
		err := i.file.update(func(t transaction) (err error) {
			for index := 0; index < len(keys) && err == nil; index++ {
				err = t.rows.Put(keys[index][:], nil)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	i.indexKeys = i.indexKeys[:0]
	return nil
}
