package servers

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/verify/bench/control"
)

const (
	servingTimeout = 10 * time.Minute
	// DefaultRuntimeRoot is in memory, as a server's own runtime directory is.
	DefaultRuntimeRoot = "/dev/shm"
)

// Options describes the local side of one server role.
type Options struct {
	Index int
	// Directory gets a subdirectory with the data and the snapshots, which the role removes at its end.
	Directory string
	// OutputDirectory receives the server's log and CPU profiles.
	OutputDirectory string
	// RuntimeRoot gets the server's runtime directory, which the role removes at its end.
	RuntimeRoot string
	ListenHost  string
	// ThreadCount is the server's GOMAXPROCS, or 0 for all cores.
	ThreadCount int
	// Niceness is added to the server's nice value.
	Niceness int
	// SeedCacheDirectory, if not empty, keeps the seeded data for later runs. It must share a file system with Directory.
	SeedCacheDirectory string
	// IsSeeded means that the caller has seeded GetDataDirectory.
	IsSeeded bool
}

func (o Options) getRoleDirectory() string {
	return filepath.Join(o.Directory, fmt.Sprint("server-", o.Index))
}

// GetDataDirectory returns the server's data directory.
func (o Options) GetDataDirectory() string { return filepath.Join(o.getRoleDirectory(), "data") }

// RemoveData removes the server's data directory and snapshots, if there are any.
func (o Options) RemoveData() error { return os.RemoveAll(o.getRoleDirectory()) }

// supervisor is the control.Worker of a server role.
type supervisor struct {
	Options
	plan             *control.Plan
	runtimeDirectory string
	logFile          *os.File
	fail             func(error)
	// exchange is nil outside of seeding.
	exchange *tagExchange
	syncing  errgroup.Group

	// current is nil while the server is down. processes holds those of this repetition.
	current   *process
	processes []*process
	// isActive marks the faults in effect, by index.
	isActive    []bool
	hasLostData bool
	profilePath string
	// readRate is that of the repetition's latest loss of data.
	readRate float64

	baseline childStatus
	// atLoadEnd is the result of sumStatus at the end of the timed load.
	atLoadEnd childStatus
	// idleCounts is the result of control.PhaseIdle.
	idleCounts control.Counts
}

// RunRole runs one server role for the coordinator at address.
func RunRole(ctx context.Context, address string, options Options) error {
	role := control.Role{Kind: control.KindServer, Index: options.Index}
	return control.RunRole(ctx, address, role, func(_ context.Context, plan *control.Plan, fail func(error)) (control.Worker, error) {
		var err error
		s := &supervisor{Options: options, plan: plan, fail: fail, isActive: make([]bool, len(plan.Workload.Faults))}
		if s.runtimeDirectory, err = os.MkdirTemp(s.RuntimeRoot, "lodestone-bench-"); err != nil {
			return nil, err
		}
		s.logFile, err = os.Create(filepath.Join(s.OutputDirectory, role.String()+".log"))
		return s, err
	})
}

func (s *supervisor) RunPhase(ctx context.Context, phase control.Phase, start time.Time) (*control.Result, error) {
	switch phase.Name {
	case control.PhaseSeed:
		return nil, s.seed(ctx)
	case control.PhaseServe:
		return nil, s.serve(ctx)
	case control.PhaseReplace:
		return nil, s.applyFaults()
	case control.PhaseSnapshot:
		return nil, s.takeSnapshot(phase.Segment.FaultIndex)
	case control.PhaseIdle:
		return nil, s.measureIdleTraffic(ctx)
	case control.PhaseReady:
		return nil, s.syncing.Wait()
	case control.PhaseLoad:
		return nil, s.runLoad(ctx, phase.Repetition, start)
	case control.PhaseReport:
		clear(s.isActive)
		s.readRate = 0
		return s.buildResult(start), s.applyFaults()
	default:
		return nil, nil
	}
}

func (s *supervisor) Close() {
	s.endSeeding()
	s.killProcess()
	_ = s.syncing.Wait()
	_ = s.logFile.Close()
	_ = os.RemoveAll(s.runtimeDirectory)
	_ = s.RemoveData()
}

// seed writes the data directory. The role's share of the tags stays available
// to the other roles until endSeeding, even if its own data came from the cache.
func (s *supervisor) seed(ctx context.Context) (err error) {
	if s.IsSeeded {
		return nil
	}
	if err := s.RemoveData(); err != nil {
		return err
	}
	if s.exchange, err = startTagExchange(s.plan, s.Index, s.ListenHost); err != nil {
		return err
	}
	write := func(directory string) error { return s.exchange.writeStore(ctx, directory) }
	if s.SeedCacheDirectory == "" {
		return write(s.GetDataDirectory())
	}
	return copyFromCache(filepath.Join(s.SeedCacheDirectory, s.exchange.computeKey(s.Index)), s.GetDataDirectory(), write)
}

// serve starts the server. A role that has missed the seed phase first computes all tags itself.
func (s *supervisor) serve(ctx context.Context) error {
	if !s.IsSeeded && s.exchange == nil {
		description, err := s.plan.GetFleet()
		if err := errors.Join(err, s.RemoveData()); err != nil {
			return err
		}
		if err := Seed(&s.plan.Workload, description.ID, map[int]string{s.Index: s.GetDataDirectory()}); err != nil {
			return err
		}
	}
	s.endSeeding()
	if err := s.applyFaults(); err != nil {
		return err
	}
	return s.current.waitUntilServing(ctx, s.logFile)
}

// endSeeding frees the status port and the memory of the tags for the server.
func (s *supervisor) endSeeding() {
	if s.exchange != nil {
		s.exchange.close()
		s.exchange = nil
		debug.FreeOSMemory()
	}
}

func (p *process) waitUntilServing(ctx context.Context, logFile *os.File) error {
	for deadline := time.Now().Add(servingTimeout); time.Now().Before(deadline); {
		if status, _ := p.getStatus(); status.IsServing {
			return nil
		}
		if err := control.SleepUntil(ctx, time.Now().Add(startupStatusInterval)); err != nil {
			return err
		}
	}
	return fmt.Errorf("the process does not serve after %v; see %s", servingTimeout, logFile.Name())
}

// measureIdleTraffic counts the hosts' packets for Plan.GetPollSpread.
func (s *supervisor) measureIdleTraffic(ctx context.Context) error {
	countPackets := func() int64 {
		status, _ := s.current.getStatus()
		traffic := status.HostTraffic
		return int64(traffic.Datagrams + traffic.StreamRequests + traffic.StreamReplies)
	}
	if err := control.SleepUntil(ctx, time.Now().Add(control.SettleDuration)); err != nil {
		return err
	}
	w := &s.plan.Workload
	startCount, duration := countPackets(), s.plan.GetPollSpread()
	err := control.SleepUntil(ctx, time.Now().Add(duration))
	// Each server stands for its share of the wallets' time, so that the sums over the servers give the right ratio.
	walletHours := float64(w.Wallets) * duration.Hours() / fleet.ServerCount
	s.idleCounts = control.Counts{IdlePackets: countPackets() - startCount, IdleWalletHours: walletHours}
	return err
}

// runLoad runs the schedule of one repetition.
func (s *supervisor) runLoad(ctx context.Context, repetition int, start time.Time) error {
	type action struct {
		at  time.Duration
		run func() error
	}
	actions := []action{
		{0, func() error {
			s.processes = []*process{s.current}
			s.baseline, _ = s.current.getStatus()
			return nil
		}},
		{s.plan.Workload.Duration.Duration(), func() error {
			s.atLoadEnd = s.sumStatus()
			return nil
		}},
	}
	for _, event := range s.plan.Workload.GetEvents() {
		actions = append(actions, action{event.At, func() error { return s.runEvent(event) }})
	}
	if slices.Contains(s.plan.ProfiledServers, s.Index) {
		from, to := s.plan.GetProfileWindow()
		path := filepath.Join(s.OutputDirectory, fmt.Sprintf("server-%d-run-%d.prof", s.Index, repetition))
		actions = append(actions, action{from, func() error { s.profilePath = path; return nil }}, action{to, func() error { s.profilePath = ""; return nil }})
	}
	slices.SortStableFunc(actions, func(a, b action) int { return int(a.at - b.at) })
	for position, next := range actions {
		if err := control.SleepUntil(ctx, start.Add(next.at)); err != nil {
			return err
		}
		if err := next.run(); err != nil {
			return err
		}
		// Simultaneous faults take effect together.
		if position == len(actions)-1 || actions[position+1].at > next.at {
			if err := s.applyFaults(); err != nil {
				return err
			}
		}
	}
	return nil
}

// sumStatus returns the totals of all processes since the start of the load.
func (s *supervisor) sumStatus() (total childStatus) {
	for _, p := range s.processes {
		status, _ := p.getStatus()
		total.Usage.CPUTime += status.Usage.CPUTime
		total.Usage.PeakRSSBytes = max(total.Usage.PeakRSSBytes, status.Usage.PeakRSSBytes)
		addCounters(&total.Counters, status.Counters, 1)
		addCounters(&total.HostTraffic, status.HostTraffic, 1)
	}
	total.Usage.CPUTime -= s.baseline.Usage.CPUTime
	addCounters(&total.Counters, s.baseline.Counters, -1)
	addCounters(&total.HostTraffic, s.baseline.HostTraffic, -1)
	return total
}

// addCounters adds sign times each counter of term to total.
func addCounters[T server.Counters | hostTraffic](total *T, term T, sign int64) {
	var add func(total, term reflect.Value)
	add = func(total, term reflect.Value) {
		switch total.Kind() {
		case reflect.Struct:
			for index := range total.NumField() {
				add(total.Field(index), term.Field(index))
			}
		case reflect.Array:
			for index := range total.Len() {
				add(total.Index(index), term.Index(index))
			}
		case reflect.Uint64:
			total.SetUint(total.Uint() + uint64(sign)*term.Uint())
		default:
		}
	}
	add(reflect.ValueOf(total).Elem(), reflect.ValueOf(term))
}

func (s *supervisor) buildResult(start time.Time) *control.Result {
	total := s.sumStatus()
	result := &control.ServerResult{DiskBytes: measureDirectory(s.GetDataDirectory()), Counters: total.Counters}
	traffic, counts := s.atLoadEnd.HostTraffic, s.idleCounts
	counts.Datagrams, counts.StreamMessages = int64(traffic.Datagrams), int64(traffic.StreamReplies)
	counts.NATDrops = int64(traffic.NATDrops)
	result.HostCounts = counts
	for _, p := range s.processes {
		result.Installs = append(result.Installs, p.takeInstalls(start)...)
	}
	for _, p := range s.processes[1:] {
		processStart := control.ProcessStart{At: p.startedAt.Sub(start), IsAfterDataLoss: p.isAfterDataLoss}
		status, servingAt := p.getStatus()
		if !servingAt.IsZero() {
			processStart.ServingAt = servingAt.Sub(start)
		}
		if !status.LoadedAt.IsZero() {
			processStart.LoadedAt = processStart.At + status.LoadedAt.Sub(p.startedAt)
		}
		result.Starts = append(result.Starts, processStart)
	}
	return &control.Result{CPUTime: s.atLoadEnd.Usage.CPUTime, PeakRSSBytes: total.Usage.PeakRSSBytes, Server: result}
}
