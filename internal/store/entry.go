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

	entryHeaderSize = 5
)

// coinEntrySizes maps the flags byte of a coin entry to the entry's size.
var coinEntrySizes = func() (sizes [entryIsMeta]uint8) {
	fieldSizes := map[int]uint8{entrySetsRecord: 28, entrySetsNumber: 16, entryHasRound: 4, entryHasVote: 40}
	for flags := range sizes {
		sizes[flags] = entryHeaderSize
		for flag, size := range fieldSizes {
			if flags&flag != 0 {
				sizes[flags] += size
			}
		}
	}
	return sizes
}()

func appendCoinEntry(buffer []byte, id coin.ID, previous, state *replica.State) []byte {
	start, flags := len(buffer), byte(0)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, 0), uint32(id))
	if state.Record != previous.Record {
		flags |= entrySetsRecord
		buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(state.Record.Generation)), state.Record.Tag[:]...)
	}
	if state.HasNumber && (!previous.HasNumber || !state.Number.Equal(previous.Number)) {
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
		flags |= entryIsFenced
	}
	buffer[start] = flags
	return buffer
}

// appendAdoptionEntry appends the entry that makes id idle at a record, without an AN.
func appendAdoptionEntry(buffer []byte, id coin.ID, generation coin.Generation, tag *coin.Tag) []byte {
	const size = entryHeaderSize + 4 + len(tag)
	buffer = slices.Grow(buffer, size)[:len(buffer)+size]
	entry := (*[size]byte)(buffer[len(buffer)-size:])
	entry[0] = entrySetsRecord | entryClearsNumber
	binary.LittleEndian.PutUint32(entry[1:], uint32(id))
	binary.LittleEndian.PutUint32(entry[entryHeaderSize:], uint32(generation))
	*(*coin.Tag)(entry[entryHeaderSize+4:]) = *tag
	return buffer
}

func appendMetaEntry(buffer, meta []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(append(buffer, entryIsMeta), uint32(len(meta))), meta...)
}

// parseEntrySize returns the size of the entry that starts data, or 0 if it is invalid or incomplete.
func parseEntrySize(data []byte) int {
	if len(data) < entryHeaderSize || data[0] > entryIsMeta {
		return 0
	}
	var size uint64
	if data[0] == entryIsMeta {
		size = entryHeaderSize + uint64(binary.LittleEndian.Uint32(data[1:]))
	} else {
		size = uint64(coinEntrySizes[data[0]])
	}
	if size > uint64(len(data)) {
		return 0
	}
	return int(size)
}

func parseEntryID(entry []byte) coin.ID { return coin.ID(binary.LittleEndian.Uint32(entry[1:])) }

// applyCoinEntry applies the complete coin entry that starts entries, and returns the entries after it.
func (s *segment) applyCoinEntry(entries []byte, allocator *arena) []byte {
	flags, id, rest := entries[0], parseEntryID(entries), entries[entryHeaderSize:]
	state := s.get(id)
	if flags&entrySetsRecord != 0 {
		state.Record = quorum.Record{Generation: coin.Generation(binary.LittleEndian.Uint32(rest)), Tag: coin.Tag(rest[4:])}
		rest = rest[28:]
	}
	if flags&entrySetsNumber != 0 {
		state.HasNumber, state.Number, rest = true, coin.AuthenticityNumber(rest), rest[16:]
	}
	if flags&entryClearsNumber != 0 {
		state.HasNumber = false
	}
	state.Round, state.HasVote, state.Fenced = 0, flags&entryHasVote != 0, flags&entryIsFenced != 0
	if flags&entryHasRound != 0 {
		state.Round, rest = quorum.Round(binary.LittleEndian.Uint32(rest)), rest[4:]
	}
	if state.HasVote {
		state.Vote, state.VoteNumber, rest = coin.Tag(rest), coin.AuthenticityNumber(rest[24:]), rest[40:]
	}
	s.set(id, &state, allocator)
	return rest
}
