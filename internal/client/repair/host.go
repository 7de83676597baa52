package repair

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// A host's run starts with one part for each worker, but with at most maxInitialHostWindow.
	maxInitialHostWindow = 8
	// maxPause bounds the sum of the pending pauses of a run.
	maxPause = 250 * time.Millisecond
	// maxPartsPerWorker parts may be with each worker, or wait for it.
	maxPartsPerWorker = 5
	// minHostReferralCount relays must call the target unreachable before a host leaves the others too.
	minHostReferralCount = 3
	// MaxSharedRefusalCount is the highest Coin.RefusalCount at which a coin shares a part with other accounts.
	// A coin with a wrong tag, or whose tenant has given the issuers wrong ANs, voids the tickets of its whole part.
	MaxSharedRefusalCount = 2
	// At MaxSharedRefusalCount, only accounts that are equal modulo accountClassCount share a part.
	// The other classes then pass, so that their accounts are neither loaded nor given parts of their own.
	accountClassCount = 32
)

// HostOptions configures the Scheduler of a host.
type HostOptions struct {
	// WorkerCount is how many parts derive their proofs at once.
	WorkerCount int
	// IsPaymentDelayed reports whether the host's payments are slower than without repairs, which shrinks the window.
	IsPaymentDelayed func() bool
	// HasRecentPayment reports whether the host has payments, for which the repairs pause while cores are short.
	HasRecentPayment func() bool
}

// hostState is the Holdings of a host, and what its runs share.
type hostState struct {
	Holdings
	workers          workerPool
	isPaymentDelayed func() bool
	hasRecentPayment func() bool
}

// NewHostScheduler returns the Scheduler for the coins of many accounts. It awaits no notice, uses every relay over
// TCP, and seals nothing under key shares. The ledger of caller must hold no coin, so that it has no key coin.
func NewHostScheduler(caller *rpc.Caller, holdings Holdings, options HostOptions) *Scheduler {
	host := &hostState{
		Holdings: holdings, workers: workerPool{limit: options.WorkerCount},
		isPaymentDelayed: options.IsPaymentDelayed, hasRecentPayment: options.HasRecentPayment,
	}
	return &Scheduler{rpc: caller, holdings: host}
}

// isCongested follows a derivation. A longer queue for the workers would only delay the window's effect. Delayed
// payments slow the repairs down to one worker, and no further, since the cause may be elsewhere.
func (h *hostState) isCongested() bool {
	w := &h.workers
	return w.partCount > maxPartsPerWorker*w.limit || w.partCount > 1 && h.isPaymentDelayed()
}

// pauseParts extends the time in which r starts no part by pause, to at most maxPause from now.
func (r *run) pauseParts(pause time.Duration) {
	if pause == 0 || r.backlog.isEmpty() {
		return
	}
	now := r.rpc.Engine.Now()
	r.pausedUntil = min(max(r.pausedUntil, now)+pause, now+maxPause)
	r.pauseTimer.Stop()
	r.pauseTimer = r.rpc.Engine.StartTimer(r.pausedUntil-now, r.advance)
}

// getHost returns nil in a single wallet.
func (r *Scheduler) getHost() *hostState {
	host, _ := r.holdings.(*hostState)
	return host
}

// AddCoins starts the repair of ids on server in a host. Unlike a wallet's, its run lists the Holdings only once.
func (r *Scheduler) AddCoins(server coin.ServerIndex, ids []coin.ID) {
	switch t := r.findOrAddTarget(server); t.state {
	case stateIdle:
		t.startHostRun()
	case stateRunning:
		t.run.addToBacklog(ids)
		t.run.advance()
	}
}

// retryPart takes the coins of the failed p again after a backoff, since a host's run may never end.
// If it does, the next run lists them.
func (r *run) retryPart(p *part) {
	queued := p.listQueuedCoins(func(id coin.ID) bool { return !p.isDeferred(id) })
	r.failedPartCount = min(r.failedPartCount+1, maxFailureCount)
	r.rpc.Engine.StartTimer(computeBackoff(r.rpc.Engine, r.failedPartCount, maxTargetBackoff), func() {
		if r.target.run == r && !r.isClosed {
			r.backlog.addCoins(p.expectsProofs, queued)
			r.advance()
		}
	})
}

// RetryTargets ends the backoff of servers, which may have become reachable.
func (r *Scheduler) RetryTargets(servers quorum.Set) {
	for server := range (servers & r.findTargets(stateBackingOff)).Members() {
		t := r.findOrAddTarget(server)
		t.backoffTimer.Stop()
		t.failureCount = 0
		t.startHostRun()
	}
}

// LeaveRelays moves the parts of every run away from relays, which have stopped serving.
func (r *Scheduler) LeaveRelays(relays quorum.Set) {
	for _, t := range slices.Clone(r.targets) {
		if t.state == stateRunning {
			t.run.keepRelays(^relays)
		}
	}
}

func (t *target) startHostRun() {
	caller := t.scheduler.rpc
	t.state = stateAwaitingNotice
	t.handleNotice(wire.RepairNotice{Target: t.server}, caller.ChooseServers(caller.Engine.Size.All(), 1).First())
	t.scheduler.holdings.HandleTransition()
}

// getPartKey returns a value that is equal for the coins that may share a part.
func (r *Scheduler) getPartKey(c *Coin) uint32 {
	switch {
	case r.getHost() == nil || c.RefusalCount == 0:
		return 0
	//safeguard:true host-isolates-coin-that-voids-tickets
	case c.RefusalCount < MaxSharedRefusalCount:
		return 1
	case c.RefusalCount == MaxSharedRefusalCount:
		return 2 + c.Account%accountClassCount
	default:
		return 2 + accountClassCount + c.Account
	}
}
