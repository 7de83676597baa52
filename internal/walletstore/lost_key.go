package walletstore

import (
	"fmt"
	"maps"
	"slices"

	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/treefile"
)

// maxRecordTags is the most tags in one record of a backup.
const maxRecordTags = 4096

// ErrKeyReused means that an idempotency key is not free.
var ErrKeyReused = operation.ErrKeyReused

// lostKeySet holds the tags of the idempotency keys that a rollback or damage has removed. It is immutable.
type lostKeySet struct {
	tags map[treefile.Tag]bool
	// requestPrefixes holds the start of each of tags that may be that of a request.
	requestPrefixes map[[requestPrefixSize]byte]bool
}

// checkKeyNotLost returns an error that wraps [ErrKeyReused] if s has lost a send or mint with key.
func (s *Store) checkKeyNotLost(key string) error {
	if lost := s.database.lostKeys.Load(); len(lost.tags) == 0 || !lost.tags[s.computeKeyTag(key)] {
		return nil
	}
	return fmt.Errorf("%w: it has already paid or minted, and that operation was lost when %s was damaged or replaced by an older copy; "+
		"use a new key only to pay again", ErrKeyReused, databaseFileName)
}

// CheckLostRequest implements operation.Storage.
func (s *Store) CheckLostRequest(request *Operation) (isRepeat bool, err error) {
	lost := s.database.lostKeys.Load()
	if len(lost.tags) == 0 {
		return false, nil
	}
	receiveTag := s.computeOperationTag(&Operation{Kind: KindReceive, Key: request.Key})
	if !lost.requestPrefixes[[requestPrefixSize]byte(receiveTag[:])] {
		return false, nil
	}
	if lost.tags[s.computeOperationTag(request)] {
		return true, nil
	}
	return false, fmt.Errorf("%w: it belongs to a receive, cancel or rotate with other parameters, which was lost when %s was "+
		"damaged or replaced by an older copy; repeat that request for its result", ErrKeyReused, databaseFileName)
}

// selectMissingTags returns the tags of s in loggedTags that none of operations has. It changes loggedTags.
func (s *Store) selectMissingTags(loggedTags treefile.TagCounts, operations []*Operation) []treefile.Tag {
	for _, tag := range s.listTags(operations...) {
		delete(loggedTags, tag)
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
	return slices.Collect(maps.Keys(d.lostKeys.Load().tags))
}

func (d *Database) setLostKeys(tags []treefile.Tag) {
	lost := &lostKeySet{make(map[treefile.Tag]bool, len(tags)), map[[requestPrefixSize]byte]bool{}}
	for _, tag := range tags {
		if lost.tags[tag] = true; tag[tagSize-1]&releaseBit == 0 {
			lost.requestPrefixes[[requestPrefixSize]byte(tag[:])] = true
		}
	}
	d.lostKeys.Store(lost)
}

// RefuseKeys durably adds tags to the lost keys of d. It changes tags.
func (d *Database) RefuseKeys(tags []treefile.Tag) error {
	d.keyFileMutex.Lock()
	defer d.keyFileMutex.Unlock()
	if err := d.Err(); err != nil {
		return err
	}
	lostKeys := d.lostKeys.Load().tags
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
