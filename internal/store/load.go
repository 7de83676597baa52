package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wal"
)

// logReader calls visit with each record of the log file at path.
type logReader func(path string, visit func(record []byte) error) error

// loadedSegment is the outcome of reading one segment file of the manifest.
type loadedSegment struct {
	// end is the mark that replay must pass, if it is after the manifest's start.
	end    logMark
	damage error
}

// segmentLoad is the reading of a manifest's segment files. It owns the table until it is done.
type segmentLoad struct {
	done chan struct{}
	// The fields below are valid once done is closed.
	results []loadedSegment
	err     error
	// unreachedMarks holds the marks of results at which no batch has ended yet.
	unreachedMarks map[logMark]bool
}

// startSegmentLoad loads the segments in the background, or at once if the store may start no goroutine.
func (s *Store) startSegmentLoad(current *manifest) *segmentLoad {
	load := &segmentLoad{done: make(chan struct{}), unreachedMarks: map[logMark]bool{}}
	run := func() {
		defer close(load.done)
		load.results, load.err = s.loadSegments(current)
		for _, result := range load.results {
			if result.end.position > current.start.position {
				load.unreachedMarks[result.end] = true
			}
		}
	}
	if s.options.Parallelism > 1 {
		go run()
	} else {
		run()
	}
	return load
}

func (l *segmentLoad) isDone() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

func (l *segmentLoad) wait() error {
	<-l.done
	return l.err
}

// load fills the table from the segment files of current and the logs up to
// s.logSequence. The result is the state at the end of the valid log prefix,
// without the segments that are damaged or that do not belong to that prefix.
// s.damage names what was dropped.
func (s *Store) load(current *manifest, readLog logReader) error {
	segments := s.startSegmentLoad(current)
	if segments.isDone() && segments.err != nil {
		return segments.err
	}
	s.meta, s.stamp, s.durable, s.checkpointPosition = current.meta, current.stamp, current.start, current.start.position
	replay := replayer{store: s, segments: segments}
	for sequence := current.firstLogSequence; sequence <= max(s.logSequence, current.firstLogSequence); sequence++ {
		err := readLog(s.options.getLogPath(sequence), replay.visitRecord)
		if isDamage(err) {
			s.damage = fmt.Errorf("%w; dropped the log after position %d", markDamaged(err), s.durable.position)
			break
		}
		if err != nil {
			return cmp.Or(segments.wait(), err)
		}
	}
	if err := replay.applyPendingEntries(); err != nil {
		return err
	}
	s.position.Store(s.durable.position)
	s.dropDamagedSegments(current, segments.results, segments.unreachedMarks)
	s.computeCounts()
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

func (s *Store) loadSegments(current *manifest) ([]loadedSegment, error) {
	var segments []*segment
	for _, reference := range current.segments {
		segments = append(extendTo(segments, reference.index), new(segment))
	}
	defer s.table.setSegments(segments)
	loaded := make([]loadedSegment, len(current.segments))
	buffers := make([][]byte, max(s.options.Parallelism, 1))
	s.table.loaderArenas = make([]arena, len(buffers))
	return loaded, runParallel(len(buffers), len(loaded), func(worker, index int) (err error) {
		reference := current.segments[index]
		path := s.options.getSegmentPath(reference.index)
		var parsed *segment
		var end logMark
		if buffers[worker], err = vfs.ReadFileInto(s.options.FS, path, buffers[worker]); err == nil {
			parsed, end, err = parseSegmentFile(buffers[worker], reference.index, &s.table.loaderArenas[worker])
		}
		// An unfinished checkpoint leaves files that are newer than the manifest's. Replay verifies those.
		if err == nil && end.position <= current.start.position && parsed.fileChecksum != reference.checksum {
			err = fmt.Errorf("%w: not the file that the manifest names", ErrDamaged)
		}
		switch {
		case err == nil:
			segments[reference.index], loaded[index].end = parsed, end
		case isDamage(err):
			loaded[index].damage = fmt.Errorf("%s: %w", path, markDamaged(err))
		default:
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	})
}

func (s *Store) dropDamagedSegments(current *manifest, loaded []loadedSegment, unreachedMarks map[logMark]bool) {
	var firstDamage error
	segments, droppedCount := slices.Clone(s.table.getSegments()), 0
	for index, result := range loaded {
		segmentIndex := current.segments[index].index
		if unreachedMarks[result.end] {
			result.damage = fmt.Errorf("%s: %w: the log does not contain its position %d",
				s.options.getSegmentPath(segmentIndex), ErrDamaged, result.end.position)
		}
		if result.damage != nil {
			segments[segmentIndex] = nil
			if droppedCount++; firstDamage == nil {
				firstDamage = result.damage
			}
		}
	}
	if firstDamage != nil {
		s.table.setSegments(segments)
		s.damage = errors.Join(s.damage, fmt.Errorf("%w; dropped %d of %d segments of %d coins each",
			firstDamage, droppedCount, len(loaded), segmentSize))
	}
}

func (s *Store) computeCounts() {
	workerCounts := make([]Counts, max(s.options.Parallelism, 1))
	_ = runParallel(len(workerCounts), len(s.table.getSegments()), func(worker, index int) error {
		if source := s.table.getSegments()[index]; source != nil {
			workerCounts[worker].add(source.computeCounts())
		}
		return nil
	})
	for _, counts := range workerCounts {
		s.counts.add(counts)
	}
}
