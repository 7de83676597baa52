// Package hosts runs the hosts of a benchmark, and is the HTTP client of their accounts.
//
// A host is a process of `lodestone wallet serve`, without any hook. The benchmark's executable contains that
// command, and runs it when its name is [ProgramName], so that a run needs one file and tests one build.
// The servers apply the workload's network to a host's packets.
//
// kill_wallets sends SIGKILL to its fraction of the hosts, rounded up. Their unsynced writes survive in the
// page cache.
package hosts

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/workload"
)

// Options describes the local side of one host role.
type Options struct {
	Index int
	// Directory gets the host's directory, which the role removes at its end.
	Directory string
	// OutputDirectory receives the host's log.
	OutputDirectory string
	// ListenHost, if not empty, replaces the host of the plan's address for binding.
	ListenHost string
	// ThreadCount, unless it is 0, is the GOMAXPROCS of the host.
	ThreadCount int
}

// supervisor is the control.Worker of a host role.
type supervisor struct {
	Options
	ctx       context.Context
	fail      func(error)
	plan      *control.Plan
	client    *Client
	directory string
	logFile   *os.File

	// current is nil while the host is down. processes holds all of the run.
	current   *process
	processes []*process
	// cpuTime and killCount cover the latest timed load.
	cpuTime   time.Duration
	killCount int
}

// RunRole runs one host role for the coordinator at address.
func RunRole(ctx context.Context, address string, options Options) error {
	role := control.Role{Kind: control.KindHost, Index: options.Index}
	newWorker := func(ctx context.Context, plan *control.Plan, fail func(error)) (_ control.Worker, err error) {
		s := &supervisor{Options: options, ctx: ctx, fail: fail, plan: plan}
		s.directory = filepath.Join(options.Directory, role.String())
		if s.client, err = NewClient(plan, 1); err != nil {
			return nil, err
		}
		s.logFile, err = os.Create(filepath.Join(options.OutputDirectory, role.String()+".log"))
		return s, err
	}
	return control.RunRole(ctx, address, role, newWorker)
}

func (s *supervisor) RunPhase(ctx context.Context, phase control.Phase, start time.Time) (*control.Result, error) {
	switch phase.Name {
	case control.PhaseSeed:
		err := errors.Join(os.RemoveAll(s.directory), seedDirectory(ctx, s.plan, s.Index, s.directory))
		if err != nil {
			return nil, fmt.Errorf("seed %s: %w", s.directory, err)
		}
		return nil, writeCredentials(&s.plan.Workload, s.directory)
	case control.PhaseStartHosts:
		if err := s.startProcess(); err != nil {
			return nil, err
		}
		return nil, s.current.waitUntilServing(ctx)
	case control.PhaseLoad:
		return nil, s.runLoad(ctx, start)
	case control.PhaseHeal:
		return nil, s.current.waitUntilServing(ctx)
	case control.PhaseReport:
		return s.buildResult(), nil
	default:
		return nil, nil
	}
}

func (s *supervisor) Close() {
	s.killProcess()
	_ = s.logFile.Close()
	_ = os.RemoveAll(s.directory)
}

// runLoad applies the kill_wallets faults, and measures the CPU time of the timed load.
func (s *supervisor) runLoad(ctx context.Context, start time.Time) error {
	if err := control.SleepUntil(ctx, start); err != nil {
		return err
	}
	if slices.Contains(s.plan.ProfiledHosts, s.Index) {
		go s.requestProfile(s.ctx, s.current, start)
	}
	w := &s.plan.Workload
	events := slices.DeleteFunc(w.GetEvents(), func(event workload.Event) bool {
		isKill := w.Faults[event.FaultIndex].Kind == workload.KillWallets
		return !isKill || !slices.Contains(w.ListKilledHosts(event.FaultIndex), s.Index)
	})
	loadEnd := workload.Event{At: w.Duration.Duration(), FaultIndex: -1}
	events = append(events, loadEnd)
	slices.SortStableFunc(events, func(a, b workload.Event) int { return int(a.At - b.At) })
	startCPUTime, activeCount := s.sumUsage().CPUTime, 0
	s.killCount = 0
	for _, event := range events {
		if err := control.SleepUntil(ctx, start.Add(event.At)); err != nil {
			return err
		}
		switch {
		case event == loadEnd:
			s.cpuTime = s.sumUsage().CPUTime - startCPUTime
		case event.Step == workload.StepBegin:
			activeCount++
			s.killProcess()
		default:
			activeCount--
		}
		if activeCount == 0 && s.current == nil {
			if err := s.startProcess(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *supervisor) killProcess() {
	if s.current != nil {
		s.current.kill()
		s.current = nil
		s.killCount++
	}
}

func (s *supervisor) sumUsage() (total control.Usage) {
	for _, p := range s.processes {
		usage := p.getUsage()
		total.CPUTime += usage.CPUTime
		total.PeakRSSBytes = max(total.PeakRSSBytes, usage.PeakRSSBytes)
	}
	return total
}

func (s *supervisor) buildResult() *control.Result {
	result := &control.HostResult{KillCount: s.killCount}
	for _, p := range s.processes {
		select {
		case <-p.serving:
			result.StartDurations = append(result.StartDurations, p.startDuration)
		default:
		}
	}
	return &control.Result{CPUTime: s.cpuTime, PeakRSSBytes: s.sumUsage().PeakRSSBytes, Host: result}
}
