package servers

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/verify/bench/workload"
)

// runEvent carries out event if it concerns this server. applyFaults must follow.
func (s *supervisor) runEvent(event workload.Event) error {
	fault := s.plan.Workload.Faults[event.FaultIndex]
	if event.Step == workload.StepSnapshot {
		return s.takeSnapshot(event.FaultIndex)
	}
	if !slices.Contains(fault.Servers, s.Index) {
		return nil
	}
	s.isActive[event.FaultIndex] = event.Step == workload.StepBegin
	if event.Step == workload.StepEnd || !fault.KillsServers() {
		return nil
	}
	s.killProcess()
	if fault.LosesData() {
		s.hasLostData, s.readRate = true, fault.ReadRate
	}
	switch fault.Kind {
	case workload.Reboot:
		return os.RemoveAll(s.runtimeDirectory)
	case workload.Wipe:
		return os.RemoveAll(s.GetDataDirectory())
	case workload.RestoreSnapshot:
		// A role that was replaced after the snapshot restores an empty directory.
		snapshot := s.getSnapshotDirectory(event.FaultIndex)
		return errors.Join(s.syncing.Wait(), os.MkdirAll(snapshot, 0o700), os.RemoveAll(s.GetDataDirectory()),
			syncSnapshot(snapshot, !s.plan.IsRestoreWarm), os.Rename(snapshot, s.GetDataDirectory()))
	default:
		return nil
	}
}

// applyFaults brings the process to the state that the active faults prescribe.
func (s *supervisor) applyFaults() (err error) {
	next, isPaused := conditions{ProfilePath: s.profilePath, ReadRate: s.readRate}, false
	for index, fault := range s.plan.Workload.Faults {
		if !s.isActive[index] {
			continue
		}
		if fault.KillsServers() {
			return nil
		}
		isPaused = isPaused || fault.Kind == workload.Pause
		next.SyncDelay += fault.Delay.Duration()
		next.ClockSkew += fault.Skew.Duration()
		if fault.Kind == workload.Partition {
			next.IsPartitioned = true
			next.UnreachablePeers |= ^quorum.Set(fault.GetServerMask())
		}
	}
	if s.current == nil {
		config := childConfig{
			Plan: *s.plan, Index: s.Index, DataDirectory: s.GetDataDirectory(), RuntimeDirectory: s.runtimeDirectory,
			ListenHost: s.ListenHost, Conditions: next,
		}
		if s.current, err = startProcess(config, s.ThreadCount, s.Niceness, s.logFile, s.fail); err != nil {
			return err
		}
		s.current.isAfterDataLoss, s.hasLostData = s.hasLostData, false
		s.processes = append(s.processes, s.current)
	}
	return errors.Join(s.current.setConditions(next), s.current.setPaused(isPaused))
}

func (s *supervisor) killProcess() {
	if s.current != nil {
		s.current.kill()
		s.current = nil
	}
}

func (s *supervisor) getSnapshotDirectory(faultIndex int) string {
	return filepath.Join(s.getRoleDirectory(), fmt.Sprint("snapshot-", faultIndex))
}

// takeSnapshot copies the data directory for a fault, with the server frozen, as a disk snapshot would.
// The sync of the copy continues in s.syncing.
func (s *supervisor) takeSnapshot(faultIndex int) (err error) {
	if !slices.Contains(s.plan.Workload.Faults[faultIndex].Servers, s.Index) {
		return nil
	}
	if p := s.current; p != nil && !p.isPaused {
		if err := p.setPaused(true); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, p.setPaused(false)) }()
	}
	directory := s.getSnapshotDirectory(faultIndex)
	if err := errors.Join(os.RemoveAll(directory), copyDataDirectory(s.GetDataDirectory(), directory)); err != nil {
		return err
	}
	s.syncing.Go(func() error { return syncSnapshot(directory, false) })
	return nil
}
