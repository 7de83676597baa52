package storeformat

import (
	"encoding/binary"
	"math"
	"slices"
)

const (
	segmentBlockCount = 16
	blockSize         = 4096
)

// ConvertSegment returns the body of a segment file of version in the current format, and whether it is valid.
func ConvertSegment(version uint32, body []byte) (converted []byte, isValid bool) {
	if version > 1 {
		return body, true
	}
	source := reader{rest: body}
	// The segment's index precedes the block count, and its mark follows the blocks.
	converted = source.appendField(make([]byte, 0, len(body)*5/4), 4)
	converted, blockCount := source.appendCount(converted, segmentBlockCount)
	for range blockCount {
		converted = source.appendVersion1Block(converted)
	}
	return append(converted, source.rest...), !source.isInvalid
}

func (r *reader) appendVersion1Block(buffer []byte) []byte {
	buffer, coinCount := r.appendCount(buffer, blockSize)
	hasNumberBitmap := r.readBytes((coinCount + 63) / 64 * 8)
	buffer = appendGenerations(append(buffer, hasNumberBitmap...), r.readBytes(4*coinCount))
	for range coinCount {
		buffer = r.appendTag(buffer, 1)
	}
	if slices.ContainsFunc(hasNumberBitmap, func(bits byte) bool { return bits != 0 }) {
		buffer = r.appendField(buffer, coinCount*numberSize)
	}
	buffer, entryCount := r.appendCount(buffer, blockSize)
	for range entryCount {
		buffer = r.appendEntry(buffer, 1)
	}
	return buffer
}

// appendGenerations appends a byte for each of generations, which have 4 bytes, and then those from 255 on again.
func appendGenerations(buffer, generations []byte) []byte {
	var wide []byte
	for field := range slices.Chunk(generations, 4) {
		generation := binary.LittleEndian.Uint32(field)
		buffer = append(buffer, byte(min(generation, math.MaxUint8)))
		if generation >= math.MaxUint8 {
			wide = append(wide, field...)
		}
	}
	return append(buffer, wide...)
}
