package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

var (
	// ErrDamaged means that a file is corrupt, missing, or from another copy of the store.
	ErrDamaged = errors.New("damaged store")
	// ErrUnsupportedVersion means that a newer program wrote the data directory.
	ErrUnsupportedVersion = errors.New("unsupported store format version")
	// ErrWrongIdentity means that a directory belongs to another fleet or server.
	ErrWrongIdentity = errors.New("store of another fleet or server")
)

// In every format version, a manifest, segment or witness file is an envelope: an
// 8-byte magic string, the version, a body, and the CRC-32C of all that.
const (
	formatVersion = 3
	checksumSize  = 4
	logMarkSize   = 12
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func beginEnvelope(buffer []byte, magic string) []byte {
	return binary.LittleEndian.AppendUint32(append(buffer[:0], magic...), formatVersion)
}

func finishEnvelope(content []byte) []byte {
	return binary.LittleEndian.AppendUint32(content, crc32.Checksum(content, castagnoli))
}

func getEnvelopeChecksum(content []byte) uint32 {
	return binary.LittleEndian.Uint32(content[len(content)-checksumSize:])
}

// parseEnvelope returns a decoder of the body of content.
func parseEnvelope(content []byte, magic string) (decoder, error) {
	bodyStart, bodyEnd := len(magic)+4, len(content)-checksumSize
	if bodyEnd < bodyStart || string(content[:len(magic)]) != magic ||
		computeUncachedChecksum(content[:bodyEnd]) != getEnvelopeChecksum(content) {
		return decoder{}, fmt.Errorf("%w: checksum mismatch", ErrDamaged)
	}
	version := binary.LittleEndian.Uint32(content[len(magic):])
	if version == 0 || version > formatVersion {
		return decoder{}, fmt.Errorf("%w %d, expected 1 to %d; upgrade this program", ErrUnsupportedVersion, version, formatVersion)
	}
	return decoder{rest: content[bodyStart:bodyEnd], version: version}, nil
}

// convert replaces the input, if it has an earlier format version, with the result of convertBody.
func (d *decoder) convert(convertBody func(version uint32, body []byte) (converted []byte, isValid bool)) {
	if d.version < formatVersion {
		converted, isValid := convertBody(d.version, d.rest)
		d.rest, d.isInvalid = converted, !isValid
	}
}

// decoder reads little-endian fields. Past the end of its input it yields zeros and is invalid.
type decoder struct {
	rest      []byte
	isInvalid bool
	// version is the format version of an envelope's body.
	version uint32
}

// readBytes returns the next size bytes without a copy, or nil past the end.
func (d *decoder) readBytes(size int) (field []byte) {
	if size > len(d.rest) {
		d.isInvalid = true
		return nil
	}
	field, d.rest = d.rest[:size], d.rest[size:]
	return field
}

func (d *decoder) readInto(target []byte) { copy(target, d.readBytes(len(target))) }

func (d *decoder) readUint(size int) uint64 {
	var field [8]byte
	d.readInto(field[:size])
	return binary.LittleEndian.Uint64(field[:])
}

// readCount reads a 4-byte count, which is invalid above limit.
func (d *decoder) readCount(limit int) int {
	count := d.readUint(4)
	if count > uint64(limit) {
		d.isInvalid = true
		return 0
	}
	return int(count)
}

func (d *decoder) readLogMark() logMark {
	return logMark{position: d.readUint(8), checksum: uint32(d.readUint(4))}
}

// finish returns an error unless the fields were valid and used the whole input.
func (d *decoder) finish() error {
	if d.isInvalid || len(d.rest) > 0 {
		return fmt.Errorf("%w: invalid field", ErrDamaged)
	}
	return nil
}

// logMark identifies a prefix of a store's history. Two copies of a store that
// diverged reach equal positions, but with different checksums.
type logMark struct {
	position uint64
	// checksum is the CRC-32C of the fleet ID, the server index and all entries
	// before position, inverted at each startHistory.
	checksum uint32
}

func computeInitialMark(options *Options) logMark {
	return logMark{checksum: crc32.Checksum(append(options.Fleet[:], byte(options.Server)), castagnoli)}
}

func (m logMark) advance(entries []byte) logMark {
	return logMark{position: m.position + uint64(len(entries)), checksum: crc32.Update(m.checksum, castagnoli, entries)}
}

func (m logMark) appendTo(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(buffer, m.position), m.checksum)
}
