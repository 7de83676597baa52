package store

import (
	"errors"
	"fmt"
	"math"
	"syscall"
)

const (
	// The log may take one part in logSpaceDivisor of its own size and the free space. The rest is for the checkpoint
	// that frees it, which first writes a copy of one segment, and 41 bytes for each new coin, which took 33 in the log.
	logSpaceDivisor = 3
	// minLogBudget keeps a full disk from causing continuous checkpoints.
	minLogBudget = 2 << 20
	// minSpareMegabytes holds half of minLogBudget, the log of one range of a catch-up, and a checkpoint's copy of one segment.
	minSpareMegabytes = 10
	// spaceCheckBytes is how much the log grows between two measurements of the free space.
	spaceCheckBytes = 256 << 10
)

// explainFullDisk adds the smallest size of a data disk to err if that is ENOSPC.
func explainFullDisk(err error) error {
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return fmt.Errorf("%w; the data disk needs %d bytes for each coin and at least %d MB more", err, bytesPerCoin, minSpareMegabytes)
}

// measureLogBudget follows a flush or a checkpoint. The caller holds flushMutex.
func (s *Store) measureLogBudget() {
	s.nextSpaceCheck = s.durable.position + spaceCheckBytes
	// After an error the last budget stays. The next write reports whatever is wrong with the disk.
	if space, err := s.options.FS.GetSpace(s.options.DataDirectory); err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.logBudget = max(space.AvailableBytes/logSpaceDivisor+int64(s.durable.position-s.checkpointPosition)/logSpaceDivisor, minLogBudget)
	}
}

// getLogBudget returns the size that the log can reach and still leave space for a checkpoint. The caller holds mutex.
func (s *Store) getLogBudget() int64 {
	if s.logBudget == 0 {
		return math.MaxInt64
	}
	return s.logBudget
}

// AdmitAdoptions reports whether the disk has space to log the adoption of newCount coins after that of pendingCount.
// If not, a due checkpoint becomes urgent. With nothing pending, it returns false only while a checkpoint is due.
func (s *Store) AdmitAdoptions(pendingCount, newCount int) bool {
	size, limit := s.getLogSize()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if size+int64(pendingCount+newCount)*int64(adoptionEntrySize) <= s.getLogBudget() || pendingCount == 0 && size < limit {
		return true
	}
	s.isCheckpointAwaited = s.isCheckpointAwaited || size >= limit
	return false
}

// IsCheckpointUrgent reports whether the log has used up its share of the disk, or AdmitAdoptions waits for a checkpoint.
func (s *Store) IsCheckpointUrgent() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isCheckpointAwaited || int64(s.Position()-s.checkpointPosition) >= s.getLogBudget()
}
