package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A file is a header followed by one frame per batch; the documentation of package store has the layout.
const (
	formatVersion = 1
	magic         = "LODE-WAL"
	// HeaderSize is the length in bytes of a log without records.
	HeaderSize = 16

	frameHeaderSize  = 8
	frameTrailerSize = 5
	frameOverhead    = frameHeaderSize + frameTrailerSize
	// endMarker is not zero, so that a write that stopped early is recognizable in zero-filled space.
	endMarker = 0xA5
	// MaxBatchSize is the limit in bytes for the records of one batch and their length prefixes.
	MaxBatchSize = 1<<31 - 1 - frameOverhead

	sectorSize = 512
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendHeader(buffer []byte, version uint32) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, magic...), version)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
}

func checkHeader(header []byte) error {
	if len(header) < HeaderSize {
		return fmt.Errorf("%w: %d bytes, expected a header of %d", ErrCorrupt, len(header), HeaderSize)
	}
	version := binary.LittleEndian.Uint32(header[len(magic):])
	if !bytes.Equal(header, appendHeader(nil, version)) {
		return fmt.Errorf("%w: invalid file header", ErrCorrupt)
	}
	if version != formatVersion {
		return fmt.Errorf("%w %d, expected %d; upgrade this program", ErrUnsupportedVersion, version, formatVersion)
	}
	return nil
}

// computeLengthChecksum binds a frame's length field to the frame's file offset.
func computeLengthChecksum(lengthField []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset), castagnoli, lengthField[:4])
}

// appendFrame appends the frame of records, for the given file offset, to buffer.
func appendFrame(buffer []byte, offset int64, records [][]byte) ([]byte, error) {
	start := len(buffer)
	buffer = append(buffer, make([]byte, frameHeaderSize)...)
	for _, record := range records {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(record))), record...)
	}
	header, payload := buffer[start:], buffer[start+frameHeaderSize:]
	if len(payload) > MaxBatchSize {
		return nil, fmt.Errorf("batch of %d bytes, expected at most %d", len(payload), MaxBatchSize)
	}
	binary.LittleEndian.PutUint32(header, uint32(len(payload)))
	binary.LittleEndian.PutUint32(header[4:], computeLengthChecksum(header, offset))
	return append(binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(payload, castagnoli)), endMarker), nil
}

// parseFrameSize returns the size of the frame that starts data, or 0 if its header is invalid.
func parseFrameSize(data []byte, offset int64) int64 {
	if len(data) < frameHeaderSize {
		return 0
	}
	length := binary.LittleEndian.Uint32(data)
	if length == 0 || length > MaxBatchSize || binary.LittleEndian.Uint32(data[4:]) != computeLengthChecksum(data, offset) {
		return 0
	}
	return int64(length) + frameOverhead
}

// parsePayload returns the payload of frame and whether it matches its checksum.
func parsePayload(frame []byte) ([]byte, bool) {
	end := len(frame) - frameTrailerSize
	payload := frame[frameHeaderSize:end]
	return payload, crc32.Checksum(payload, castagnoli) == binary.LittleEndian.Uint32(frame[end:])
}

// isTornTail reports whether an interrupted append explains tail, the bytes from
// an invalid frame at offset to the end of the file. An interrupted append is
// the last one, and leaves its frame short or with sectors of zeros.
func isTornTail(tail []byte, offset int64) bool {
	writtenSize := len(bytes.TrimRight(tail, "\x00"))
	frameSize := parseFrameSize(tail, offset)
	for start := max(frameSize, 1); start < int64(writtenSize); start++ {
		if size := parseFrameSize(tail[start:], offset+start); size > 0 && start+size <= int64(len(tail)) {
			if _, isValid := parsePayload(tail[start : start+size]); isValid {
				return false
			}
		}
	}
	if frameSize > 0 {
		return frameSize > int64(writtenSize) || tail[frameSize-1] != endMarker || hasZeroSector(tail[:frameSize], offset)
	}
	if writtenSize <= frameOverhead {
		return true
	}
	_, isOnlyHeaderInvalid := parsePayload(tail[:writtenSize])
	return !isOnlyHeaderInvalid || hasZeroSector(tail[:writtenSize], offset)
}

// hasZeroSector reports whether the part of data, which starts at offset, in some sector is all zeros.
func hasZeroSector(data []byte, offset int64) bool {
	for count := sectorSize - int(offset%sectorSize); len(data) > 0; count = sectorSize {
		count = min(count, len(data))
		if len(bytes.TrimRight(data[:count], "\x00")) == 0 {
			return true
		}
		data = data[count:]
	}
	return false
}
