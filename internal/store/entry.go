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
	// entryHasTag selects Report.Vote and the AN of a vote for it.
	entryHasTag
	entryIsFenced
	// entryHasDetails selects the detail flags, the vote's round and the lock's. Without it, the coin permits
	// any tag, has no lock, has not rejoined and is not refuted, and entryHasTag means a vote of the current round with its AN.
	entryHasDetails
	// coinEntryLimit is above the flags byte of every coin entry.
	coinEntryLimit
)

// The flags bytes of the other entries, whose headers have a value instead of a coin ID.
const (
	entryIsStamp = coinEntryLimit + iota
	// entryIsMeta has the length of the metadata, which follows.
	entryIsMeta
	entryIsMigrationMark
)

// The detail flags.
const (
	detailHasVote = 1 << iota
	detailHasVoteNumber
	detailHasLock
	detailIsRejoined
	detailPermitsNone
	detailPermitsOne
	// detailIsRefuted needs no format version: a release that ignores it reads the same state without the mark.
	detailIsRefuted
)

const (
	entryHeaderSize = 5
	detailsSize     = 1 + 4 + 4
	tagSize         = len(coin.Tag{})
	numberSize      = len(coin.AuthenticityNumber{})
)

// coinEntrySizes maps the flags byte of a coin entry to the entry's size.
var coinEntrySizes = func() (sizes [coinEntryLimit]uint8) {
	fieldSizes := map[int]int{
		entrySetsRecord: 4 + tagSize, entrySetsNumber: numberSize, entryHasRound: 4, entryHasTag: tagSize + numberSize,
		entryHasDetails: detailsSize,
	}
	for flags := range sizes {
		sizes[flags] = entryHeaderSize
		for flag, size := range fieldSizes {
			if flags&flag != 0 {
				sizes[flags] += uint8(size)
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
	if state.HasVote || state.Permit == quorum.PermitOne {
		flags |= entryHasTag
		number, _ := state.GetVoteNumber() // The details mark an absent one.
		buffer = append(append(buffer, state.Vote[:]...), number[:]...)
	}
	if state.Fenced {
		//safeguard:drop fence-durable
		flags |= entryIsFenced
	}
	if needsDetails(state) {
		flags |= entryHasDetails
		buffer = appendDetails(buffer, state)
	}
	buffer[start] = flags
	return buffer
}

func needsDetails(state *replica.State) bool {
	return state.Permit != quorum.PermitAny || state.HasLock || state.Rejoined || state.IsRefuted ||
		state.HasVote && (!state.HasVoteNumber || state.VoteRound != state.Round)
}

func appendDetails(buffer []byte, state *replica.State) []byte {
	flags := detailHasVote*encodeBool(state.HasVote) | detailHasVoteNumber*encodeBool(state.HasVoteNumber) |
		detailHasLock*encodeBool(state.HasLock) | detailIsRejoined*encodeBool(state.Rejoined) |
		detailPermitsNone*encodeBool(state.Permit == quorum.PermitNone) |
		detailPermitsOne*encodeBool(state.Permit == quorum.PermitOne) | detailIsRefuted*encodeBool(state.IsRefuted)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, flags), uint32(state.VoteRound))
	return binary.LittleEndian.AppendUint32(buffer, uint32(state.LockRound))
}

// parseDetails fills v from the result of appendDetails.
func (v *voting) parseDetails(details []byte) {
	flags := details[0]
	v.hasVote, v.hasVoteNumber = flags&detailHasVote != 0, flags&detailHasVoteNumber != 0
	v.hasLock, v.isRejoined = flags&detailHasLock != 0, flags&detailIsRejoined != 0
	v.isRefuted = flags&detailIsRefuted != 0
	v.voteRound = quorum.Round(binary.LittleEndian.Uint32(details[1:]))
	v.lockRound = quorum.Round(binary.LittleEndian.Uint32(details[5:]))
	switch {
	case flags&detailPermitsNone != 0:
		v.permit = quorum.PermitNone
	case flags&detailPermitsOne != 0:
		v.permit = quorum.PermitOne
	}
}

const adoptionEntrySize = entryHeaderSize + 4 + len(coin.Tag{})

// appendAdoptionEntry appends the entry that makes id idle at a record, without an AN.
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
func parseEntrySize(data []byte) int {
	if len(data) < entryHeaderSize {
		return 0
	}
	var size uint64
	switch flags := data[0]; {
	case flags < coinEntryLimit:
		size = uint64(coinEntrySizes[flags])
	case flags == entryIsMeta:
		size = entryHeaderSize + uint64(binary.LittleEndian.Uint32(data[1:]))
	case flags == entryIsStamp || flags == entryIsMigrationMark:
		size = entryHeaderSize
	}
	if size > uint64(len(data)) {
		return 0
	}
	return int(size)
}

// readEntry returns the next entry, or nil if it is invalid or incomplete.
func (d *decoder) readEntry() []byte {
	if size := parseEntrySize(d.rest); size > 0 {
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
	s.getRecord(id, &state)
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
	state.Fenced = flags&entryIsFenced != 0
	var parsed voting
	if flags&entryHasRound != 0 {
		parsed.round, rest = quorum.Round(binary.LittleEndian.Uint32(rest)), rest[4:]
	}
	if flags&entryHasTag != 0 {
		parsed.hasVote, parsed.hasVoteNumber, parsed.voteRound = true, true, parsed.round
		parsed.tag, parsed.number, rest = coin.Tag(rest), coin.AuthenticityNumber(rest[tagSize:]), rest[tagSize+numberSize:]
	}
	if flags&entryHasDetails != 0 {
		parsed.parseDetails(rest)
		rest = rest[detailsSize:]
	}
	parsed.copyTo(&state)
	s.set(id, &state, allocator)
	return rest
}
