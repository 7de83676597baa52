package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"example.com/lodestone/internal/vfs"
)

// ErrSnapshotTooSlow means that a checkpoint could not wait any longer, and replaced the files that a snapshot was copying.
var ErrSnapshotTooSlow = errors.New("the destination was too slow, and a checkpoint replaced the files to copy")

// Snapshot writes a durable copy of the store, with every change made before the
// call, to the directory destination, which must be missing or empty. The copy holds ANs and is secret.
//
// It holds no lock and no file of the store while it uses destination, which may stall. A Checkpoint waits
// for it only until the log has 1.5 times its limit; Snapshot may then return [ErrSnapshotTooSlow].
//
// It returns [ErrNoSpace] unless the copy fits beside the space that the store needs to
// keep running. After any error it has removed what it wrote. A copy that a crash
// interrupted has no manifest, and Restore refuses it.
//
// It reads the copy back, and returns [ErrDamaged] if a file is corrupt or missing. The next
// Checkpoint is then due, and replaces all files from memory.
func (s *Store) Snapshot(destination string) error { return s.SnapshotWithFiles(destination, nil) }

// SnapshotWithFiles is [Store.Snapshot] for a copy that is complete only with extraFiles, which maps names to contents.
func (s *Store) SnapshotWithFiles(destination string, extraFiles map[string][]byte) error {
	if err := s.writeSnapshot(destination, extraFiles); err != nil {
		return fmt.Errorf("snapshot store %s: %w", s.options.DataDirectory, err)
	}
	return nil
}

func (s *Store) writeSnapshot(destination string, extraFiles map[string][]byte) (err error) {
	fileSystem := s.options.FS
	if err = checkEmpty(fileSystem, destination); errors.Is(err, fs.ErrNotExist) {
		defer func() {
			if err != nil {
				_ = fileSystem.Remove(destination) // err already names the cause.
			}
		}()
	} else if err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(destination); err != nil {
		return err
	}
	target, err := fileSystem.GetSpace(destination)
	if err != nil {
		return err
	}
	s.lockFiles()
	s.snapshotCount.Add(1)
	defer s.snapshotCount.Add(-1)
	checkpointCount := s.checkpointCount
	plan, err := s.planSnapshot(destination, target)
	s.checkpointMutex.Unlock()
	if err == nil {
		plan.extraFiles = extraFiles
		err = plan.run(destination)
	}
	// A missing destination says nothing about the store's files.
	if _, listErr := fileSystem.List(destination); !isDamage(err) || listErr != nil {
		return err
	}
	s.lockFiles()
	defer s.checkpointMutex.Unlock()
	if s.checkpointCount != checkpointCount {
		return ErrSnapshotTooSlow
	}
	s.requestRewrite()
	return markDamaged(err)
}

// planSnapshot does no I/O on destination, whose file system is target. The caller holds checkpointMutex.
func (s *Store) planSnapshot(destination string, target vfs.Space) (*copyPlan, error) {
	s.flushMutex.Lock()
	_, err := s.flushLocked()
	logSize, end := s.log.Size(), s.durable
	s.flushMutex.Unlock()
	if err != nil {
		return nil, err
	}
	plan, err := planCopy(s.options.FS, s.options.DataDirectory)
	if err != nil {
		return nil, err
	}
	plan.sizes[formatFileName(logPrefix, s.logSequence)] = logSize
	plan.end = end
	expected := s.describeFiles(plan.manifest, end)
	plan.verify = func() error { return expected.verify(plan.fileSystem, destination) }
	own, err := s.options.FS.GetSpace(s.options.DataDirectory)
	// Device numbers would not do: subvolumes with different ones share their free space.
	if own.TotalBytes == target.TotalBytes {
		plan.reservedBytes = s.computeGrowthBytes(plan)
	}
	return plan, err
}

// lockFilesAfterSnapshots is lockFiles, once no Snapshot runs, the log has 1.5 times its limit or the checkpoint is urgent.
// It holds no lock after an error of ctx.
func (s *Store) lockFilesAfterSnapshots(ctx context.Context) error {
	for {
		s.lockFiles()
		if size, limit := s.getLogSize(); s.snapshotCount.Load() == 0 || size >= limit+limit/2 || s.IsCheckpointUrgent() {
			return nil
		}
		s.checkpointMutex.Unlock()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(busyPollInterval):
		}
	}
}

// computeGrowthBytes returns by how much the files of plan can grow without a new coin: the log
// up to twice its limit, the segments until every coin has an AN, and the segment being replaced.
// The log grows further only into free space.
func (s *Store) computeGrowthBytes(plan *copyPlan) int64 {
	logSize, logLimit := s.getLogSize()
	peakSize := int64(s.GetCounts().Coins+segmentSize)*bytesPerCoin + max(2*logLimit, logSize)
	return max(peakSize-sumSizes(plan.sizes), segmentSize*bytesPerCoin)
}
