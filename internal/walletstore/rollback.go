package walletstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
)

const (
	rollbackFileName    = "wallet.rollback"
	rollbackFileVersion = 1
)

// rollbackRecord is the content of the file rollbackFileName.
type rollbackRecord struct {
	Version int `json:"version"`
	// IsRestoreDue means that some wallet may not have its unfinished restore yet.
	IsRestoreDue bool `json:"restore_due"`
	// LostKeys is the concatenated tags of the keys of the lost sends and mints.
	LostKeys []byte `json:"lost_keys"`
}

// handleRollback starts the commit log and sets d.lostKeys. If the database is an older copy, it begins a restore in every wallet.
func (d *Database) handleRollback() error {
	record, err := d.config.readRollbackRecord()
	if err != nil {
		return err
	}
	err = d.file.tree.OpenCommitLog(d.config.FS, func(rows *treefile.Transaction, lostTags treefile.TagCounts) error {
		// A backfill gives a key the count of a later commit than its own.
		storedTags, err := d.listStoredKeyTags(rows, 0)
		if err != nil {
			return err
		}
		for _, tag := range storedTags {
			delete(lostTags, tag)
		}
		slog.Warn("the database is an older copy: later history is lost, its idempotency keys are refused, and a restore will find the coins",
			"path", d.config.getPath(databaseFileName), "lost_keys", len(lostTags))
		record.LostKeys = append(record.LostKeys, joinTags(listUnreleasedTags(lostTags))...)
		record.IsRestoreDue = true
		return d.config.writeRollbackRecord(record)
	})
	if err != nil {
		return convertTreeError(err)
	}
	d.setLostKeys(splitTags(record.LostKeys))
	if err := d.backfillCommitLog(); err != nil {
		return err
	}
	if !record.IsRestoreDue {
		return nil
	}
	if err := d.beginRestores(); err != nil {
		return err
	}
	record.IsRestoreDue = false
	return d.config.writeRollbackRecord(record)
}

func (c *Config) readRollbackRecord() (record rollbackRecord, err error) {
	path := c.getPath(rollbackFileName)
	text, err := vfs.ReadFile(c.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return rollbackRecord{Version: rollbackFileVersion}, nil
	}
	if err == nil && (json.Unmarshal(text, &record) != nil || record.Version != rollbackFileVersion || len(record.LostKeys)%len(treefile.Tag{}) != 0) {
		err = fmt.Errorf("%s is not a rollback record of version %d; removing it frees the idempotency keys that an older %s has lost", path, rollbackFileVersion, databaseFileName)
	}
	return record, err
}

func (c *Config) writeRollbackRecord(record rollbackRecord) error {
	text, _ := json.Marshal(record) // Its field types always encode.
	return vfs.WriteFile(c.FS, c.getPath(rollbackFileName), append(text, '\n'))
}

// addLostKeys durably adds tags to the rollback record. The caller holds the directory's lock.
func (c *Config) addLostKeys(tags []treefile.Tag) error {
	if len(tags) == 0 {
		return nil
	}
	record, err := c.readRollbackRecord()
	if err != nil {
		return err
	}
	record.LostKeys = append(record.LostKeys, joinTags(tags)...)
	return c.writeRollbackRecord(record)
}

// beginRestores gives each wallet an unfinished restore, as [Create] does for a backup. A damaged one gets it with its replacement.
func (d *Database) beginRestores() error {
	if d.IsHost {
		if err := vfs.WriteFile(d.config.FS, d.config.getPath(RestoredFileName), nil); err != nil {
			return err
		}
	}
	for number, isDone := walletNumber(0), false; !isDone; {
		err := d.file.update(func(t transaction) error {
			walletCount := walletNumber(t.rows.Sequence())
			for end := min(number+importBatchSize, walletCount); number < end; number++ {
				if err := convertTreeError(t.rows.RunAtomically(func() error { return t.beginRestore(number) })); err != nil && !errors.Is(err, ErrCorrupt) {
					return err
				}
			}
			isDone = number == walletCount
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (t transaction) beginRestore(number walletNumber) error {
	h, err := t.readHeader(number)
	if err != nil {
		return err
	}
	entries, err := t.leaveReportsToLostCommits(number, &h)
	if err != nil {
		return err
	}
	return t.appendRestoreStart(number, &h, entries)
}

// appendRestoreStart appends entries and then the entry that starts a restore, and writes h.
func (t transaction) appendRestoreStart(number walletNumber, h *header, entries []client.Entry) error {
	return errors.Join(t.appendEntries(number, h, append(entries, client.Entry{Kind: client.EntryRecreated})), t.putHeader(number, h))
}
