package repair

import (
	"cmp"
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// A target whose run failed is asked for again at once, then with backoff.
	minRepairBackoff, maxTargetBackoff = 100 * time.Millisecond, 2 * time.Second
	// After one failed run, a fix carries every issuer's ticket. After two, it is no longer sealed under key shares, of which one may be wrong.
	failuresBeforeAllIssuers, failuresBeforeOtherKey = 1, 2
	failuresBeforeOtherRelay                         = 2
	// While too few servers serve for a repair, a target whose runs fail waits quorumlessRunDelay before each run without a notice.
	quorumlessRunDelay = 2 * wire.PollInterval
)

// targetState is the stage of the repairs on one server.
//
//	stateIdle ──schedule──▶ stateAwaitingNotice ──notice──▶ stateRunning ──success──▶ stateIdle
//	                               ▲                          │ failure
//	                               └──────stateBackingOff ◀───┘
type targetState uint8

const (
	stateIdle targetState = iota
	stateAwaitingNotice
	stateRunning
	stateBackingOff
)

// target is the state machine of the repairs on one server.
type target struct {
	scheduler *Scheduler
	// proofWindow is shared by all targets of scheduler.
	proofWindow *proofWindow
	server      coin.ServerIndex
	state       targetState
	// failureCount counts the runs that have failed in a row.
	failureCount uint8
	// silentRelayCount counts the relays that have timed out since the last result or answered probe.
	silentRelayCount uint8
	// lossCount is the highest part.lossCount since the last result.
	lossCount uint8
	// hasFailedPush means that the next repair must be a run.
	hasFailedPush bool
	// referredRelays is what a relay of the latest run named when it could not reach server.
	referredRelays quorum.Set
	// awaitedAt is when the target last entered stateAwaitingNotice.
	awaitedAt time.Duration
	// run is set in stateRunning, and backoffTimer in stateBackingOff.
	run          *run
	backoffTimer *engine.Timer
}

// schedule notes that the server may lack further coins.
func (t *target) schedule() {
	switch t.state {
	case stateIdle:
		t.state, t.awaitedAt = stateAwaitingNotice, t.scheduler.rpc.Engine.Now()
	case stateRunning:
		t.run.addCoins()
	default:
	}
}

// handleNotice starts a run under a notice of server from. A run in progress asks its relays again instead, since one may be lost.
func (t *target) handleNotice(notice wire.RepairNotice, from coin.ServerIndex) {
	isUsed := false
	switch t.state {
	case stateIdle, stateAwaitingNotice:
		relays, first := t.chooseRelays(notice, from)
		t.state, t.run, t.referredRelays = stateRunning, newRun(t, cmp.Or(relays, t.referredRelays), first), 0
		isUsed = t.run.start(notice, from)
	case stateRunning:
		isUsed = t.run.handleNotice(notice)
	default:
	}
	if !isUsed && notice.ID != 0 {
		t.scheduler.rpc.DeclineNotice(notice.ID, from)
	}
}

// chooseRelays returns the arguments of newRun. It ignores notice and its sender after repeated failures, which that server may have caused.
func (t *target) chooseRelays(notice wire.RepairNotice, from coin.ServerIndex) (relays quorum.Set, first coin.ServerIndex) {
	caller := t.scheduler.rpc
	//safeguard:replace relay-wallet-leaves-one-that-fails >= failuresBeforeOtherRelay => > maxFailureCount
	if max(t.failureCount, t.scheduler.holdings.FindMaxRefusalCount()) >= failuresBeforeOtherRelay {
		return 0, caller.ChooseServers(caller.Engine.Size.All(), 1).First()
	}
	// Otherwise the target's successor would relay for all of its subscribers.
	if from == t.server {
		from = caller.ChooseServers(caller.Engine.Size.All(), 1).First()
	}
	return notice.Relays, from
}

// endRun leaves stateRunning.
func (t *target) endRun(hasFailed bool) {
	t.scheduler.holdings.HandleRunEnd(t.server)
	if t.run = nil; !hasFailed {
		t.setState(stateIdle)
		return
	}
	e := t.scheduler.rpc.Engine
	t.backoffTimer = e.StartTimer(computeBackoff(e, t.failureCount, maxTargetBackoff), func() {
		if t.scheduler.getHost() != nil {
			t.startHostRun()
			return
		}
		t.awaitedAt = e.Now()
		t.setState(stateAwaitingNotice)
	})
	t.failureCount = min(t.failureCount+1, maxFailureCount)
	t.setState(stateBackingOff)
}

func (t *target) setState(state targetState) {
	t.state = state
	t.scheduler.handleTransition()
}

// close abandons t.
func (t *target) close() {
	if t.backoffTimer.Stop(); t.run != nil {
		t.run.close()
	}
}

// maxFailureCount bounds a count of failures, well beyond the longest backoff.
const maxFailureCount = 16

// computeBackoff returns the delay after failureCount earlier failures.
func computeBackoff(e *engine.Engine, failureCount uint8, maxBackoff time.Duration) time.Duration {
	if failureCount == 0 {
		return 0
	}
	return e.ComputeBackoff(minRepairBackoff, maxBackoff, int(failureCount)-1)
}
