package walletstore

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"

	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/treefile"
)

const (
	tagSize = len(treefile.Tag{})
	// walletPrefixSize is the number of bytes at the start of a tag that identify its wallet.
	walletPrefixSize = tagSize - termHashSize
	// requestPrefixSize is the number of bytes at the start of a request's tag that identify its wallet and key.
	requestPrefixSize = tagSize - 3
	// releaseBit is the bit of the last byte in which the tag of a release differs from the released one.
	releaseBit = 1
)

// computeKeyTag returns the tag of a send or mint with key. It depends only on the seed of s and on key,
// so that the tag stays valid in a replacement, a backup or an export of s.
func (s *Store) computeKeyTag(key string) treefile.Tag {
	return treefile.Tag(append(s.computeTagPrefix(), deriveKey(&s.Seed, "lodestone key tag "+key)[:termHashSize]...))
}

// computeOperationTag returns the tag of the key of operation. That of a receive, cancel or rotate
// also identifies the request, because a repeat of such an operation may run after its loss.
func (s *Store) computeOperationTag(operation *Operation) treefile.Tag {
	if operation.IsSendOrMint() {
		return s.computeKeyTag(operation.Key)
	}
	secret := deriveKey(&s.Seed, "lodestone request tag "+operation.Key)
	digest := sha256.Sum256(slices.Concat(secret, []byte{byte(operation.Kind)}, operation.RequestDigest))
	tag := treefile.Tag(slices.Concat(s.computeTagPrefix(), secret[:requestPrefixSize-walletPrefixSize], digest[:]))
	tag[tagSize-1] &^= releaseBit
	return tag
}

func (s *Store) computeTagPrefix() []byte {
	return deriveKey(&s.Seed, "lodestone wallet tag")[:walletPrefixSize]
}

// getTaggedKey returns the caller's key that operation has used up, or "". operation may be nil.
func getTaggedKey(operation *Operation) string {
	if operation == nil || !operation.HasCallerKey() || !operation.IsKeyHolder() {
		return ""
	}
	return operation.Key
}

// tagKeyChange records in the commit log that operation loses or gains a key. previous is its stored state, or nil.
func (s *Store) tagKeyChange(t transaction, operation, previous *Operation) {
	key, previousKey := getTaggedKey(operation), getTaggedKey(previous)
	if key == previousKey || s.database.postgres != nil {
		return
	}
	if previousKey != "" {
		rowstore.AddTag(t.rows, buildReleaseTag(s.computeOperationTag(previous)))
	}
	if key != "" {
		rowstore.AddTag(t.rows, s.computeOperationTag(operation))
	}
}

// listTags returns the tags of the keys of operations.
func (s *Store) listTags(operations ...*Operation) (tags []treefile.Tag) {
	for _, operation := range operations {
		if getTaggedKey(operation) != "" {
			tags = append(tags, s.computeOperationTag(operation))
		}
	}
	return tags
}

func buildReleaseTag(tag treefile.Tag) treefile.Tag {
	tag[tagSize-1] ^= releaseBit
	return tag
}

// listUnreleasedTags omits the tags that a later commit released. The tag of that release remains, and matches no key.
func listUnreleasedTags(counts treefile.TagCounts) []treefile.Tag {
	return slices.DeleteFunc(slices.Collect(maps.Keys(counts)), func(tag treefile.Tag) bool {
		return counts[buildReleaseTag(tag)] > counts[tag]
	})
}

// selectOwnTags deletes from tags those with the prefix of another wallet, and returns the rest.
func (s *Store) selectOwnTags(tags []treefile.Tag) []treefile.Tag {
	prefix := s.computeTagPrefix()
	return slices.DeleteFunc(tags, func(tag treefile.Tag) bool { return !bytes.HasPrefix(tag[:], prefix) })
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
