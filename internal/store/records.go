package store

import (
	"runtime"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// Records holds the records of one block, in arrays of equal length. Coins past their end are unminted.
type Records struct {
	Generations []coin.Generation
	Tags        []coin.Tag
}

// GetRecord returns the record at offset.
func (r *Records) GetRecord(offset uint16) quorum.Record {
	if int(offset) >= len(r.Generations) {
		return quorum.Record{}
	}
	return quorum.Record{Generation: r.Generations[offset], Tag: r.Tags[offset]}
}

// Trim returns r up to its last minted coin.
func (r *Records) Trim() Records {
	length := len(r.Generations)
	for length > 0 && r.Generations[length-1] == 0 {
		length--
	}
	return Records{r.Generations[:length], r.Tags[:length]}
}

// ViewBytes returns the memory of both arrays, without a copy.
func (r *Records) ViewBytes() (generations, tags []byte) {
	return viewBytes(r.Generations), viewBytes(r.Tags)
}

// ViewBlock returns the records of block index, up to its last minted coin, without a copy.
// The caller must not modify the result, and may read it only while no write changes the block.
func (s *Store) ViewBlock(index int) (view Records) {
	s.table.visitBlock(index, func(source *block) { view = (&Records{source.generations, source.tags}).Trim() })
	return view
}

// BlockContent is the state of one block at one moment, without its ANs.
type BlockContent struct {
	Records
	// Revision is as in [Store.GetBlockRevision].
	Revision uint64
	// Active holds, ascending, the coins that are not idle.
	Active []ActiveCoin
	// RecentOffsets holds, ascending, coins that a Put has given another generation
	// in about the last second. It is incomplete if their segment had many such changes.
	RecentOffsets []uint16
}

// ActiveCoin is the report of the coin at Offset in its block.
type ActiveCoin struct {
	Offset uint16
	Report quorum.Report
}

// ReadBlock calls read once with block index, while its segment is locked.
// read must not use the store, and must not modify or retain the content.
func (s *Store) ReadBlock(index int, read func(*BlockContent)) {
	var content BlockContent
	isWritten, stamp := false, s.GetStamp()
	s.table.visitBlock(index, func(source *block) {
		content.Records, content.Revision, isWritten = (&Records{source.generations, source.tags}).Trim(), source.revision, true
		owner := s.table.findSegment(coin.ID(index * BlockSize))
		content.RecentOffsets = owner.recent.listOffsets(index, stamp)
		for _, id := range source.appendActive(index, nil) {
			var state replica.State
			owner.get(id, &state)
			content.Active = append(content.Active, ActiveCoin{uint16(id % BlockSize), state.Report})
		}
		read(&content)
	})
	if !isWritten {
		read(&content)
	}
}

// AdoptRecords gives the coins at the ascending offsets of block index their
// records in source, without an AN. Each coin must be idle, and older than its new
// record. It is a faster Put for that case.
func (s *Store) AdoptRecords(index int, offsets []uint16, source *Records) {
	if len(offsets) == 0 {
		return
	}
	firstID := coin.ID(index * BlockSize)
	owner := s.lockSegment(firstID)
	defer owner.mutex.Unlock()
	target := owner.findOrAddBlock(firstID+coin.ID(offsets[len(offsets)-1]), &s.table.arena)
	// This loop is separate so that its cache misses overlap.
	var sum byte
	for _, offset := range offsets {
		sum += target.numbers[offset][0]
	}
	runtime.KeepAlive(sum)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	buffer := s.buffer
	for _, offset := range offsets {
		flags, mask := &target.flags[offset/wordBits], getFlagMask(coin.ID(offset))
		if target.generations[offset] == 0 {
			s.counts.Coins++
			s.counts.WithoutNumber++
		} else if flags.hasNumber&mask != 0 {
			s.counts.WithoutNumber++
		}
		flags.hasNumber &^= mask
		generation, tag := source.Generations[offset], &source.Tags[offset]
		s.counts.GenerationSum += int64(generation) - int64(target.generations[offset])
		target.summary.replace(int(offset), target.generations[offset], generation)
		target.generations[offset], target.tags[offset], target.numbers[offset] = generation, *tag, coin.AuthenticityNumber{}
		buffer = appendAdoptionEntry(buffer, firstID+coin.ID(offset), generation, tag)
	}
	target.revision++
	owner.isDirty = true
	s.extendBuffer(buffer)
}

// ReserveRecords allocates the memory that AdoptRecords needs for the same arguments, and changes no coin.
// A caller can thus take the page faults outside its own lock.
func (s *Store) ReserveRecords(index int, offsets []uint16) {
	if len(offsets) == 0 {
		return
	}
	lastID := coin.ID(index*BlockSize) + coin.ID(offsets[len(offsets)-1])
	owner := s.lockSegment(lastID)
	defer owner.mutex.Unlock()
	owner.findOrAddBlock(lastID, &s.table.arena)
}
