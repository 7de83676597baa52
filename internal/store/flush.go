package store

import (
	"errors"
	"fmt"

	"example.com/lodestone/internal/wal"
)

// ErrClosed is the result of an operation on a closed store.
var ErrClosed = errors.New("store is closed")

// Flush updates the witness, then writes and syncs every buffered entry as one
// atomic batch. It returns the Position up to which the log is durable.
//
// After an error the batch may or may not be on disk, and every later call returns
// the same error: the process must acknowledge nothing more, and exit.
func (s *Store) Flush() (durablePosition uint64, err error) {
	end, err := s.flush()
	return end.position, err
}

func (s *Store) flush() (logMark, error) {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	_, err := s.flushLocked()
	return s.durable, err
}

// flushLocked flushes, and returns the properties as of the end of the batch.
func (s *Store) flushLocked() (flushed properties, err error) {
	if s.flushErr != nil {
		return properties{}, s.flushErr
	}
	s.mutex.Lock()
	entries, incarnation, flushed := s.buffer, s.witnessIncarnation, s.properties
	s.buffer, s.spareBuffer = s.spareBuffer[:0], nil
	s.mutex.Unlock()

	end := s.durable.advance(entries)
	//safeguard:replace witness-advanced-before-write err = s.witness.update(incarnation, end); err == nil && len(entries) > 0 => len(entries) > 0
	if err = s.witness.update(incarnation, end); err == nil && len(entries) > 0 {
		var start [logMarkSize + 1]byte
		err = s.log.Append(append(s.durable.appendTo(start[:0]), formatVersion), entries)
	}
	//safeguard:replace witness-advanced-before-write-2 if => if err == nil { err = s.witness.update(incarnation, end) }; if
	if err != nil {
		s.flushErr = fmt.Errorf("flush store %s: %w", s.options.DataDirectory, explainFullDisk(err))
		return properties{}, s.flushErr
	}
	if s.durable = end; end.position >= s.nextSpaceCheck {
		s.measureLogBudget()
	}
	if wal.IsWorthReusing(entries) {
		s.spareBuffer = entries
	}
	return flushed, nil
}

// Close waits for a running Checkpoint, flushes if entries are
// buffered, records the end of the log, and releases the data directory. A second call does nothing.
func (s *Store) Close() error {
	s.lockFiles()
	defer s.checkpointMutex.Unlock()
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if errors.Is(s.flushErr, ErrClosed) {
		return nil
	}
	var err error
	if s.BufferedBytes() > 0 {
		_, err = s.flushLocked()
	}
	if s.flushErr == nil {
		_ = s.recordLogEnd() // Without the record, as on a full disk, the directory is that of a crashed server.
	}
	s.flushErr = ErrClosed
	return errors.Join(err, s.finishArchiveLocked(), s.closeFiles())
}

func (s *Store) closeFiles() error {
	var err error
	if s.log != nil {
		err = s.log.Close()
	}
	return errors.Join(err, s.witness.close(), s.directoryLock.Close())
}
