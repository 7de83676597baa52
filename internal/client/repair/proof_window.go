package repair

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/flow"
)

// The proofs of one coin take about 1.3 kB, so those of initialProofWindow coins fit the queue of a slow link.
const minProofWindow, initialProofWindow, maxProofWindow = datagramPartCoins, 2 * datagramPartCoins, 16 * streamPartCoins

// proofState says how a part counts in the proofWindow.
type proofState uint8

const (
	proofsNone proofState = iota
	// proofsReserved means that the part awaits its tickets, which will probably not suffice.
	proofsReserved
	proofsSending
)

// proofWindow bounds the coins whose proofs a wallet sends at once, for all targets together. A run waits
// for it without tickets. The run that frees it goes first, so the later ones need fewer proofs, or none.
type proofWindow struct {
	scheduler *Scheduler
	// sending counts the coins in proofsSending, and reservedCount those in proofsReserved.
	sending       flow.Window
	reservedCount int
	wakeTimer     *engine.Timer
	// firstReplyDelay is how long the latest proofs took to their first reply.
	firstReplyDelay time.Duration
}

// getPartSize returns the most coins of a part that needs proofs.
func (w *proofWindow) getPartSize() int { return max(w.sending.GetSize()/2, datagramPartCoins) }

func (w *proofWindow) canReserve(coinCount int) bool {
	return w.reservedCount+coinCount <= w.sending.GetRoom()
}

// canSend ignores the reservations, since a slow relay must not stop the parts that have their tickets.
func (w *proofWindow) canSend(coinCount int) bool {
	return coinCount <= w.sending.GetRoom()
}

// setState moves p to state. If that frees coins, the waiting runs continue soon.
func (w *proofWindow) setState(p *part, state proofState) {
	if p.proofState == state {
		return
	}
	switch p.proofState {
	case proofsReserved:
		w.reservedCount -= len(p.coins)
	case proofsSending:
		w.sending.Cancel(len(p.coins))
	case proofsNone:
	}
	switch state {
	case proofsReserved:
		w.reservedCount += len(p.coins)
	case proofsSending:
		w.sending.Acquire(len(p.coins))
	case proofsNone:
	}
	if p.proofState = state; state == proofsNone && !w.wakeTimer.IsPending() {
		w.wakeTimer = w.scheduler.rpc.Engine.StartTimer(0, w.wakeRuns)
	}
}

func (w *proofWindow) wakeRuns() {
	for _, t := range slices.Clone(w.scheduler.targets) {
		if t.state == stateRunning && t.run.awaitsProofWindow {
			t.run.advance()
		}
	}
}

// resize follows the proofs of coinCount coins, which were answered or given up after delay.
func (w *proofWindow) resize(coinCount int, delay time.Duration) {
	caller := w.scheduler.rpc
	now := caller.Engine.Now()
	w.sending.Release(coinCount, delay >= maxPartDelay+2*caller.GetMinRoundTrip(), now-delay, now)
	w.sending.Acquire(coinCount) // The part keeps its state until setState.
}

// expectsProofs reports whether fewer than a quorum of the serving issuers have confirmed c.
func (r *run) expectsProofs(c *Coin) bool {
	return (r.rpc.Serving.Without(r.target.server) &^ c.UnconfirmedServers).Len() < r.rpc.Engine.Size.Quorum()
}

// cancelReservation follows a delay at the relay of p, which must not stop the runs for other targets.
func (p *part) cancelReservation() {
	if p.proofState == proofsReserved {
		p.run.target.proofWindow.setState(p, proofsNone)
	}
}
