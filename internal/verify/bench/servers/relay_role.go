package servers

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/workload"
)

// relaySupervisor is the control.Worker of a relay role.
type relaySupervisor struct {
	Options
	plan    *control.Plan
	logFile *os.File
	fail    func(error)

	// current is nil while the relay is down. processes holds those of this repetition.
	current   *process
	processes []*process
	// isActive marks the faults in effect, by index.
	isActive []bool
	result   control.Result
}

// RunRelayRole runs one relay role for the coordinator at address. It stores no data.
func RunRelayRole(ctx context.Context, address string, options Options) error {
	role := control.Role{Kind: control.KindRelay, Index: options.Index}
	newWorker := func(_ context.Context, plan *control.Plan, fail func(error)) (_ control.Worker, err error) {
		s := &relaySupervisor{Options: options, plan: plan, fail: fail}
		s.isActive, s.result.Relay = make([]bool, len(plan.Workload.Faults)), new(control.RelayResult)
		s.logFile, err = os.Create(filepath.Join(s.OutputDirectory, role.String()+".log"))
		return s, err
	}
	return control.RunRole(ctx, address, role, newWorker)
}

func (s *relaySupervisor) RunPhase(ctx context.Context, phase control.Phase, start time.Time) (*control.Result, error) {
	switch phase.Name {
	case control.PhaseServe, control.PhaseReplace:
		if err := s.applyFaults(); err != nil {
			return nil, err
		}
		return nil, s.current.waitUntilServing(ctx, s.logFile)
	case control.PhaseLoad:
		return nil, s.runLoad(ctx, start)
	case control.PhaseReport:
		clear(s.isActive)
		return new(s.result), s.applyFaults()
	default:
		return nil, nil
	}
}

func (s *relaySupervisor) Close() {
	s.killProcess()
	_ = s.logFile.Close()
}

func (s *relaySupervisor) killProcess() {
	if s.current != nil {
		s.current.kill()
		s.current = nil
	}
}

// runLoad applies the faults, and measures the timed load.
func (s *relaySupervisor) runLoad(ctx context.Context, start time.Time) error {
	if err := control.SleepUntil(ctx, start); err != nil {
		return err
	}
	w, counts := &s.plan.Workload, new(control.RelayResult)
	baseline, _ := s.current.getStatus()
	s.processes, s.result = []*process{s.current}, control.Result{Relay: counts}
	loadEnd := workload.Event{At: w.Duration.Duration(), FaultIndex: -1}
	events := append(w.GetEvents(), loadEnd)
	slices.SortStableFunc(events, func(a, b workload.Event) int { return int(a.At - b.At) })
	for _, event := range events {
		if err := control.SleepUntil(ctx, start.Add(event.At)); err != nil {
			return err
		}
		if event == loadEnd {
			s.measureLoad(baseline)
			continue
		}
		isRelayFault := w.Faults[event.FaultIndex].IsRelayFault()
		if isRelayFault && !w.IsRelaySelected(event.FaultIndex, s.Index) {
			continue
		}
		s.isActive[event.FaultIndex] = event.Step == workload.StepBegin
		if isRelayFault && event.Step == workload.StepBegin {
			counts.FaultCount++
		}
		if err := s.applyFaults(); err != nil {
			return err
		}
	}
	return nil
}

// measureLoad sets result to the totals of all processes since baseline.
func (s *relaySupervisor) measureLoad(baseline childStatus) {
	for _, p := range s.processes {
		status, _ := p.getStatus()
		s.result.CPUTime += status.Usage.CPUTime - baseline.Usage.CPUTime
		s.result.PeakRSSBytes = max(s.result.PeakRSSBytes, status.Usage.PeakRSSBytes)
		s.result.Relay.Polls += status.Relay.Polls - baseline.Relay.Polls
		s.result.Relay.ForwardedFixes += status.Relay.ForwardedFixes - baseline.Relay.ForwardedFixes
		baseline = childStatus{}
	}
}

// applyFaults brings the process to the state that the active faults prescribe.
func (s *relaySupervisor) applyFaults() (err error) {
	var next conditions
	isPaused := false
	for index, fault := range s.plan.Workload.Faults {
		switch partitioned := quorum.Set(fault.GetServerMask()); {
		case !s.isActive[index]:
		case fault.Kind == workload.KillRelays:
			s.killProcess()
			return nil
		case fault.Kind == workload.PauseRelays:
			isPaused = true
		case fault.Kind == workload.Partition && partitioned.Has(workload.GetRelayServer(s.Index)):
			next.IsPartitioned = true
			next.UnreachablePeers |= ^partitioned
		case fault.Kind == workload.Partition:
			next.UnreachablePeers |= partitioned
		}
	}
	if s.current == nil {
		config := childConfig{Plan: *s.plan, Index: s.Index, ListenHost: s.ListenHost, Conditions: next, IsRelay: true}
		s.current, err = startProcess(config, s.ThreadCount, s.Niceness, s.logFile, s.fail)
		if err != nil {
			return err
		}
		s.processes = append(s.processes, s.current)
	}
	return errors.Join(s.current.setConditions(next), s.current.setPaused(isPaused))
}
