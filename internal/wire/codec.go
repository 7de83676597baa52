package wire

import (
	"encoding/binary"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// codec encodes or decodes, so that one function defines both directions of a
// format. While encoding, data grows and no field is written. While decoding,
// data shrinks; after the first error every read yields zero values.
type codec struct {
	data     []byte
	decoding bool
	failed   bool
	// paths is the storage of the decoded paths that pointers refer to.
	paths []coin.Path
}

type unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64
}

func (c *codec) fail() {
	c.failed = true
	c.data = nil
}

// require fails decoding unless condition holds.
func (c *codec) require(condition bool) {
	if c.decoding && !condition {
		c.fail()
	}
}

// finish returns ErrMalformed unless decoding succeeded. It ignores the remaining data: padding, or fields of a later release.
func (c *codec) finish() error {
	if c.failed {
		return ErrMalformed
	}
	return nil
}

// codeBytes codes a field of fixed size.
func (c *codec) codeBytes(field []byte) {
	switch {
	case !c.decoding:
		c.data = append(c.data, field...)
	case len(c.data) < len(field):
		c.fail()
	default:
		c.data = c.data[copy(field, c.data):]
	}
}

// readByte decodes one byte.
func (c *codec) readByte() (value byte) {
	if len(c.data) == 0 {
		c.fail()
		return 0
	}
	value, c.data = c.data[0], c.data[1:]
	return value
}

// codeFlags codes up to eight booleans as one byte. Decoding ignores the other bits.
func (c *codec) codeFlags(flags ...*bool) {
	var packed [1]byte
	for index, flag := range flags {
		if *flag {
			packed[0] |= 1 << index
		}
	}
	c.codeBytes(packed[:])
	if c.decoding {
		for index, flag := range flags {
			*flag = packed[0]>>index&1 == 1
		}
	}
}

func codeVarint[T unsigned](c *codec, field *T) {
	if !c.decoding {
		c.data = binary.AppendUvarint(c.data, uint64(*field))
		return
	}
	if len(c.data) > 0 && c.data[0] < 0x80 {
		*field, c.data = T(c.data[0]), c.data[1:]
		return
	}
	value, size := binary.Uvarint(c.data)
	if size <= 0 || value > uint64(^T(0)) {
		c.fail()
		return
	}
	*field, c.data = T(value), c.data[size:]
}

// codeFixed codes a random or hashed integer as size little-endian bytes.
func codeFixed[T unsigned](c *codec, field *T, size int) {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], uint64(*field))
	c.codeBytes(encoded[:size])
	if c.decoding {
		*field = T(binary.LittleEndian.Uint64(encoded[:]))
	}
}

// codeAscending codes one element of a strictly ascending sequence as its
// distance from *next, the lowest value that it may have, and advances *next.
func codeAscending[T ~uint16 | ~uint32](c *codec, field *T, next *uint64) {
	distance := *field - T(*next)
	codeVarint(c, &distance)
	value := *next + uint64(distance)
	if c.decoding {
		c.require(value <= uint64(^T(0)))
		*field = T(value)
	}
	*next = value + 1
}

// codeLength codes the length of a slice whose elements take at least one byte
// each, and allocates the slice while decoding.
func codeLength[T any](c *codec, field *[]T, limit int) {
	length := uint32(len(*field))
	codeVarint(c, &length)
	c.require(int64(length) <= int64(min(limit, len(c.data))))
	allocate(c, field, int(length))
}

// allocate gives a slice its known length while decoding, within its capacity if that suffices.
func allocate[T any](c *codec, field *[]T, length int) {
	if c.decoding && !c.failed && length > 0 {
		*field = append((*field)[:0], make([]T, length)...)
	}
}

// codeAscendingSlice codes a strictly ascending slice of at most limit elements.
func codeAscendingSlice[T ~uint16 | ~uint32](c *codec, field *[]T, limit int) {
	codeLength(c, field, limit)
	var next uint64
	for index := range *field {
		codeAscending(c, &(*field)[index], &next)
	}
}

// codePresence codes whether a pointer is set, and allocates its target while decoding.
func codePresence[T any](c *codec, field **T) bool {
	present := *field != nil
	c.codeFlags(&present)
	if c.decoding && present {
		*field = new(T)
	}
	return present
}

func (c *codec) codeRecord(record *quorum.Record) {
	codeVarint(c, &record.Generation)
	if record.Generation != 0 {
		c.codeBytes(record.Tag[:])
	}
}

func (c *codec) codeReport(r *quorum.Report) {
	hasRounds := r.Round|r.VoteRound|r.LockRound != 0 || r.Permit != quorum.PermitAny
	c.codeFlags(&r.HasVote, &r.HasNumber, &r.Fenced, &hasRounds, &r.HasVoteNumber, &r.HasLock, &r.Rejoined,
		&r.IsRefuted)
	c.require(r.HasVote || !r.HasVoteNumber && !r.HasLock)
	c.codeRecord(&r.Record)
	if hasRounds {
		codeVarint(c, &r.Round)
		codeVarint(c, &r.VoteRound)
		codeVarint(c, &r.LockRound)
		codeVarint(c, &r.Permit)
		c.require(r.Permit < quorum.PermitCount)
	}
	if r.HasVote || r.Permit == quorum.PermitOne {
		c.codeBytes(r.Vote[:])
	}
}

func (c *codec) codeReports(reports *[]quorum.Report) {
	codeLength(c, reports, MaxRequestCoins)
	for index := range *reports {
		c.codeReport(&(*reports)[index])
	}
}
