package walletstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
)

const (
	rollbackFileName    = "wallet.rollback"
	rollbackFileVersion = 1
)

// ErrKeyReused means that an idempotency key is not free.
var ErrKeyReused = errors.New("idempotency key reused")

// rollbackRecord is the content of the file rollbackFileName.
type rollbackRecord struct {
	Version int `json:"version"`
	// IsRestoreDue means that some wallet may not have its unfinished restore yet.
	IsRestoreDue bool `json:"restore_due"`
	// LostKeys is the concatenated tags of the keys of the lost sends and mints.
	LostKeys []byte `json:"lost_keys"`
}

// computeKeyTag uses the name, because a wallet that is created again after a rollback may get another number.
func (s *Store) computeKeyTag(key string) treefile.Tag {
	return treefile.ComputeTag(s.database.file.keys.buildIndexPrefix(catalogNumber, s.Name+"/"+key))
}

func (o *Operation) isSendOrMint() bool { return o.Kind == KindSend || o.Kind == KindMint }

// tagNewKey records the key of operation in the commit log, if the key is new and a repeat would pay again without it.
func (s *Store) tagNewKey(t transaction, operation *trackedOperation) {
	if operation.isSendOrMint() && operation.HasCallerKey() && !slices.Contains(operation.indexedTerms, buildKeyTerm(operation.Key)) {
		t.rows.AddTag(s.computeKeyTag(operation.Key))
	}
}

func (s *Store) checkKeyNotLost(key string) error {
	if lostKeys := s.database.lostKeys; len(lostKeys) == 0 || !lostKeys[s.computeKeyTag(key)] {
		return nil
	}
	return fmt.Errorf("%w: it has already paid or minted, and that operation was lost when %s was replaced by an older copy; "+
		"use a new key only to pay again", ErrKeyReused, databaseFileName)
}

// handleRollback starts the commit log and sets d.lostKeys. If the database is an older copy, it begins a restore in every wallet.
func (d *Database) handleRollback() error {
	record, err := d.readRollbackRecord()
	if err != nil {
		return err
	}
	err = d.file.tree.OpenCommitLog(d.config.FS, func(_ *treefile.Transaction, lostTags map[treefile.Tag]bool) error {
		slog.Warn("the database is an older copy: later history is lost, its idempotency keys are refused, and a restore will find the coins",
			"path", d.config.getPath(databaseFileName), "lost_keys", len(lostTags))
		for tag := range lostTags {
			record.LostKeys = append(record.LostKeys, tag[:]...)
		}
		record.IsRestoreDue = true
		return d.writeRollbackRecord(record)
	})
	if err != nil {
		return convertTreeError(err)
	}
	d.lostKeys = map[treefile.Tag]bool{}
	for tag := range slices.Chunk(record.LostKeys, len(treefile.Tag{})) {
		d.lostKeys[treefile.Tag(tag)] = true
	}
	if !record.IsRestoreDue {
		return nil
	}
	if err := d.beginRestores(); err != nil {
		return err
	}
	record.IsRestoreDue = false
	return d.writeRollbackRecord(record)
}

func (d *Database) readRollbackRecord() (record rollbackRecord, err error) {
	path := d.config.getPath(rollbackFileName)
	text, err := vfs.ReadFile(d.config.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return rollbackRecord{Version: rollbackFileVersion}, nil
	}
	if err == nil && (json.Unmarshal(text, &record) != nil || record.Version != rollbackFileVersion || len(record.LostKeys)%len(treefile.Tag{}) != 0) {
		err = fmt.Errorf("%s is not a rollback record of version %d; removing it frees the idempotency keys that an older %s has lost", path, rollbackFileVersion, databaseFileName)
	}
	return record, err
}

func (d *Database) writeRollbackRecord(record rollbackRecord) error {
	text, _ := json.Marshal(record) // Its field types always encode.
	return vfs.WriteFile(d.config.FS, d.config.getPath(rollbackFileName), append(text, '\n'))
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
	return errors.Join(t.appendEntries(number, &h, append(entries, client.Entry{Kind: client.EntryRecreated})), t.putHeader(number, &h))
}
