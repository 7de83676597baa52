package walletstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
)

const (
	rollbackFileName    = "wallet.rollback"
	rollbackFileVersion = 2
)

// rollbackRecord is the content of the file rollbackFileName.
type rollbackRecord struct {
	Version int `json:"version"`
	// IsRestoreDue means that some wallet may not have Gap yet.
	IsRestoreDue bool `json:"restore_due"`
	// LostKeys is the concatenated tags of the keys of the lost operations.
	LostKeys []byte `json:"lost_keys"`
	Gap      Gap    `json:"gap"`
	// HadRestoredFile means that the file RestoredFileName is older than Gap.
	HadRestoredFile bool `json:"had_restored_file"`
	// DatabaseID is that of the database when it was last opened.
	DatabaseID vfs.FileID `json:"database_id"`
	// LossTerm and SuspendsTokens exist only on PostgreSQL. LossTerm is the latest of package pgstore that has its gap.
	LossTerm       int64 `json:"loss_term,omitempty"`
	SuspendsTokens bool  `json:"suspends_tokens,omitempty"`
	// isMissing means that the file does not exist. Every directory of the current format has it.
	isMissing bool
}

// beginGap makes a new gap due. If one is still due, the new one replaces it, and is not one that a move explains.
func (r *rollbackRecord) beginGap(cause client.GapCause, hasRestoredFile bool) {
	if r.IsRestoreDue {
		cause = ledger.CauseOlderCopy
	}
	r.Gap, r.HadRestoredFile, r.IsRestoreDue = r.Gap.BuildNext(GenerateRestoreID(), cause), hasRestoredFile, true
}

// handleRollback starts the commit log, and reads the rollback record into d. If the
// database is an older copy, or a copy of the file that was last opened, it begins a gap in every wallet.
func (d *Database) handleRollback() error {
	record, err := d.config.readRollbackRecord()
	if err != nil {
		return err
	}
	_, err = d.config.FS.CountHardLinks(d.config.getPath(RestoredFileName))
	d.mayLackWallets.Store(d.IsHost && !errors.Is(err, fs.ErrNotExist))
	d.config.openWitness(d.file.tree, databaseFileName, &d.Seed)
	err = d.file.tree.OpenCommitLog(d.config.FS, func(rows *treefile.Transaction, lostTags treefile.TagCounts) error {
		// A backfill gives a key the count of a later commit than its own.
		storedTags, err := d.listStoredKeyTags(rowstore.TreeRows{Transaction: rows}, 0)
		if err != nil {
			return err
		}
		for _, tag := range storedTags {
			delete(lostTags, tag)
		}
		slog.Warn("the database is an older copy: later history is lost, its idempotency keys are refused, and a restore will find the coins",
			"path", d.config.getPath(databaseFileName), "lost_keys", len(lostTags))
		record.LostKeys = append(record.LostKeys, joinTags(listUnreleasedTags(lostTags))...)
		record.beginGap(ledger.CauseOlderCopy, true)
		return d.config.writeRollbackRecord(record)
	})
	if err != nil {
		return convertTreeError(err)
	}
	d.setLostKeys(splitTags(record.LostKeys))
	// A history of v0.5.0 or earlier, or from a backup, has no complete commit log, and so is corrected once.
	if d.file.tree.NeedsFullBackfill() {
		if err := d.correctOwnReceives(); err != nil {
			return err
		}
	}
	if err := d.backfillCommitLog(); err != nil {
		return err
	}
	if err := d.detectCopy(&record); err != nil {
		return err
	}
	return d.completeDueGap(record)
}

// completeDueGap reads the gap of record into d and, if it is due, begins it in every wallet.
func (d *Database) completeDueGap(record rollbackRecord) error {
	d.gap.Store(new(record.Gap))
	if !record.IsRestoreDue {
		return nil
	}
	// Under a wrong key file no wallet is readable, and the gap stays due for the right one.
	if isBegun, err := d.beginRestores(record.Gap); !isBegun || err != nil {
		return err
	}
	record.IsRestoreDue = false
	return d.writeRollbackRecord(record)
}

// detectCopy stores the FileID of the database in record. If the database is a copy, it also makes a gap due.
func (d *Database) detectCopy(record *rollbackRecord) error {
	path := d.config.getPath(databaseFileName)
	id, err := d.config.FS.GetFileID(path)
	if err != nil {
		return err
	}
	isCopy := id.Differs(record.DatabaseID)
	if !isCopy {
		id = id.Merge(record.DatabaseID) // A field that cannot be read now must still show a later copy.
	}
	if id == record.DatabaseID && !record.isMissing {
		return nil
	}
	if record.isMissing {
		// A directory of links may be recreated for each start. Any other has been copied without its record.
		target, err := d.config.FS.ResolveLink(path)
		if err != nil && !errors.Is(err, fs.ErrPermission) { // Root may not resolve another user's link.
			return err
		}
		isCopy = target == path
	}
	if isCopy && !d.config.IsMoved && !record.IsRestoreDue {
		slog.Warn("the database is a copy, which may lack later operations, so a restore will find the coins; "+
			"if it is the newest and only copy, confirm the move", "path", path)
		record.beginGap(ledger.CauseCopy, d.MayLackWallets())
	}
	record.DatabaseID = id
	return d.config.writeRollbackRecord(*record)
}

// createRollbackRecord durably writes an empty record, unless there is one. It precedes the commit of an upgrade.
func (c *Config) createRollbackRecord() error {
	record, err := c.readRollbackRecord()
	if err != nil || !record.isMissing {
		return err
	}
	return c.writeRollbackRecord(record)
}

func (c *Config) readRollbackRecord() (record rollbackRecord, err error) {
	path := c.getPath(rollbackFileName)
	text, err := vfs.ReadFile(c.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return rollbackRecord{Version: rollbackFileVersion, isMissing: true}, nil
	}
	if err != nil {
		return record, err
	}
	record, isEarlier := convertRollbackRecord(text)
	if !isEarlier {
		err = json.Unmarshal(text, &record)
	}
	if err != nil || record.Version != rollbackFileVersion || len(record.LostKeys)%tagSize != 0 {
		return record, fmt.Errorf("%s is not a rollback record of version 1 to %d; removing it begins a gap, "+
			"and frees the idempotency keys that an older %s has lost", path, rollbackFileVersion, databaseFileName)
	}
	return record, nil
}

func (c *Config) writeRollbackRecord(record rollbackRecord) error {
	return vfs.WriteFile(c.FS, c.getPath(rollbackFileName), record.encode())
}

func (r *rollbackRecord) encode() []byte {
	text, _ := json.Marshal(r) // Its field types always encode.
	return append(text, '\n')
}

// addLostKeys durably adds tags to the rollback record. The caller holds the directory's lock.
func (d *Database) addLostKeys(tags []treefile.Tag) error {
	if len(tags) == 0 {
		return nil
	}
	record, err := d.readRollbackRecord()
	if err != nil {
		return err
	}
	record.LostKeys = append(record.LostKeys, joinTags(tags)...)
	return d.writeRollbackRecord(record)
}

// resetRollbackRecord durably prepares the record for a new database with gap. It keeps the lost keys, and adds tags.
func (c *Config) resetRollbackRecord(gap Gap, tags []treefile.Tag) error {
	record, err := c.readRollbackRecord()
	if err != nil {
		return err
	}
	lostKeys := append(record.LostKeys, joinTags(tags)...)
	return c.writeRollbackRecord(rollbackRecord{Version: rollbackFileVersion, LostKeys: lostKeys, Gap: gap})
}

// beginRestores begins gap in each wallet, as [Create] does for a backup. A damaged one
// gets a gap with its replacement. isBegun is false if there are wallets, and all are damaged.
func (d *Database) beginRestores(gap Gap) (isBegun bool, err error) {
	err = d.setMayLackWallets(true)
	for number, isDone := walletNumber(0), false; !isDone && err == nil; {
		err = d.file.update(func(t transaction) error {
			walletCount := walletNumber(t.rows.Sequence())
			end := min(number+importBatchSize, walletCount)
			if d.postgres != nil {
				t.prefetchWallets(number, end)
			}
			for ; number < end; number++ {
				err := convertTreeError(t.rows.RunAtomically(func() error { return t.beginRestore(number, gap) }))
				if err != nil && !errors.Is(err, ErrCorrupt) {
					return err
				}
				isBegun = isBegun || err == nil
			}
			isBegun, isDone = isBegun || walletCount == 0, number == walletCount
			return nil
		})
	}
	return isBegun, err
}

func (t transaction) beginRestore(number walletNumber, gap Gap) error {
	h, err := t.readHeader(number)
	if err != nil {
		return err
	}
	entries, err := t.leaveResultsToLostCommits(number, &h)
	if err != nil {
		return err
	}
	return t.appendRestoreStart(number, &h, entries, gap)
}

// appendRestoreStart appends entries and then the entry that begins gap, and writes h.
func (t transaction) appendRestoreStart(number walletNumber, h *header, entries []client.Entry, gap Gap) error {
	err := errors.Join(t.appendEntries(number, h, append(entries, gap.buildEntry())), t.putHeader(number, h))
	if err != nil {
		return err
	}
	return t.registerWallet(number, &h.Identity)
}
