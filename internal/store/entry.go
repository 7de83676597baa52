package store

import (
	"encoding/binary"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// A log entry is a flags byte, a coin ID and the fields that the flags select.
// It sets fields to absolute values, and leaves out an unchanged record or AN. So
// replaying a log over any state that the coin had during that log gives the
// coin's state at the end of the log.
const (
	entrySetsRecord = 1 << iota
	entrySetsNumber
	entryClearsNumber
	entryHasRound
	entryHasVote
	entryIsFenced
	// entryIsMeta is the whole flags byte of an entry that has a length and metadata instead.
	entryIsMeta
	// entryIsStamp is the whole flags byte of an entry that has a stamp instead of a coin ID.
	entryIsStamp

	entryHeaderSize = 5
	tagSize         = len(coin.Tag{})
	numberSize      = len(coin.AuthenticityNumber{})
)

// entrySizes maps the flags byte of a coin entry to the entry's size.
type entrySizes [entryIsMeta]uint8

var coinEntrySizes = computeEntrySizes(tagSize)

func computeEntrySizes(tagSize int) (sizes entrySizes) {
	fieldSizes := map[int]int{entrySetsRecord: 4 + tagSize, entrySetsNumber: numberSize, entryHasRound: 4, entryHasVote: tagSize + numberSize}
	for flags := range sizes {
		sizes[flags] = entryHeaderSize
		for flag, size := range fieldSizes {
			if flags&flag != 0 {
				sizes[flags] += uint8(size)
			}
		}
	}
	return sizes
}

func appendCoinEntry(buffer []byte, id coin.ID, previous, state *replica.State) []byte {
	start, flags := len(buffer), byte(0)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, 0), uint32(id))
	if state.Record != previous.Record {
		flags |= entrySetsRecord
		buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(state.Record.Generation)), state.Record.Tag[:]...)
	}
	if state.HasNumber && (!previous.HasNumber || state.Number != previous.Number) {
		flags |= entrySetsNumber
		buffer = append(buffer, state.Number[:]...)
	}
	if previous.HasNumber && !state.HasNumber {
		flags |= entryClearsNumber
	}
	if state.Round != 0 {
		flags |= entryHasRound
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(state.Round))
	}
	if state.HasVote {
		flags |= entryHasVote
		buffer = append(append(buffer, state.Vote[:]...), state.VoteNumber[:]...)
	}
	if state.Fenced {
		//safeguard:drop fence-durable
		flags |= entryIsFenced
	}
	buffer[start] = flags
	return buffer
}

// appendAdoptionEntry appends the entry that makes id idle at a record, without an AN.
const adoptionEntrySize = entryHeaderSize + 4 + len(coin.Tag{})

func appendAdoptionEntry(buffer []byte, id coin.ID, generation coin.Generation, tag *coin.Tag) []byte {
	buffer = slices.Grow(buffer, adoptionEntrySize)[:len(buffer)+adoptionEntrySize]
	entry := (*[adoptionEntrySize]byte)(buffer[len(buffer)-adoptionEntrySize:])
	entry[0] = entrySetsRecord | entryClearsNumber
	binary.LittleEndian.PutUint32(entry[1:], uint32(id))
	binary.LittleEndian.PutUint32(entry[entryHeaderSize:], uint32(generation))
	*(*coin.Tag)(entry[entryHeaderSize+4:]) = *tag
	return buffer
}

func appendMetaEntry(buffer, meta []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(append(buffer, entryIsMeta), uint32(len(meta))), meta...)
}

func appendStampEntry(buffer []byte, stamp uint32) []byte {
	return binary.LittleEndian.AppendUint32(append(buffer, entryIsStamp), stamp)
}

// parseEntrySize returns the size of the entry that starts data, or 0 if it is invalid or incomplete.
func (sizes *entrySizes) parseEntrySize(data []byte) int {
	if len(data) < entryHeaderSize {
		return 0
	}
	var size uint64
	switch flags := data[0]; {
	case flags < entryIsMeta:
		size = uint64(sizes[flags])
	case flags == entryIsMeta:
		size = entryHeaderSize + uint64(binary.LittleEndian.Uint32(data[1:]))
	case flags == entryIsStamp:
		size = entryHeaderSize
	}
	if size > uint64(len(data)) {
		return 0
	}
	return int(size)
}

// readEntry returns the next entry in the current format, or nil if it is invalid or incomplete.
func (d *decoder) readEntry() []byte {
	if d.version == 1 {
		return d.appendVersion1Entry(nil)
	}
	if size := coinEntrySizes.parseEntrySize(d.rest); size > 0 {
		return d.readBytes(size)
	}
	d.isInvalid = true
	return nil
}

func parseEntryID(entry []byte) coin.ID { return coin.ID(binary.LittleEndian.Uint32(entry[1:])) }

// applyCoinEntry applies the complete coin entry that starts entries, and returns the entries after it.
func (s *segment) applyCoinEntry(entries []byte, allocator *arena) []byte {
	flags, id, rest := entries[0], parseEntryID(entries), entries[entryHeaderSize:]
	var state replica.State
	s.get(id, &state)
	if flags&entrySetsRecord != 0 {
		state.Record = quorum.Record{Generation: coin.Generation(binary.LittleEndian.Uint32(rest)), Tag: coin.Tag(rest[4:])}
		rest = rest[4+tagSize:]
	}
	if flags&entrySetsNumber != 0 {
		state.HasNumber, state.Number, rest = true, coin.AuthenticityNumber(rest), rest[numberSize:]
	}
	if flags&entryClearsNumber != 0 {
		state.HasNumber = false
	}
	state.Round, state.HasVote, state.Fenced = 0, flags&entryHasVote != 0, flags&entryIsFenced != 0
	if flags&entryHasRound != 0 {
		state.Round, rest = quorum.Round(binary.LittleEndian.Uint32(rest)), rest[4:]
	}
	if state.HasVote {
		state.Vote, state.VoteNumber, rest = coin.Tag(rest), coin.AuthenticityNumber(rest[tagSize:]), rest[tagSize+numberSize:]
	}
	s.set(id, &state, allocator)
	return rest
}
