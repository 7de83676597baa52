package server

import (
	"sync"
	"time"

	"example.com/lodestone/internal/migrate/votes"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/entropy"
	"example.com/lodestone/internal/server/frontend"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/outbox"
	"example.com/lodestone/internal/server/recovery"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/scan"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/server/transfer"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// writer is the single writer of a Node's store. It owns the writer lock, runs the components
// that change the store under it, and takes them through the phases of recovery.
type writer struct {
	driver   Driver
	store    *store.Store
	outbox   *outbox.Outbox
	router   *relay.Relay
	random   entropy.Source
	scans    *scan.Service
	observer Observer

	// mutex is the writer lock. It guards the state of every field below.
	mutex       sync.Mutex
	members     *membership.Table
	catchUp     *recovery.CatchUp
	migration   *votes.Migration
	reporter    *recovery.Reporter
	antiEntropy *recovery.AntiEntropy
	conflicts   *recovery.Conflicts
	transfers   *transfer.Service

	fixResults         [replica.ResultCount]uint64
	expiredTicketCount uint64
	catchUpStartedAt   time.Duration
}

func newWriter(config Config, members *membership.Table, router *relay.Relay, box *outbox.Outbox, random entropy.Source) *writer {
	w := &writer{
		driver: config.Driver, store: config.Store, outbox: box, random: random, observer: config.Observer,
		scans:  scan.New(config.Self, config.Store, members.GetShared(), config.Driver.Now),
		router: router, members: members, conflicts: recovery.NewConflicts(config.Logger),
	}
	w.catchUp = recovery.NewCatchUp(members, w.store, router, w, random, config.Logger, config.StartWorker)
	w.migration = votes.New(members, w.store, w.catchUp, config.Logger)
	w.reporter = recovery.NewReporter(w.catchUp)
	w.antiEntropy = recovery.NewAntiEntropy(w.catchUp, w.conflicts)
	w.transfers = transfer.New(transfer.Config{
		Fleet: config.Fleet, MintKey: config.MintKey, Members: members, Store: w.store, Relay: router,
		Reporter: w.reporter, AntiEntropy: w.antiEntropy, Conflicts: w.conflicts, ObserveLatency: config.Observer.PeerLatency, Logger: config.Logger,
	})
	return w
}

// beginStep acquires the lock.
func (w *writer) beginStep() *step.Step {
	s := step.New()
	w.mutex.Lock()
	s.Now, s.StartPosition = w.driver.Now(), w.store.Position()
	return s
}

// endStep releases the lock and sends the output of s, which must not be used afterwards.
func (w *writer) endStep(s *step.Step) {
	w.transfers.EndStep(s)
	w.members.SendDueHeartbeats(s)
	position := w.store.Position()
	w.mutex.Unlock()
	if position != s.StartPosition {
		w.driver.RequestFlush()
	}
	s.Submit(position, w.outbox, w.driver, w.random)
}

// RunLocked implements step.Runner.
func (w *writer) RunLocked(run func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	run()
}

// RunStep implements step.Runner.
func (w *writer) RunStep(run func(*step.Step)) {
	s := w.beginStep()
	defer w.endStep(s)
	run(s)
}

// RequestFlush implements step.Runner.
func (w *writer) RequestFlush() { w.driver.RequestFlush() }

func (w *writer) start() {
	s := w.beginStep()
	defer w.endStep(s)
	if w.migration.IsRunning() {
		w.beginRecovery(s, "the data is of an earlier release")
		w.migration.KeepWitness()
	} else if w.members.IsDiskIntact() {
		w.beginServing(s)
	} else {
		w.beginRecovery(s, "no witness matches the disk")
	}
}

// tick runs the timeouts of the current phase, and returns whether it sent the periodic heartbeats.
func (w *writer) tick() (bool, frontend.Progress) {
	s := w.beginStep()
	defer w.endStep(s)
	w.members.UpdateLiveness(w.router.GetSyncDelay, s.Now)
	switch w.members.GetPhase() {
	case PhaseIncarnation:
		w.members.TickSetRead(s)
		w.members.LogRecoveryWait(s.Now)
	case PhaseCatchUp:
		w.migration.LogWait(s.Now)
		if w.migration.IsRunning() {
			w.tickMigration(s)
			break
		}
		switch w.catchUp.Tick(s) {
		case recovery.OutcomePending:
			w.members.LogRecoveryWait(s.Now)
		case recovery.OutcomeFinished:
			w.members.EndCatchUp(w.catchUp.GetSums())
			w.beginServing(s)
		case recovery.OutcomeHorizonTooHigh:
			w.beginRecovery(s, "catch-up discarded an AN whose record it could not decide")
		}
	case PhaseServing:
		w.transfers.Tick(s)
		w.antiEntropy.Tick(s)
		w.members.StoreStamp(s.Now)
	}
	progress := w.getProgress()
	progress.ServingDelay = w.estimateServingDelay(s.Now)
	return w.members.TickHeartbeats(s.Now), progress
}

// getProgress returns which fixes the server may install, without Progress.ServingDelay.
func (w *writer) getProgress() frontend.Progress {
	if w.members.IsServing() {
		return frontend.Progress{AcceptsFixes: true, ComparedEnd: frontend.EveryCoin}
	}
	// A reply carries the number of the latest established incarnation, which must be this one.
	if !w.members.IsEstablished() || w.migration.IsRunning() {
		return frontend.Progress{}
	}
	//safeguard:replace fix-waits-for-comparison w.catchUp.GetComparedEnd() => frontend.EveryCoin
	return frontend.Progress{AcceptsFixes: true, ComparedEnd: w.catchUp.GetComparedEnd()}
}

func (w *writer) tickMigration(s *step.Step) {
	switch w.migration.Tick(s) {
	case recovery.OutcomePending:
	case recovery.OutcomeFinished:
		w.startCatchUp(s)
	case recovery.OutcomeHorizonTooHigh:
		w.beginRecovery(s, "the migration discarded an AN that may be older than the horizon")
	}
}

// estimateServingDelay extrapolates the progress of the catch-up. Its start says little, so
// the estimate includes one more second at the expected rate.
func (w *writer) estimateServingDelay(now time.Duration) time.Duration {
	const expectedBlockRate = 4096
	switch w.members.GetPhase() {
	case PhaseServing:
		return 0
	case PhaseCatchUp:
		finishedCount, blockCount := w.catchUp.GetProgress()
		timePerBlock := (now - w.catchUpStartedAt + time.Second) / time.Duration(finishedCount+expectedBlockRate)
		return min(timePerBlock*time.Duration(blockCount-finishedCount), wire.MaxRepairWait)
	default:
		return wire.MaxRepairWait
	}
}

func (w *writer) beginRecovery(s *step.Step, reason string) {
	w.members.BeginRecovery(s, reason)
	w.resetComponents()
}

// resetComponents follows the start of a recovery. It drops every open exchange, and has the cleared witness flushed.
func (w *writer) resetComponents() {
	w.driver.RequestFlush()
	w.catchUp.Reset()
	w.migration.Reset()
	w.antiEntropy.Reset()
	w.conflicts.Reset()
	w.transfers.Reset()
}

func (w *writer) beginCatchUp(s *step.Step) {
	w.members.TakeIncarnation(s.Now)
	w.migration.KeepWitness()
	if !w.migration.IsRunning() {
		w.startCatchUp(s)
	}
}

func (w *writer) startCatchUp(s *step.Step) {
	w.catchUp.Start(s.Now)
	w.catchUpStartedAt = s.Now
}

func (w *writer) beginServing(s *step.Step) {
	w.members.BeginServing(s.Now)
	w.transfers.BeginServing(s)
}
