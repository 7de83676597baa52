package wallets

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/audit"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/delay"
	"example.com/lodestone/internal/verify/bench/fracture"
	"example.com/lodestone/internal/verify/bench/hosts"
	"example.com/lodestone/internal/verify/bench/record"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/walletnet"
)

const pollInterval = 20 * time.Millisecond

// Options describes the local side of one wallet role.
type Options struct {
	Index int
	// Directory receives the wallets' log, which the role removes at its end.
	Directory string
	// OutputDirectory receives CPU profiles.
	OutputDirectory string
	// RecordDirectory receives the record, unless it is empty.
	RecordDirectory string
	Logger          *log.Logger
}

// shard is the control.Worker of a wallet role.
type shard struct {
	Options
	ctx      context.Context
	fail     func(error)
	plan     *control.Plan
	workload *workload.Workload
	members  workload.Shard
	fleet    *client.Fleet
	origin   time.Time
	// hosts is nil unless the wallets are accounts of hosts.
	hosts *hosts.Client

	// follower learns new keys. The network keeps the first addresses.
	follower *walletnet.Follower
	network  *network
	log      *entryLog
	states   *stateFile
	recorder *record.Recorder
	tracker  *fracture.Tracker
	auditor  *audit.Auditor
	ledger   *ledger
	workers  workerPool
	// A wallet's ID selects its timers.
	timers []*delay.Timers

	wallets []wallet
	// incarnationEntries gives a wallet each server's count of incarnations at its first start.
	incarnationEntries []client.Entry
	// extraWallets maps the client IDs above the wallets' to copies.
	extraWallets sync.Map
	lastClientID atomic.Uint32

	activeCount, lateRivalCount atomic.Int64
	lastReference               atomic.Uint64
	snapshots                   map[int]*fracture.Snapshot
	// measurement is replaced at the start of each timed load.
	measurement atomic.Pointer[measurement]
}

// RunRole runs one wallet role for the coordinator at address.
func RunRole(ctx context.Context, address string, options Options) error {
	// With one thread, each sync of the log would hold up the replies.
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 2))
	configureCollector()
	role := control.Role{Kind: control.KindWallets, Index: options.Index}
	return control.RunRole(ctx, address, role, func(ctx context.Context, plan *control.Plan, fail func(error)) (control.Worker, error) {
		s := &shard{Options: options, ctx: ctx, fail: fail, plan: plan, workload: &plan.Workload, origin: time.Now()}
		return s, s.open()
	})
}

func (s *shard) open() error {
	description, err := s.plan.GetFleet()
	if err != nil {
		return err
	}
	if s.fleet, err = description.BuildClientFleet(); err != nil {
		return err
	}
	s.members = workload.NewPopulation(s.workload, s.plan.ShardCount).GetShard(s.Index)
	s.wallets = make([]wallet, s.members.WalletCount)
	// An envelope can arrive as soon as the sockets are open.
	s.forEachWallet(func(index int, w *wallet) { w.initialize(s, index, uint32(index)) })
	s.lastClientID.Store(uint32(len(s.wallets)))
	s.snapshots = map[int]*fracture.Snapshot{}
	s.measurement.Store(&measurement{})
	s.ledger = newLedger(s)
	for range getCoreCount() {
		s.timers = append(s.timers, delay.NewTimers(s.ctx))
	}
	s.workers = startWorkerPool()
	if s.recorder, err = record.New(record.Options{
		Plan: s.plan, ShardIndex: s.Index, Members: &s.members, Origin: s.origin, Directory: s.RecordDirectory, Fail: s.fail,
	}); err != nil {
		return err
	}
	s.tracker = s.recorder.Tracker
	go s.recorder.Queue.Run(s.ctx)
	if s.log, err = createEntryLog(s, filepath.Join(s.Directory, fmt.Sprintf("wallets-%d.log", s.Index))); err != nil {
		return err
	}
	if s.states, err = createStateFile(s.Directory); err != nil {
		return err
	}
	if err := s.connectToHosts(); err != nil {
		return err
	}
	if s.auditor, err = audit.New(s.recorder, description); err != nil {
		return err
	}
	s.follower = walletnet.NewFollower("", description, func(successor *fleet.Fleet) error {
		return errors.Join(successor.UpdateClientFleet(s.fleet), s.auditor.SetKeys(successor))
	})
	context.AfterFunc(s.ctx, s.follower.Close)
	s.network, err = newNetwork(s, description)
	return err
}

func (s *shard) RunPhase(ctx context.Context, phase control.Phase, start time.Time) (*control.Result, error) {
	s.recorder.ObservePhase(phase, start)
	return s.runPhase(ctx, phase, start)
}

func (s *shard) runPhase(ctx context.Context, phase control.Phase, start time.Time) (*control.Result, error) {
	switch phase.Name {
	case control.PhaseServe:
		return nil, s.initializeWallets(ctx)
	case control.PhaseSnapshot:
		s.snapshots[phase.Segment.FaultIndex] = s.tracker.BeginSnapshot()
	case control.PhasePrelude:
		if s.hosts != nil {
			return nil, s.runHostPrelude(ctx, phase.Segment.Changes, phase.Progress)
		}
		return nil, s.runPrelude(ctx, phase.Segment.Changes, phase.Progress)
	case control.PhaseReady:
		return nil, s.prepareLoad(ctx)
	case control.PhaseLoad:
		return nil, s.runLoad(ctx, phase.Repetition, start)
	case control.PhaseHeal:
		return nil, s.waitUntilHealed(ctx)
	case control.PhaseAudit:
		return nil, s.runAudit(ctx, phase.Progress)
	case control.PhaseReport:
		return s.buildResult(), s.recorder.Flush(phase.Repetition == s.plan.RepeatCount)
	default:
	}
	return nil, context.Cause(ctx)
}

func (s *shard) Close() {
	s.network.sockets.close()
	s.network.connections.close()
	_ = s.auditor.Close()
	_ = s.recorder.Flush(true) // This keeps the record of an aborted run.
	s.log.remove()
}

func (s *shard) getTime() time.Duration { return time.Since(s.origin) }

func (s *shard) getSeed(wallet int) coin.Seed {
	return s.workload.DeriveWalletSeed(s.members.FirstWallet + wallet)
}

// forEachWallet calls visit for all wallets, on all cores.
func (s *shard) forEachWallet(visit func(index int, w *wallet)) {
	runInParallel(len(s.wallets), func(index int) { visit(index, &s.wallets[index]) })
}

// takeMaxLag returns the longest that a message or a timer was overdue since its last call.
func (s *shard) takeMaxLag() time.Duration {
	lag := s.network.takeMaxLag()
	for _, timers := range s.timers {
		lag = max(lag, timers.TakeMaxLag())
	}
	return lag
}

// waitUntilZero polls getCount. It returns the count once that is 0, or has not
// reached a new minimum for stallTimeout. If ctx ends first, it returns 0 and the cause.
func waitUntilZero(ctx context.Context, stallTimeout time.Duration, getCount func() int) (int, error) {
	count := getCount()
	for lowest, loweredAt := count, time.Now(); count > 0 && time.Since(loweredAt) < stallTimeout && ctx.Err() == nil; {
		time.Sleep(pollInterval)
		if count = getCount(); count < lowest {
			lowest, loweredAt = count, time.Now()
		}
	}
	if err := context.Cause(ctx); err != nil {
		return 0, err
	}
	return count, nil
}
