package restore

import (
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/rpc"
)

const (
	// The restored coins are checked after minClaimDelay, then at four times the last delay, up to maxClaimDelay.
	minClaimDelay = 5 * time.Second
	maxClaimDelay = 6 * time.Minute
	// maxClaimCheckCount is a number of checks after which the delay is maxClaimDelay.
	maxClaimCheckCount = 4
)

// StatusStore stores the result of a check, and then calls then.
type StatusStore interface {
	StoreStatuses(statuses []check.CoinStatus, then func())
}

// ClaimWatch checks the restored coins of a started wallet for the claims of forgotten payments. It has a timer of its
// own, because each send restarts that of the sent coins, and a merchant would check all its coins every 5 s.
type ClaimWatch struct {
	caller     *rpc.Caller
	store      StatusStore
	timer      *engine.Timer
	checkCount int
	isStopped  bool
}

// NeedsClaimWatch reports whether e is started and has restored coins, and no unfinished restore checks them.
func NeedsClaimWatch(e *engine.Engine) bool {
	return e.Ledger.CountRestored() > 0 && e.IsStarted && !e.Ledger.IsRestoring()
}

// StartClaimWatch returns a ClaimWatch that runs until Stop.
func StartClaimWatch(c *rpc.Caller, store StatusStore) *ClaimWatch {
	w := &ClaimWatch{caller: c, store: store}
	w.scheduleCheck()
	return w
}

// Stop ends w, which may be nil.
func (w *ClaimWatch) Stop() {
	if w != nil {
		w.isStopped = true
		w.timer.Stop()
	}
}

func (w *ClaimWatch) scheduleCheck() {
	if e := w.caller.Engine; !w.isStopped {
		w.timer = e.StartTimer(e.ComputeBackoff(minClaimDelay, maxClaimDelay, 2*w.checkCount), w.reserveCheck)
		w.checkCount = min(w.checkCount+1, maxClaimCheckCount)
	}
}

func (w *ClaimWatch) reserveCheck() {
	e := w.caller.Engine
	w.timer = e.StartTimer(e.Config.Limiter.ReserveClaimCheck(e.Now(), e.Ledger.CountRestored()), w.checkCoins)
}

func (w *ClaimWatch) checkCoins() {
	l := &w.caller.Engine.Ledger
	isStopped := func() bool { return w.isStopped }
	k := check.New(w.caller, l.ListVersions(l.ListRestoredIDs()), isStopped, func(statuses []check.CoinStatus) {
		w.store.StoreStatuses(statuses, w.scheduleCheck)
	})
	k.Via, k.TrustsMemos = w.caller.ChooseRelay(0), true
	k.Advance()
}
