package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"example.com/lodestone/internal/wal"
)

// logReader calls visit with each record of the log file at path.
type logReader func(path string, visit func(record []byte) error) error

// loader fills a store's table. It first reads the log and groups its entries by segment. Each
// segment then loads by itself: in ascending order, or earlier if an access needs it.
type loader struct {
	store    *Store
	manifest *manifest
	// isReadOnly means that the files are not synced.
	isReadOnly bool
	// isAsync means that Open has returned.
	isAsync bool
	// loads has an element for each element of the table's segments.
	loads []*segmentLoad
	// batchEnds holds the mark at the end of each batch, ascending.
	batchEnds []logMark
	logDamage error
	// entryMemory holds the entries of loads.
	entryMemory chunkAllocator
	fileBuffers sync.Pool
}

// segmentLoad is what one segment still needs from the disk.
type segmentLoad struct {
	loader *loader
	index  int
	target *segment
	// reference is nil if the segment has no file, or once the file has been read.
	reference *segmentReference
	// fileMemory is nil, or will hold the file's content for as long as the segment exists.
	fileMemory []byte
	// entryChunks holds the log entries that are not applied yet.
	entryChunks [][]byte
	// fileEnd is the mark that covers every change in the file.
	fileEnd logMark
	once    sync.Once
	// err means that the segment is left empty.
	err error
}

func newLoader(s *Store, current *manifest) *loader {
	l := &loader{store: s, manifest: current}
	l.fileBuffers.New = func() any { return new([]byte) }
	for index := range current.segments {
		l.findOrAddLoad(current.segments[index].index).reference = &current.segments[index]
	}
	return l
}

func (l *loader) findOrAddLoad(index int) *segmentLoad {
	if index >= len(l.loads) || l.loads[index] == nil {
		l.loads = extendTo(l.loads, index+1)
		load := &segmentLoad{loader: l, index: index, target: new(segment)}
		load.target.load.Store(load)
		l.loads[index] = load
	}
	return l.loads[index]
}

// readLogs reads the logs up to Store.logSequence, or up to their first damage, and
// leaves the store at that position with a table of segments that are not loaded.
func (l *loader) readLogs(readLog logReader) error {
	s, current := l.store, l.manifest
	s.properties, s.durable, s.checkpointPosition = current.properties, current.start, current.start.position
	// A worker waits for the disk half of the time. Parallelism 1 still starts no goroutine.
	s.table.loaderArenas = make([]arena, max(2*s.options.Parallelism-1, 1))
	s.logSequence = max(s.logSequence, current.firstLogSequence)
	replay := replayer{loader: l, stopReserving: l.startReserving()}
	defer replay.stopReserving()
	for sequence := current.firstLogSequence; sequence <= s.logSequence && l.logDamage == nil; sequence++ {
		if err := readLog(s.options.getLogPath(sequence), replay.visitRecord); isDamage(err) {
			l.logDamage = fmt.Errorf("%w; dropped the log after position %d", markDamaged(err), s.durable.position)
		} else if err != nil {
			return err
		}
		if sequence < s.archiveLogEnd.Load() {
			s.archiveEnd = s.durable
		}
	}
	s.position.Store(s.durable.position)
	segments := make([]*segment, len(l.loads))
	for index, load := range l.loads {
		if load != nil {
			segments[index] = load.target
		}
	}
	s.table.setSegments(segments)
	return nil
}

// startReserving takes the segments' page faults on all cores but one while the log is parsed. Reading their files
// would take the disk from the log, for which the recovery waits. The result stops that and waits; it is idempotent.
func (l *loader) startReserving() (stop func()) {
	arenas, loads := l.store.table.loaderArenas[1:max(l.store.options.Parallelism, 1)], slices.Clone(l.loads)
	if len(arenas) == 0 {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		_ = runParallel(len(arenas), len(loads), func(worker, index int) error {
			if load := loads[index]; load != nil {
				// The file's read reports any error.
				size, _ := readFileSize(l.store.options.FS, l.store.options.getSegmentPath(index))
				load.reserveFileMemory(size, &arenas[worker])
			}
			return ctx.Err()
		})
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// forEachLoad calls task in parallel for each segment, in ascending order.
func (l *loader) forEachLoad(task func(load *segmentLoad, allocator *arena)) {
	arenas := l.store.table.loaderArenas
	_ = runParallel(len(arenas), len(l.loads), func(worker, index int) error {
		if load := l.loads[index]; load != nil {
			task(load, &arenas[worker])
		}
		return nil
	})
}

// loadSegments loads every segment. It returns the indexes of the damaged ones, and either
// the first error that is not damage, or a description of the damage of log and segments.
func (l *loader) loadSegments() (damagedIndexes []int, err error) {
	l.forEachLoad((*segmentLoad).finish)
	for index, load := range l.loads {
		if load == nil || load.err == nil {
			continue
		}
		if !errors.Is(load.err, ErrDamaged) {
			return nil, load.err
		}
		damagedIndexes = append(damagedIndexes, index)
	}
	if len(damagedIndexes) > 0 {
		err = fmt.Errorf("%w; dropped %d of %d segments of %d coins each",
			l.loads[damagedIndexes[0]].err, len(damagedIndexes), len(l.manifest.segments), segmentSize)
	}
	return damagedIndexes, errors.Join(l.logDamage, err)
}

// hasBatchEnd reports whether a batch of the log ends at mark.
func (l *loader) hasBatchEnd(mark logMark) bool {
	index, isFound := slices.BinarySearchFunc(l.batchEnds, mark.position, func(end logMark, position uint64) int {
		return cmp.Compare(end.position, position)
	})
	return isFound && l.batchEnds[index] == mark
}

// finish returns once the segment is loaded, verified and durable, or else empty with s.err set.
// Its caller holds no lock of the store.
func (s *segmentLoad) finish(allocator *arena) {
	s.once.Do(func() {
		l := s.loader
		s.applyEntries(allocator)
		// An unfinished checkpoint leaves files that are newer than the manifest's.
		if s.err == nil && s.fileEnd.position > l.manifest.start.position && !l.hasBatchEnd(s.fileEnd) {
			s.err = fmt.Errorf("%s: %w: the log does not contain its position %d", l.store.options.getSegmentPath(s.index), ErrDamaged, s.fileEnd.position)
		}
		if s.err != nil {
			s.target.clear()
		}
		if s.err != nil && l.isAsync {
			l.store.suspendFlushes(s.err)
		}
		counts := s.target.computeCounts()
		l.store.mutex.Lock()
		l.store.counts.add(counts, 1)
		l.store.mutex.Unlock()
		s.target.load.Store(nil)
	})
}

// reserveFileMemory sets fileMemory if a file of size bytes is worth retaining.
func (s *segmentLoad) reserveFileMemory(size int64, allocator *arena) {
	if s.fileMemory == nil && size >= minRetainedFileSize && size <= maxRetainedFileSize {
		s.fileMemory = allocator.allocateBytes((int(size)+pageSize-1)&^(pageSize-1), pageSize)
	}
}

func (s *segmentLoad) readFileOnce(allocator *arena) {
	if s.reference == nil {
		return
	}
	path := s.loader.store.options.getSegmentPath(s.index)
	if err := s.readFile(path, allocator); isDamage(err) {
		s.err = fmt.Errorf("%s: %w", path, markDamaged(err))
	} else if err != nil {
		s.err = fmt.Errorf("%s: %w", path, err)
	}
	s.reference = nil
}

// applyEntries applies the pending entries, if possible while the segment is in the CPU cache from its read.
func (s *segmentLoad) applyEntries(allocator *arena) {
	s.readFileOnce(allocator)
	for _, entries := range s.entryChunks {
		s.target.prefetchEntries(entries)
		for len(entries) > 0 {
			entries = s.target.applyCoinEntry(entries, allocator)
		}
	}
	s.entryChunks = nil
}

// readFile also syncs the file: a directory that was copied by other means may exist only in the page cache.
func (s *segmentLoad) readFile(path string, allocator *arena) error {
	l := s.loader
	open := l.store.options.FS.OpenReadWrite
	if l.isReadOnly {
		open = l.store.options.FS.Open
	}
	file, err := open(path)
	if err != nil {
		return err
	}
	size, _ := file.Size() // ReadOnce reports any error.
	s.reserveFileMemory(size, allocator)
	content, isRetained := &s.fileMemory, s.fileMemory != nil
	if !isRetained {
		content, _ = l.fileBuffers.Get().(*[]byte)
		defer l.fileBuffers.Put(content)
	}
	if *content, err = file.ReadOnce(*content); err == nil && !l.isReadOnly {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if s.fileEnd, err = s.target.parseFile(*content, isRetained, s.index, allocator); err != nil {
		return err
	}
	if s.fileEnd.position <= l.manifest.start.position && s.target.fileChecksum != s.reference.checksum {
		return fmt.Errorf("%w: not the file that the manifest names", ErrDamaged)
	}
	return nil
}

func isDamage(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, wal.ErrCorrupt) || errors.Is(err, fs.ErrNotExist)
}

func markDamaged(err error) error {
	if errors.Is(err, ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}
