package wallets

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
)

// idleTimeout is how long a suspension waits for a payment's ballots to reach the last servers, as wallet.Close does.
const idleTimeout = 250 * time.Millisecond

// suspend closes running, the Client of w, and keeps only the location of its state. The caller holds w.mutex.
// A resumed wallet has new sockets, so its NAT mappings and connections end too.
func (w *wallet) suspend(running *client.Client) {
	s := w.shard
	w.client.Store(nil)
	running.Close()
	var err error
	if w.stored, err = s.states.writeState(running.GetEntries()); err != nil {
		s.fail(fmt.Errorf("suspend wallet %d: %w", w.index, err))
	}
	w.isSubscribed.Store(false)
	w.nat.clear()
	s.network.connections.closeWallet(w.clientID)
	s.measurement.Load().suspensionCount.Add(1)
}

// readStoredEntries returns the state of w, which is suspended or was never opened. The caller holds w.mutex.
func (w *wallet) readStoredEntries() iter.Seq[client.Entry] {
	entries, isWhole, err := w.shard.states.readState(w.stored)
	if err != nil {
		w.shard.fail(fmt.Errorf("resume wallet %d: %w", w.index, err))
	}
	if isWhole {
		return slices.Values(entries)
	}
	return w.getEntries(entries)
}

// getHoldings also works while w is suspended.
func (w *wallet) getHoldings() []client.Holding {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	running := w.client.Load()
	if running == nil {
		running = w.newClient(w.readStoredEntries())
	}
	return running.GetHoldings()
}

// scheduleSuspension ends the wake of one payment that has its outcome, at w.awakeUntil or now if that has passed.
func (w *wallet) scheduleSuspension() {
	endWake := func() { w.update(func() { w.awakeCount-- }) }
	time.AfterFunc(time.Duration(w.awakeUntil.Load())-w.Now(), func() {
		w.callWhenRunning(func(running *client.Client) {
			running.WaitIdle(idleTimeout, func() { w.submit(endWake) })
		})
	})
}
