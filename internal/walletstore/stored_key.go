package walletstore

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/treefile"
)

// backfillCommitLog logs the keys that the commit log lacks after a restore, an upgrade, a crash or its own loss,
// so that a salvage can name every key that it drops. That includes the lost keys, so that a restore from this log refuses them too.
func (d *Database) backfillCommitLog() error {
	return convertTreeError(d.file.tree.BackfillTags(func(rows *treefile.Transaction, since time.Time, logged treefile.TagCounts) ([]treefile.Tag, error) {
		tags, err := d.listStoredKeyTags(rowstore.TreeRows{Transaction: rows}, uint64(max(since.UnixMicro(), 0)))
		tags = slices.DeleteFunc(tags, func(tag treefile.Tag) bool { return logged[tag] > logged[buildReleaseTag(tag)] })
		// A lost tag may be that of a release, which must not get a later count than its key.
		lostTags := slices.DeleteFunc(d.listLostKeys(), func(tag treefile.Tag) bool { return logged[tag] > 0 || logged[buildReleaseTag(tag)] > 0 })
		return append(tags, lostTags...), err
	}))
}

// listStoredKeyTags returns the tags of the keys of the readable operations with IDs from minID on.
// It omits the wallets that have a replacement.
func (d *Database) listStoredKeyTags(rows rowstore.Rows, minID uint64) (tags []treefile.Tag, err error) {
	t, isListed := transaction{rows, d.file.keys}, map[coin.Seed]bool{}
	isIdle, err := t.findIdleWallets(minID)
	for count := walletNumber(rows.Sequence()); count > 0 && err == nil; count-- {
		// The replacement of a wallet has its last ID, so the wallet is idle if the replacement is.
		if isIdle[count-1] {
			continue
		}
		store := &Store{Identity: Identity{Seed: d.Seed}, database: d, number: count - 1}
		if d.IsHost {
			err = store.salvageIdentity(t)
		}
		if err != nil || isListed[store.Seed] {
			continue
		}
		isListed[store.Seed] = true
		start, end := buildRowKey(store.number, tableOperation, minID), buildTablePrefix(store.number, tableOperation+1)
		_, err = rowstore.Salvage(rows, start, end, func(key, value []byte, _ bool) {
			if operation, err := t.decodeOperationRow(key, value); err == nil {
				tags = append(tags, store.listTags(operation)...)
			}
		})
	}
	return tags, err
}

// findIdleWallets returns, by number, whether the catalog shows that a wallet has no operation from minID on.
func (t transaction) findIdleWallets(minID uint64) (isIdle []bool, err error) {
	walletCount := walletNumber(t.rows.Sequence())
	isIdle = make([]bool, walletCount)
	if minID == 0 {
		return isIdle, nil
	}
	return isIdle, t.runUnlessDamaged(func() error {
		t.visitCatalog(0, walletCount, func(account *Account) { isIdle[account.Number] = account.lastID < minID })
		return nil
	})
}

// listUnstoredTags returns the unreleased tags in logged that [Database.listStoredKeyTags] does not find.
func (d *Database) listUnstoredTags(logged treefile.TagCounts) (tags []treefile.Tag, err error) {
	isStored := map[treefile.Tag]bool{}
	err = d.file.view(func(t transaction) error {
		storedTags, err := d.listStoredKeyTags(t.rows, 0)
		for _, tag := range storedTags {
			isStored[tag] = true
		}
		return err
	})
	return slices.DeleteFunc(listUnreleasedTags(logged), func(tag treefile.Tag) bool { return isStored[tag] }), err
}
