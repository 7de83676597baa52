package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	// A replayer groups entries by segment, and applies them once it has minPendingBytes and the
	// segments are loaded. At maxPendingBytes, more than a log normally has, it waits for them.
	minPendingBytes = 16 << 20
	maxPendingBytes = 2 * maxDefaultCheckpointLogBytes
	// entryChunkSize is the size of the entries whose cache misses are started together.
	entryChunkSize = 4 << 10
)

// replayer applies log batches to a store. A batch is two records: the mark at
// which it starts with its format version, and its entries. It reads the log while the segments load.
type replayer struct {
	store        *Store
	segments     *segmentLoad
	hasStartMark bool // the next record holds entries
	batchVersion uint64
	converted    []byte

	// pendingChunks holds the entries that are not applied yet, by segment index.
	pendingChunks [][][]byte
	// pendingMarks holds the mark at the end of each of their batches.
	pendingMarks []logMark
	pendingBytes int
	unusedChunks [][]byte
}

func (r *replayer) visitRecord(record []byte) error {
	if r.hasStartMark = !r.hasStartMark; !r.hasStartMark {
		return r.addBatch(record)
	}
	fields := decoder{rest: record}
	start := fields.readLogMark()
	if r.batchVersion = 1; len(fields.rest) > 0 {
		r.batchVersion = fields.readUint(1)
	}
	if r.batchVersion > formatVersion {
		return fmt.Errorf("%w %d of a batch, expected 1 to %d; upgrade this program", ErrUnsupportedVersion, r.batchVersion, formatVersion)
	}
	if fields.finish() != nil || start != r.store.durable {
		return fmt.Errorf("%w: a batch at position %d does not continue the log", ErrDamaged, start.position)
	}
	return nil
}

// checkEntries returns the entries of record in the current format, and whether all are valid.
func (r *replayer) checkEntries(record []byte) (entries []byte, isValid bool) {
	if r.batchVersion == 1 {
		r.converted, isValid = convertVersion1Entries(r.converted, record)
		return r.converted, isValid
	}
	for rest := record; len(rest) > 0; {
		size := coinEntrySizes.parseEntrySize(rest)
		if size == 0 {
			return nil, false
		}
		rest = rest[size:]
	}
	return record, true
}

func (r *replayer) addBatch(record []byte) error {
	s := r.store
	entries, isValid := r.checkEntries(record)
	if !isValid {
		return fmt.Errorf("%w: invalid entry in the batch at position %d", ErrDamaged, s.durable.position)
	}
	for rest := entries; len(rest) > 0; {
		entry := rest[:coinEntrySizes.parseEntrySize(rest)]
		switch rest = rest[len(entry):]; entry[0] {
		case entryIsMeta:
			s.meta = slices.Clone(entry[entryHeaderSize:])
		case entryIsStamp:
			s.stamp = binary.LittleEndian.Uint32(entry[1:])
		default:
			r.addCoinEntry(entry)
		}
	}
	s.durable = s.durable.advance(record)
	r.pendingMarks = append(r.pendingMarks, s.durable)
	r.pendingBytes += len(entries) + logMarkSize
	if r.pendingBytes >= maxPendingBytes || r.pendingBytes >= minPendingBytes && r.segments.isDone() {
		return r.applyPendingEntries()
	}
	return nil
}

func (r *replayer) addCoinEntry(entry []byte) {
	index := int(parseEntryID(entry) / segmentSize)
	r.pendingChunks = extendTo(r.pendingChunks, index+1)
	chunks := r.pendingChunks[index]
	if len(chunks) == 0 || len(chunks[len(chunks)-1])+len(entry) > entryChunkSize {
		chunks = append(chunks, r.takeChunk())
		r.pendingChunks[index] = chunks
	}
	chunks[len(chunks)-1] = append(chunks[len(chunks)-1], entry...)
}

func (r *replayer) takeChunk() []byte {
	last := len(r.unusedChunks) - 1
	if last < 0 {
		return make([]byte, 0, entryChunkSize)
	}
	chunk := r.unusedChunks[last]
	r.unusedChunks = r.unusedChunks[:last]
	return chunk[:0]
}

// applyPendingEntries waits for the segments, and returns the error that stopped their load.
func (r *replayer) applyPendingEntries() error {
	if err := r.segments.wait(); err != nil {
		return err
	}
	target := &r.store.table
	for index, chunks := range r.pendingChunks {
		if len(chunks) > 0 {
			target.findOrAddSegment(coin.ID(index) * segmentSize)
		}
	}
	_ = runParallel(r.store.options.Parallelism, len(r.pendingChunks), func(_, index int) error {
		for _, entries := range r.pendingChunks[index] {
			owner := target.getSegments()[index]
			owner.prefetchEntries(entries)
			for len(entries) > 0 {
				entries = owner.applyCoinEntry(entries, &target.arena)
			}
		}
		return nil
	})
	for index, chunks := range r.pendingChunks {
		r.unusedChunks, r.pendingChunks[index] = append(r.unusedChunks, chunks...), chunks[:0]
	}
	for _, mark := range r.pendingMarks {
		delete(r.segments.unreachedMarks, mark)
	}
	r.pendingMarks, r.pendingBytes = r.pendingMarks[:0], 0
	return nil
}
