package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestone/internal/wal"
)

const (
	minDefaultCheckpointLogBytes = 8 << 20
	maxDefaultCheckpointLogBytes = 256 << 20
	bytesPerCoin                 = 41
	// checkpointBytesPerSecond limits a checkpoint's writes unless it is overdue.
	checkpointBytesPerSecond = 64 << 20
	busyPollInterval         = 100 * time.Millisecond
	// maxCheckpointPause bounds one checkpoint's pauses, since a snapshot waits for its end.
	maxCheckpointPause = time.Minute
)

// NeedsCheckpoint reports whether the log has reached Options.CheckpointLogBytes, or a Snapshot has found damaged files.
func (s *Store) NeedsCheckpoint() bool {
	size, limit := s.getLogSize()
	return size >= limit || s.isRewriteRequested.Load()
}

func (s *Store) getLogSize() (size, limit int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limit = s.options.CheckpointLogBytes
	if limit <= 0 {
		limit = min(max(int64(s.counts.Coins)*bytesPerCoin, minDefaultCheckpointLogBytes), maxDefaultCheckpointLogBytes)
	}
	return int64(s.Position() - s.checkpointPosition), min(limit, s.getLogBudget()/2)
}

// isCheckpointOverdue reports whether the log has reached both twice its limit and half the size of the table.
// Until then, a longer replay after a crash costs less than rewriting the whole table at the disk's full speed.
func (s *Store) isCheckpointOverdue() bool {
	size, limit := s.getLogSize()
	return size >= max(2*limit, int64(s.GetCounts().Coins)*bytesPerCoin/2)
}

// Checkpoint starts a new log file, rewrites the changed segment files one at a
// time, and removes the older logs. It may run during any other call. It flushes
// before it writes a segment, so no file is ever ahead of the witness.
//
// An error, including that of ctx, loses nothing: the older logs remain, and a
// later call continues with the segments that are still changed.
func (s *Store) Checkpoint(ctx context.Context) error {
	if err := s.lockFilesAfterSnapshots(ctx); err != nil {
		return err
	}
	defer s.checkpointMutex.Unlock()
	next, err := s.rotateLog()
	if err == nil {
		err = s.writeCheckpoint(ctx, next, s.options.Parallelism > 1)
	}
	if err != nil {
		return fmt.Errorf("checkpoint store %s: %w", s.options.DataDirectory, explainFullDisk(err))
	}
	return nil
}

// writeCheckpoint saves the dirty segments, then next, the result of rotateLog.
func (s *Store) writeCheckpoint(ctx context.Context, next *manifest, isRateLimited bool) (err error) {
	s.checkpointCount++
	if err := s.finishArchiveLocked(); err != nil {
		return err
	}
	if err := s.removeArchiveIfSpaceIsLow(); err != nil {
		return err
	}
	var buffer []byte
	var pause time.Duration
	for index, source := range s.table.getSegments() {
		if source == nil {
			continue
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if buffer, err = s.saveSegment(index, source, buffer); err != nil {
			return err
		}
		next.segments = append(next.segments, segmentReference{index: index, checksum: source.fileChecksum})
		if isRateLimited {
			s.throttleCheckpoint(ctx, len(buffer), &pause)
		}
	}
	if err := next.write(s.options.FS, s.options.DataDirectory); err != nil {
		return err
	}
	s.isRewriteRequested.Store(false)
	names, err := s.options.FS.List(s.options.DataDirectory)
	if err == nil {
		err = removeUnusedFiles(s.options.FS, s.options.DataDirectory, names, next)
	}
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	s.mutex.Lock()
	s.checkpointPosition, s.isCheckpointAwaited = next.start.position, false
	s.mutex.Unlock()
	s.measureLogBudget()
	return err
}

// throttleCheckpoint sleeps after a write of byteCount bytes, and then while Options.IsBusy,
// which it adds to pause. It returns at once if the checkpoint is overdue
// or urgent, or a recovery waits for BeginArchive, which waits for the checkpoint.
func (s *Store) throttleCheckpoint(ctx context.Context, byteCount int, pause *time.Duration) {
	for delay := time.Duration(byteCount) * time.Second / checkpointBytesPerSecond; ctx.Err() == nil; delay = busyPollInterval {
		if s.isCheckpointOverdue() || s.IsCheckpointUrgent() || s.IsArchiveRequested() {
			return
		}
		if time.Sleep(delay); *pause >= maxCheckpointPause || s.options.IsBusy == nil || !s.options.IsBusy() {
			return
		}
		*pause += busyPollInterval
	}
}

// rotateLog flushes, switches to a new log file, and returns a manifest, without
// segments, that starts there. Other flushes continue while it creates the file.
func (s *Store) rotateLog() (*manifest, error) {
	if _, err := s.flush(); err != nil {
		return nil, err
	}
	next := &manifest{fleet: s.options.Fleet, server: s.options.Server, firstLogSequence: s.logSequence + 1}
	err := s.switchLog(func() (err error) {
		next.properties, err = s.flushLocked()
		next.start = s.durable
		return err
	})
	return next, err
}

// switchLog creates the next log file. Under flushMutex, it calls finishPrevious and makes later flushes use the new file.
func (s *Store) switchLog(finishPrevious func() error) error {
	nextLog, err := wal.Create(s.options.FS, s.options.getLogPath(s.logSequence+1))
	if err != nil {
		return err
	}
	s.logSequence++
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if err = finishPrevious(); s.log != nil {
		err = errors.Join(err, s.log.Close())
	}
	s.log = nextLog
	return err
}

// saveSegment rewrites the file of source if it is dirty, and returns what it
// wrote, in buffer. It holds the segment's mutex for one block at a time, so the blocks are
// from different positions; replay makes them consistent.
func (s *Store) saveSegment(index int, source *segment, buffer []byte) ([]byte, error) {
	source.lock()
	wasDirty, blockCount := source.isDirty, len(source.blocks)
	source.isDirty = false
	source.mutex.Unlock()
	if !wasDirty {
		return buffer[:0], nil
	}
	content := beginSegmentFile(buffer, index, blockCount)
	for blockIndex := range blockCount {
		source.lock()
		content = source.appendBlock(content, index, blockIndex)
		source.mutex.Unlock()
	}
	end, err := s.flush()
	if err == nil {
		content, err = writeSegmentFile(&s.options, index, content, end)
	}
	if err != nil {
		source.lock()
		source.isDirty = true
		source.mutex.Unlock()
		return nil, err
	}
	source.fileChecksum = getEnvelopeChecksum(content)
	return content, nil
}
