package store

import (
	"errors"
	"fmt"
	"io/fs"
)

// Snapshot writes a durable copy of the store, with every change made before the
// call, to the directory destination, which must be missing or empty. Puts and
// flushes continue meanwhile; a Checkpoint waits. The copy holds ANs and is secret.
//
// It returns [ErrNoSpace] unless the copy fits beside the space that the store needs to
// keep running. After any error it has removed what it wrote. A copy that a crash
// interrupted has no manifest, and Restore refuses it.
//
// It reads the copy back, and returns [ErrDamaged] if a file is corrupt or missing. The next
// Checkpoint is then due, and replaces all files from memory.
func (s *Store) Snapshot(destination string) error {
	s.lockFiles()
	defer s.checkpointMutex.Unlock()
	if err := s.snapshotLocked(destination); err != nil {
		return fmt.Errorf("snapshot store %s: %w", s.options.DataDirectory, err)
	}
	return nil
}

func (s *Store) snapshotLocked(destination string) (err error) {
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
	plan, err := s.planSnapshot(destination)
	if err == nil {
		err = plan.run(destination)
	}
	// A missing destination says nothing about the store's files.
	if _, listErr := fileSystem.List(destination); isDamage(err) && listErr == nil {
		s.requestRewrite()
		return markDamaged(err)
	}
	return err
}

func (s *Store) planSnapshot(destination string) (*copyPlan, error) {
	s.flushMutex.Lock()
	_, _, err := s.flushLocked()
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
	plan.verify = func() error { return s.verifyCopy(destination, plan.manifest, end) }
	own, ownErr := s.options.FS.GetSpace(s.options.DataDirectory)
	target, err := s.options.FS.GetSpace(destination)
	// Device numbers would not do: subvolumes with different ones share their free space.
	if own.TotalBytes == target.TotalBytes {
		plan.reservedBytes = s.computeGrowthBytes(plan)
	}
	return plan, errors.Join(ownErr, err)
}

// computeGrowthBytes returns by how much the files of plan can grow without a new coin: the log
// up to twice its limit, the segments until every coin has an AN, and the segment being replaced.
func (s *Store) computeGrowthBytes(plan *copyPlan) int64 {
	logSize, logLimit := s.getLogSize()
	peakSize := int64(s.GetCounts().Coins+segmentSize)*bytesPerCoin + max(2*logLimit, logSize)
	return max(peakSize-sumSizes(plan.sizes), segmentSize*bytesPerCoin)
}
