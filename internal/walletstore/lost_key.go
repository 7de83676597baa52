package walletstore

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/treefile"
)

const (
	tagSize = len(treefile.Tag{})
	// walletPrefixSize is the number of bytes at the start of a tag that identify its wallet.
	walletPrefixSize = tagSize - termHashSize
	// maxRecordTags is the most tags in one record of a backup.
	maxRecordTags = 4096
)

// ErrKeyReused means that an idempotency key is not free.
var ErrKeyReused = operation.ErrKeyReused

// computeKeyTag depends only on the seed of s and on key, so that the tag stays valid in a replacement, a backup or an export of s.
func (s *Store) computeKeyTag(key string) treefile.Tag {
	return treefile.Tag(append(s.computeTagPrefix(), deriveKey(&s.Seed, "lodestone key tag "+key)[:termHashSize]...))
}

func (s *Store) computeTagPrefix() []byte {
	return deriveKey(&s.Seed, "lodestone wallet tag")[:walletPrefixSize]
}

// tagKeyChange records in the commit log that a send or mint loses or gains a key, without which its repeat would pay
// again. previous is the stored state of operation, or nil.
func (s *Store) tagKeyChange(t transaction, operation, previous *Operation) {
	if !operation.IsSendOrMint() || previous != nil && previous.Key == operation.Key {
		return
	}
	if previous != nil && previous.HasCallerKey() {
		rowstore.AddTag(t.rows, buildReleaseTag(s.computeKeyTag(previous.Key)))
	}
	if operation.HasCallerKey() {
		rowstore.AddTag(t.rows, s.computeKeyTag(operation.Key))
	}
}

func buildReleaseTag(tag treefile.Tag) treefile.Tag {
	tag[tagSize-1] ^= 1
	return tag
}

// listUnreleasedTags omits the tags that a later commit released. The tag of that release remains, and matches no key.
func listUnreleasedTags(counts treefile.TagCounts) []treefile.Tag {
	return slices.DeleteFunc(slices.Collect(maps.Keys(counts)), func(tag treefile.Tag) bool { return counts[buildReleaseTag(tag)] > counts[tag] })
}

func (s *Store) checkKeyNotLost(key string) error {
	if lostKeys := *s.database.lostKeys.Load(); len(lostKeys) == 0 || !lostKeys[s.computeKeyTag(key)] {
		return nil
	}
	return fmt.Errorf("%w: it has already paid or minted, and that operation was lost when %s was damaged or replaced by an older copy; "+
		"use a new key only to pay again", ErrKeyReused, databaseFileName)
}

// selectOwnTags deletes from tags those with the prefix of another wallet, and returns the rest.
func (s *Store) selectOwnTags(tags []treefile.Tag) []treefile.Tag {
	prefix := s.computeTagPrefix()
	return slices.DeleteFunc(tags, func(tag treefile.Tag) bool { return !bytes.HasPrefix(tag[:], prefix) })
}

// selectMissingTags returns the tags of s in loggedTags that no send or mint in operations has. It changes loggedTags.
func (s *Store) selectMissingTags(loggedTags treefile.TagCounts, operations []*Operation) []treefile.Tag {
	for _, operation := range operations {
		if operation.IsSendOrMint() {
			delete(loggedTags, s.computeKeyTag(operation.Key))
		}
	}
	return s.selectOwnTags(listUnreleasedTags(loggedTags))
}

// refuseKeysOfUnnamedWallets refuses the logged keys that no named wallet has stored, if a wallet has lost its name.
// The ID of that wallet is then free, or names an older wallet that it had replaced. Neither has its keys.
func (d *Database) refuseKeysOfUnnamedWallets() error {
	if d.Catalog.GetUnnamedDamage() == nil {
		return nil
	}
	loggedTags, err := d.file.listTags()
	if err != nil {
		return convertTreeError(err)
	}
	tags, err := d.listUnstoredTags(loggedTags)
	if err != nil {
		return err
	}
	return d.RefuseKeys(tags)
}

func (d *Database) listLostKeys() []treefile.Tag {
	return slices.Collect(maps.Keys(*d.lostKeys.Load()))
}

func (d *Database) setLostKeys(tags []treefile.Tag) {
	lostKeys := make(map[treefile.Tag]bool, len(tags))
	for _, tag := range tags {
		lostKeys[tag] = true
	}
	d.lostKeys.Store(&lostKeys)
}

// RefuseKeys durably adds tags to the lost keys of d. It changes tags.
func (d *Database) RefuseKeys(tags []treefile.Tag) error {
	d.keyFileMutex.Lock()
	defer d.keyFileMutex.Unlock()
	if err := d.Err(); err != nil {
		return err
	}
	lostKeys := *d.lostKeys.Load()
	tags = slices.DeleteFunc(tags, func(tag treefile.Tag) bool { return lostKeys[tag] })
	if err := d.addLostKeys(tags); err != nil {
		return err
	}
	d.setLostKeys(append(d.listLostKeys(), tags...))
	return nil
}

// yieldLostKeys yields tags as records, none if it is empty, and reports whether the consumer expects more.
func yieldLostKeys(yield func(record, error) bool, tags []treefile.Tag) bool {
	for chunk := range slices.Chunk(tags, maxRecordTags) {
		if !yield(record{lostKeys: chunk}, nil) {
			return false
		}
	}
	return true
}

func joinTags(tags []treefile.Tag) (joined []byte) {
	for _, tag := range tags {
		joined = append(joined, tag[:]...)
	}
	return joined
}

// splitTags reverses joinTags. It returns nil if the length of joined is not a multiple of tagSize.
func splitTags(joined []byte) (tags []treefile.Tag) {
	if len(joined)%tagSize != 0 {
		return nil
	}
	for tag := range slices.Chunk(joined, tagSize) {
		tags = append(tags, treefile.Tag(tag))
	}
	return tags
}
