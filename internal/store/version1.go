package store

import "example.com/lodestone/internal/protocol/coin"

// Format version 1 has no stamp, and its tags are roots without a memo. Each segment and
// each batch has its own version, so a directory needs no conversion: Open rewrites only
// the manifest, and checkpoints rewrite the segments that change.

const rootSize = len(coin.Root{})

var version1EntrySizes = computeEntrySizes(rootSize)

// readVersion1Tags sets the roots of tags, which must be zero.
func (d *decoder) readVersion1Tags(tags []coin.Tag) {
	roots := d.readBytes(len(tags) * rootSize)
	for index := range len(roots) / rootSize {
		*(*coin.Root)(tags[index][:]) = coin.Root(roots[index*rootSize:])
	}
}

// appendVersion1Entry reads an entry and appends it to buffer in the current format, with memos of 0.
func (d *decoder) appendVersion1Entry(buffer []byte) []byte {
	entry := d.readBytes(version1EntrySizes.parseEntrySize(d.rest))
	if len(entry) == 0 {
		d.isInvalid = true
		return buffer
	}
	var memo coin.Memo
	flags := entry[0]
	if flags&entrySetsRecord != 0 {
		const rootEnd = entryHeaderSize + 4 + rootSize
		buffer, entry = append(append(buffer, entry[:rootEnd]...), memo[:]...), entry[rootEnd:]
	}
	if flags&entryHasVote != 0 {
		rootEnd := len(entry) - numberSize
		buffer, entry = append(append(buffer, entry[:rootEnd]...), memo[:]...), entry[rootEnd:]
	}
	return append(buffer, entry...)
}

// convertVersion1Entries returns a batch's entries in the current format, in the memory of buffer.
func convertVersion1Entries(buffer, entries []byte) (converted []byte, isValid bool) {
	source := decoder{rest: entries}
	for converted = buffer[:0]; len(source.rest) > 0 && !source.isInvalid; {
		converted = source.appendVersion1Entry(converted)
	}
	return converted, !source.isInvalid
}
