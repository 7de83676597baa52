// Package storeformat converts the contents of a server's files from an earlier format version to the current
// one, which package store defines. Each file and each log batch has its own version, so a directory needs no
// conversion as a whole: the store converts what it reads, and its checkpoints replace the files that change.
//
// # Version 2 (v0.2.0, v0.3.0, v0.4.0)
//
// The manifest has no migration mark, which reads as set, because the votes are of the earlier voting rules.
// A metadata entry has the flags 40. Coin entries and segments are valid as they are.
//
// # Version 1 (v0.1.0)
//
// In addition, tags have 16 bytes, and are read as roots with a memo of 0. Generations in a segment have 4 bytes.
// There is no stamp, which reads as 0, and no version after the mark of a batch.
package storeformat

import (
	"encoding/binary"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// The fields of a log entry that versions 1 and 2 define.
const (
	entrySetsRecord = 0x01
	entrySetsNumber = 0x02
	entryHasRound   = 0x08
	entryHasVote    = 0x10
	entryIsMeta     = 0x40
	entryIsStamp    = 0x80
	entryHeaderSize = 5

	// currentEntryIsMeta is the flags byte of a metadata entry in the current version.
	currentEntryIsMeta = 0x81

	rootSize   = len(coin.Root{})
	memoSize   = len(coin.Memo{})
	numberSize = len(coin.AuthenticityNumber{})
)

// ParseBatchVersion returns the format version of a batch, given the bytes after its mark, or 0 if they are invalid.
func ParseBatchVersion(suffix []byte) uint32 {
	switch len(suffix) {
	case 0:
		return 1
	case 1:
		return uint32(suffix[0])
	default:
		return 0
	}
}

// ConvertManifest returns the body of a manifest of version in the current format, and whether it is valid.
func ConvertManifest(version uint32, body []byte) (converted []byte, isValid bool) {
	// The stamp follows the fleet ID, the server index, the mark and the first log number.
	const stampOffset, migrationMark = 16 + 1 + 12 + 8, 1
	source := reader{rest: body}
	prefix, stamp := source.readBytes(stampOffset), make([]byte, 4)
	if version > 1 {
		stamp = source.readBytes(len(stamp))
	}
	return slices.Concat(prefix, stamp, []byte{migrationMark}, source.rest), !source.isInvalid
}

// ConvertEntries returns the entries of a batch of version in the current format, in the
// memory of buffer, and whether all are valid.
func ConvertEntries(version uint32, buffer, entries []byte) (converted []byte, isValid bool) {
	source := reader{rest: entries}
	for converted = buffer[:0]; len(source.rest) > 0 && !source.isInvalid; {
		converted = source.appendEntry(converted, version)
	}
	return converted, !source.isInvalid
}

// reader reads little-endian fields. Past the end of its input it returns nothing and is invalid.
type reader struct {
	rest      []byte
	isInvalid bool
}

func (r *reader) readBytes(size int) (field []byte) {
	if size < 0 || size > len(r.rest) {
		r.isInvalid = true
		return nil
	}
	field, r.rest = r.rest[:size], r.rest[size:]
	return field
}

// appendField reads size bytes and appends them to buffer.
func (r *reader) appendField(buffer []byte, size int) []byte {
	return append(buffer, r.readBytes(size)...)
}

// appendCount reads a count of 4 bytes and appends it to buffer. The count is 0 if it is above limit.
func (r *reader) appendCount(buffer []byte, limit int) (extended []byte, count int) {
	field := r.readBytes(4)
	if r.isInvalid || uint64(binary.LittleEndian.Uint32(field)) > uint64(limit) {
		r.isInvalid = true
		return buffer, 0
	}
	return append(buffer, field...), int(binary.LittleEndian.Uint32(field))
}

func (r *reader) appendTag(buffer []byte, version uint32) []byte {
	if version == 1 {
		return append(r.appendField(buffer, rootSize), make([]byte, memoSize)...)
	}
	return r.appendField(buffer, rootSize+memoSize)
}

// appendEntry reads an entry of version and appends it to buffer in the current format.
func (r *reader) appendEntry(buffer []byte, version uint32) []byte {
	if len(r.rest) < entryHeaderSize {
		r.isInvalid = true
		return buffer
	}
	flags := r.rest[0]
	if flags == entryIsMeta {
		r.readBytes(1)
		extended, length := r.appendCount(append(buffer, currentEntryIsMeta), len(r.rest))
		return r.appendField(extended, length)
	}
	buffer = r.appendField(buffer, entryHeaderSize)
	if flags > entryIsMeta {
		r.isInvalid = r.isInvalid || flags != entryIsStamp
		return buffer
	}
	if flags&entrySetsRecord != 0 {
		buffer = r.appendTag(r.appendField(buffer, 4), version)
	}
	if flags&entrySetsNumber != 0 {
		buffer = r.appendField(buffer, numberSize)
	}
	if flags&entryHasRound != 0 {
		buffer = r.appendField(buffer, 4)
	}
	if flags&entryHasVote != 0 {
		buffer = r.appendField(r.appendTag(buffer, version), numberSize)
	}
	return buffer
}
