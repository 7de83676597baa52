package transfer

import (
	"slices"

	"example.com/lodestone/internal/client/capacity"
	"example.com/lodestone/internal/client/lazymap"
)

const (
	// minPassCount is how many passes a quorum answers before a transfer yields its coin window.
	// They suffice to end a dead round, vote in the next and confirm that.
	minPassCount = 4
	// One in longRunPeriod rebuilt transfers runs as many again, because only the later passes wait for a slow server.
	longRunPeriod = 8
)

// acquireCoins reports whether t may build its items. Otherwise it resumes t once its coin window has room.
// A new transfer by datagrams is small, and a repeat ends with its call, so they take no part of a window.
func (t *transfer) acquireCoins() bool {
	m := t.manager
	if t.items != nil || t.isInCoinWindow || t.isRepeat || t.windowKind == capacity.WindowLargeNew && !t.usesStream() {
		return true
	}
	waiter := capacity.CoinWaiter{Owner: m, OnAcquired: func() { m.engine.Config.Driver.AfterFunc(0, t.handleCoins) }}
	if m.engine.Config.Limiter.AcquireCoins(t.windowKind, len(t.intents), &waiter) {
		t.enterCoinWindow()
		return true
	}
	// The stalled transfers that fill the coin window need the wallet's window for their next pass.
	m.queue.release(t)
	return false
}

func (t *transfer) enterCoinWindow() {
	t.isInCoinWindow = true
	t.manager.windowCoinCounts[t.windowKind] += int16(len(t.intents))
}

// handleCoins uses the part of the coin window that other transfers have released. The caller does not hold the lock.
func (t *transfer) handleCoins() {
	m := t.manager
	m.engine.Lock()
	defer m.engine.Unlock()
	if m.engine.GetCloseError() != nil {
		m.engine.Config.Limiter.ReleaseCoins(t.windowKind, len(t.intents))
		return
	}
	t.enterCoinWindow()
	t.resume()
}

// yieldCoins follows a pass that a quorum answered and left undecided. Such coins may wait for one server, and must stop no
// other payment. It reports whether t keeps its items, which it does while its undecided window has room and nobody waits for that.
func (t *transfer) yieldCoins() bool {
	if t.isRepeat || t.quorumPassCount < minPassCount || t.isLongRun && t.quorumPassCount < 2*minPassCount {
		return true
	}
	for index, pending := range t.intents {
		t.manager.setUndecided(pending, t.items[index].outcome == OutcomePending)
	}
	t.releaseCoins()
	t.selectUndecidedWindow()
	if t.manager.engine.Config.Limiter.AcquireCoins(t.windowKind, len(t.intents), nil) {
		t.enterCoinWindow()
		return true
	}
	t.dropItems()
	t.selectUndecidedWindow()
	return false
}

func (t *transfer) selectUndecidedWindow() {
	if t.windowKind = capacity.WindowSmallUndecided; t.usesStream() {
		t.windowKind = capacity.WindowLargeUndecided
	}
}

// dropItems reduces t to its undecided intents, which its next pass drives as after a restart. A repair of provisional coins continues.
func (t *transfer) dropItems() {
	m := t.manager
	t.pass.close()
	t.previousPass.close()
	t.releaseSavedCoins(t.passCount)
	for index, pending := range t.intents {
		if t.items[index].outcome != OutcomePending {
			lazymap.Delete(&m.intents, pending.entry)
			t.intents[index] = nil
		}
	}
	t.intents = slices.DeleteFunc(t.intents, func(pending *intent) bool { return pending == nil })
	t.items, t.pass, t.previousPass, t.passCount, t.quorumPassCount = nil, nil, nil, 0, 0
	t.isLongRun = m.engine.Jitter.Uint64()%longRunPeriod == 0
}

// releaseCoins takes t out of its coin window, if it is there.
func (t *transfer) releaseCoins() {
	if t.isInCoinWindow {
		t.isInCoinWindow = false
		t.manager.releaseCoins(t.windowKind, len(t.intents))
	}
}

// releaseCoins frees count of the window kind, unless ReleaseLimiter has done so.
func (m *Manager) releaseCoins(kind capacity.WindowKind, count int) {
	count = min(count, int(m.windowCoinCounts[kind]))
	m.windowCoinCounts[kind] -= int16(count)
	m.engine.Config.Limiter.ReleaseCoins(kind, count)
}

// CountItems returns the number of intents whose transfers have state.
func (m *Manager) CountItems() (count int) {
	for _, pending := range m.intents {
		if pending.transfer != nil && pending.transfer.items != nil {
			count++
		}
	}
	return count
}
