package claim

import (
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/rpc"
)

// RestoredWatch checks the restored coins of a started wallet for the claims of forgotten payments. It has a timer of
// its own, because each send restarts that of the sent coins, and a merchant would check all its coins every 5 s.
type RestoredWatch struct {
	caller     *rpc.Caller
	store      StatusStore
	timer      *engine.Timer
	checkCount int
	isStopped  bool
}

// StartRestoredWatch returns a RestoredWatch that runs until Stop.
func StartRestoredWatch(c *rpc.Caller, store StatusStore) *RestoredWatch {
	w := &RestoredWatch{caller: c, store: store}
	w.scheduleCheck()
	return w
}

// Stop ends w, which may be nil.
func (w *RestoredWatch) Stop() {
	if w != nil {
		w.isStopped = true
		w.timer.Stop()
	}
}

func (w *RestoredWatch) scheduleCheck() {
	if e := w.caller.Engine; !w.isStopped {
		w.timer = e.StartTimer(e.ComputeBackoff(MinDelay, MaxDelay, 2*w.checkCount), w.checkCoins)
		w.checkCount = min(w.checkCount+1, MaxCheckCount)
	}
}

func (w *RestoredWatch) checkCoins() {
	CheckCoins(w.caller, w.store, KindRestored, false, func() bool { return w.isStopped }, w.scheduleCheck)
}
