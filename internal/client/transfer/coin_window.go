package transfer

// acquireCoins reports whether t may build its items. Otherwise it resumes t once the shared admission.CoinWindow has room.
// A transfer by datagrams is small, and a repeat ends with its call, so they take no part of that window.
func (t *transfer) acquireCoins() bool {
	m := t.manager
	if t.items != nil || t.isInCoinWindow || t.isRepeat || !t.usesStream() {
		return true
	}
	if m.engine.Config.Limiter.AcquireCoins(len(t.intents), func() { m.engine.Config.Host.AfterFunc(0, t.handleCoins) }) {
		t.enterCoinWindow()
		return true
	}
	// The stalled transfers that fill the coin window need the wallet's window for their next pass.
	m.queue.release(t)
	return false
}

func (t *transfer) enterCoinWindow() {
	t.isInCoinWindow = true
	t.manager.windowCoinCount += int32(len(t.intents))
}

// handleCoins uses the part of the coin window that other transfers have released. The caller does not hold the lock.
func (t *transfer) handleCoins() {
	m := t.manager
	m.engine.Lock()
	defer m.engine.Unlock()
	if m.engine.GetCloseError() != nil {
		m.engine.Config.Limiter.ReleaseCoins(len(t.intents))
		return
	}
	t.enterCoinWindow()
	t.resume()
}

// releaseCoins takes t out of the coin window, if it is there.
func (t *transfer) releaseCoins() {
	if t.isInCoinWindow {
		t.isInCoinWindow = false
		t.manager.releaseCoins(len(t.intents))
	}
}

// releaseCoins frees count of the coin window, unless ReleaseLimiter has done so.
func (m *Manager) releaseCoins(count int) {
	count = min(count, int(m.windowCoinCount))
	m.windowCoinCount -= int32(count)
	m.engine.Config.Limiter.ReleaseCoins(count)
}
