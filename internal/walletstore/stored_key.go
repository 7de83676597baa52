package walletstore

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/treefile"
)

// backfillCommitLog logs the keys that the commit log lacks after a restore, an upgrade, a crash or its own loss,
// so that a salvage can name every key that it drops.
func (d *Database) backfillCommitLog() error {
	return convertTreeError(d.file.tree.BackfillTags(func(rows *treefile.Transaction, since time.Time, logged treefile.TagCounts) ([]treefile.Tag, error) {
		tags, err := d.listStoredKeyTags(rows, uint64(max(since.UnixMicro(), 0)))
		return slices.DeleteFunc(tags, func(tag treefile.Tag) bool { return logged[tag] > logged[buildReleaseTag(tag)] }), err
	}))
}

// listStoredKeyTags returns the tags of the keys of the readable sends and mints with IDs from minID on.
// It omits the wallets that have a replacement.
func (d *Database) listStoredKeyTags(rows *treefile.Transaction, minID uint64) (tags []treefile.Tag, err error) {
	t, isListed := transaction{rows, d.file.keys}, map[coin.Seed]bool{}
	for count := walletNumber(rows.Sequence()); count > 0 && err == nil; count-- {
		store := &Store{Identity: Identity{Seed: d.Seed}, database: d, number: count - 1}
		if d.IsHost {
			err = store.salvageIdentity(t)
		}
		if err != nil || isListed[store.Seed] {
			continue
		}
		isListed[store.Seed] = true
		start, end := buildRowKey(store.number, tableOperation, minID), buildTablePrefix(store.number, tableOperation+1)
		_, err = rows.Salvage(start, end, func(key, value []byte, _ bool) {
			if operation, err := t.decodeOperation(key, value); err == nil && operation.isSendOrMint() && operation.HasCallerKey() {
				tags = append(tags, store.computeKeyTag(operation.Key))
			}
		})
	}
	return tags, err
}
