package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"example.com/lodestone/internal/migrate/storeformat"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/vfs"
)

const (
	segmentMagic = "LODE-SEG"
	// A file from minRetainedFileSize to maxRetainedFileSize consists almost only of tags and ANs.
	minRetainedFileSize = segmentSize * bytesPerCoin
	maxRetainedFileSize = minRetainedFileSize + minRetainedFileSize/8
)

func beginSegmentFile(buffer []byte, index, blockCount int) []byte {
	content := binary.LittleEndian.AppendUint32(beginEnvelope(buffer, segmentMagic), uint32(index))
	return binary.LittleEndian.AppendUint32(content, uint32(blockCount))
}

// appendBlock encodes a block: its length, its arrays, and a log entry for each coin that is not idle.
func (s *segment) appendBlock(content []byte, segmentIndex, blockIndex int) []byte {
	source := &s.blocks[blockIndex]
	content = binary.LittleEndian.AppendUint32(content, uint32(len(source.generations)))
	var anyHasNumber uint64
	activeIDs := source.appendActive(segmentIndex*segmentBlockCount+blockIndex, nil)
	for _, flags := range source.flags {
		content = binary.LittleEndian.AppendUint64(content, flags.hasNumber)
		anyHasNumber |= flags.hasNumber
	}
	content = append(appendGenerations(content, source.generations), viewBytes(source.tags)...)
	if anyHasNumber != 0 {
		content = append(content, viewBytes(source.numbers)...)
	}
	content = binary.LittleEndian.AppendUint32(content, uint32(len(activeIDs)))
	for _, id := range activeIDs {
		var state replica.State
		s.get(id, &state)
		content = appendCoinEntry(content, id, &state, &state)
	}
	return content
}

// wideGeneration is the lowest generation that does not fit its byte. Most are
// below it, so a start from the disk reads 7% less than with four bytes each.
const wideGeneration = math.MaxUint8

// appendGenerations appends a byte for each generation, and then the four bytes of each wide one.
func appendGenerations(content []byte, generations []coin.Generation) []byte {
	start := len(content)
	content = extendTo(content, start+len(generations))
	for offset, generation := range generations {
		content[start+offset] = byte(min(generation, wideGeneration))
		if generation >= wideGeneration {
			content = binary.LittleEndian.AppendUint32(content, uint32(generation))
		}
	}
	return content
}

// parseGenerations reverses appendGenerations. narrow has a byte for each generation, and wide the rest.
func (b *block) parseGenerations(narrow, wide []byte) {
	generations, weights := b.generations[:len(narrow)], generationWeights[:len(narrow)]
	var sum, checksum uint32
	for offset, generation := range narrow {
		generations[offset] = coin.Generation(generation)
		sum, checksum = sum+uint32(generation), checksum+uint32(generation)*weights[offset]
	}
	b.summary = generationSummary{int64(sum), len(narrow) - bytes.Count(narrow, []byte{0}), checksum}
	for offset := 0; len(wide) > 0; offset, wide = offset+1, wide[4:] {
		offset += bytes.IndexByte(narrow[offset:], wideGeneration)
		generations[offset] = coin.Generation(binary.LittleEndian.Uint32(wide))
		b.summary.replace(offset, wideGeneration, generations[offset])
	}
}

// writeSegmentFile completes content with end, a durable mark that covers every
// change in it, and replaces the segment's file. It returns the completed content.
func writeSegmentFile(options *Options, index int, content []byte, end logMark) ([]byte, error) {
	content = finishEnvelope(end.appendTo(slices.Grow(content, logMarkSize+checksumSize)))
	return content, vfs.ReplaceFile(options.FS, options.getSegmentPath(index), func(file vfs.File) error {
		_, err := file.WriteAt(content, 0)
		return err
	})
}

// parseFile fills s, which is empty, from content, and returns the mark that covers every change in it.
// If isRetained, s takes ownership of content, and leaves the tags and ANs of full blocks in it.
func (s *segment) parseFile(content []byte, isRetained bool, index int, allocator *arena) (logMark, error) {
	body, err := parseEnvelope(content, segmentMagic)
	if err != nil {
		return logMark{}, err
	}
	body.convert(storeformat.ConvertSegment)
	if body.readUint(4) != uint64(index) {
		body.isInvalid = true
	}
	s.blocks, s.fileChecksum = make([]block, body.readCount(segmentBlockCount)), getEnvelopeChecksum(content)
	for blockIndex := range s.blocks {
		s.parseArrays(blockIndex, &body, isRetained, allocator)
		for range body.readCount(BlockSize) {
			entry := body.readEntry()
			if entry == nil || entry[0] >= coinEntryLimit || int(parseEntryID(entry)/BlockSize) != index*segmentBlockCount+blockIndex {
				body.isInvalid = true
				break
			}
			s.applyCoinEntry(entry, allocator)
		}
	}
	s.isDirty = false
	end := body.readLogMark()
	return end, body.finish()
}

// parseArrays reads the length and the arrays of block index.
func (s *segment) parseArrays(index int, body *decoder, isRetained bool, allocator *arena) {
	b, length := &s.blocks[index], body.readCount(BlockSize)
	bitmap, narrow := body.readBytes((length+wordBits-1)/wordBits*8), body.readBytes(length)
	wide, tags := body.readBytes(4*bytes.Count(narrow, []byte{wideGeneration})), body.readBytes(length*tagSize)
	var numbers []byte
	if bytes.Count(bitmap, []byte{0}) < len(bitmap) {
		numbers = body.readBytes(length * numberSize)
	}
	if body.isInvalid {
		return
	}
	isInPlace := isRetained && length == BlockSize
	if isInPlace {
		s.arrays[index].fillFrom(b, viewArray[tagArray](tags), viewArray[numberArray](numbers), allocator)
	}
	s.growBlock(index, length, allocator)
	if !isInPlace {
		copy(viewBytes(b.tags), tags)
		copy(viewBytes(b.numbers), numbers)
	}
	for wordIndex := range b.flags {
		b.flags[wordIndex].hasNumber = binary.LittleEndian.Uint64(bitmap[8*wordIndex:])
	}
	b.parseGenerations(narrow, wide)
	b.revision = 1
}

// viewBytes returns the memory of values, which is their file format on a little-endian machine.
func viewBytes[T coin.Generation | coin.Tag | coin.AuthenticityNumber](values []T) []byte {
	var element T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(element)))
}
