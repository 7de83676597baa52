package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/lodestone/internal/migrate/storeformat"
)

// maxPendingBytes limits the memory of entries that wait for their segments. It is more than a log normally has.
const maxPendingBytes = 2 * maxDefaultCheckpointLogBytes

// replayer passes the entries of log batches to a loader. A batch is two
// records: the mark at which it starts with its format version, and its entries.
type replayer struct {
	*loader
	stopReserving func()
	hasStartMark  bool // the next record holds entries
	batchVersion  uint32
	converted     []byte
	pendingBytes  int
}

func (r *replayer) visitRecord(record []byte) error {
	if r.hasStartMark = !r.hasStartMark; !r.hasStartMark {
		return r.addBatch(record)
	}
	fields := decoder{rest: record}
	start := fields.readLogMark()
	r.batchVersion = storeformat.ParseBatchVersion(fields.rest)
	if r.batchVersion > formatVersion {
		return fmt.Errorf("%w %d of a batch, expected 1 to %d; upgrade this program", ErrUnsupportedVersion, r.batchVersion, formatVersion)
	}
	if fields.isInvalid || r.batchVersion == 0 || start != r.store.durable {
		return fmt.Errorf("%w: a batch at position %d does not continue the log", ErrDamaged, start.position)
	}
	return nil
}

// checkEntries returns the entries of record in the current format, and whether all are valid.
func (r *replayer) checkEntries(record []byte) (entries []byte, isValid bool) {
	if r.batchVersion < formatVersion {
		r.converted, isValid = storeformat.ConvertEntries(r.batchVersion, r.converted, record)
		return r.converted, isValid
	}
	for rest := record; len(rest) > 0; {
		size := parseEntrySize(rest)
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
		entry := rest[:parseEntrySize(rest)]
		switch rest = rest[len(entry):]; entry[0] {
		case entryIsMeta:
			s.meta = slices.Clone(entry[entryHeaderSize:])
		case entryIsStamp:
			s.stamp = binary.LittleEndian.Uint32(entry[1:])
		case entryIsMigrationMark:
			s.needsMigration = entry[1] != 0
		default:
			r.addCoinEntry(entry)
		}
	}
	s.durable = s.durable.advance(record)
	r.batchEnds = append(r.batchEnds, s.durable)
	if r.pendingBytes += len(entries); r.pendingBytes >= cmp.Or(s.options.pendingBytesLimit, maxPendingBytes) {
		r.stopReserving()
		r.forEachLoad((*segmentLoad).applyEntries)
		r.entryMemory.reset()
		r.pendingBytes = 0
	}
	return nil
}

func (r *replayer) addCoinEntry(entry []byte) {
	load := r.findOrAddLoad(int(parseEntryID(entry) / segmentSize))
	last := len(load.entryChunks) - 1
	if last < 0 || len(load.entryChunks[last])+len(entry) > entryChunkSize {
		load.entryChunks, last = append(load.entryChunks, r.entryMemory.allocate()), last+1
	}
	load.entryChunks[last] = append(load.entryChunks[last], entry...)
}

const (
	// entryChunkSize is the size of the entries whose cache misses are started together.
	entryChunkSize = 4 << 10
	heapChunkCount = 256
)

// chunkAllocator allocates empty chunks of capacity entryChunkSize. They are valid while it is reachable.
type chunkAllocator struct {
	chunks    [][]byte
	usedCount int
	memory    *arena
}

func (a *chunkAllocator) allocate() []byte {
	if a.usedCount == len(a.chunks) {
		a.grow()
	}
	a.usedCount++
	return a.chunks[a.usedCount-1]
}

// grow adds chunks. Beyond a small log they are in huge pages, which take fewer faults.
func (a *chunkAllocator) grow() {
	if len(a.chunks) < heapChunkCount {
		a.chunks = append(a.chunks, make([]byte, 0, entryChunkSize))
		return
	}
	if a.memory == nil {
		a.memory = new(arena)
	}
	memory := a.memory.allocateBytes(heapChunkCount*entryChunkSize, entryChunkSize)
	for chunk := range slices.Chunk(memory, entryChunkSize) {
		a.chunks = append(a.chunks, chunk[:0])
	}
}

// reset makes every chunk available again.
func (a *chunkAllocator) reset() { a.usedCount = 0 }
