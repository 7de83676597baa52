package store

import (
	"cmp"
	"errors"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// loadResult is the outcome of loader.loadSegments. Its fields are valid once done is closed.
type loadResult struct {
	done           chan struct{}
	damagedIndexes []int
	err            error
}

// loadAsync finishes l on another goroutine. Checkpoint, Snapshot and Close wait for it.
func (s *Store) loadAsync(l *loader) {
	l.isAsync = true
	if s.options.StartLoad != nil {
		s.options.StartLoad(func() { s.finishLoad(l) })
		return
	}
	go s.finishLoad(l)
}

// lockFiles waits for the load, and then acquires checkpointMutex.
func (s *Store) lockFiles() {
	<-s.loaded.done
	s.checkpointMutex.Lock()
}

func (s *Store) finishLoad(l *loader) {
	s.loaded.damagedIndexes, s.loaded.err = l.loadSegments()
	close(s.loaded.done)
}

// WaitLoaded returns once every segment is loaded; see Options.LoadsAsync. After an
// error every Flush fails. If the error wraps [ErrDamaged], [Store.DropDamage] ends that.
func (s *Store) WaitLoaded() error {
	<-s.loaded.done
	return s.loaded.err
}

// IsBlockLoading reports whether an access to block index would wait for its segment's load.
func (s *Store) IsBlockLoading(index int) bool {
	owner := s.table.findSegment(coin.ID(index * BlockSize))
	return owner != nil && owner.isLoading()
}

// suspendFlushes fails every later Flush with cause, and moves Position past the durable
// one. So nothing that a reader derives from a segment that failed to load becomes durable.
func (s *Store) suspendFlushes(cause error) {
	s.flushMutex.Lock()
	s.flushErr = cmp.Or(s.flushErr, cause)
	s.flushMutex.Unlock()
	s.PutStamp(0)
}

// DropDamage waits for the load and durably drops the damaged data that it found, as Open does without
// Options.LoadsAsync. The caller must then discard whatever it has derived from the store, as after a
// restart, and must not write or flush meanwhile. It returns the load's error if that is not damage.
func (s *Store) DropDamage() error {
	if err := s.WaitLoaded(); !errors.Is(err, ErrDamaged) {
		return err
	}
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	s.mutex.Lock()
	segments := slices.Clone(s.table.getSegments())
	for _, index := range s.loaded.damagedIndexes {
		s.counts.add(segments[index].computeCounts(), -1)
		segments[index] = nil
	}
	s.table.setSegments(segments)
	s.damage, s.loaded.err, s.witnessIncarnation = s.loaded.err, nil, 0
	s.mutex.Unlock()
	if errors.Is(s.flushErr, ErrDamaged) {
		s.flushErr = nil
	}
	return s.startHistory()
}
