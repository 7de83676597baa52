package repairrelay

import (
	"testing"
	"time"

	"example.com/lodestone/internal/wire"
)

// measureTicketDelay returns how long a request without a grant waits behind maxOpenCount of the largest ones, which are renewed, up to a second.
func measureTicketDelay(t *testing.T, isFloodKeyed, isKeyed bool) time.Duration {
	r := newTestRelay(t)
	flood := r.addWallet(wire.MaxRequestCoins)
	flood.origin.IsKeyed = isFloodKeyed
	fillQueue := func() {
		for r.openCounts[sender{flood.origin.KeyCoin, isFloodKeyed}] < maxOpenCount {
			flood.id--
			r.sendRequest(flood, false)
		}
	}
	fillQueue()
	requireEqual(t, "the number of queued coins", r.targets[testTarget].coinCounts[stateQueued], maxOpenCount*wire.MaxRequestCoins)
	w, startTime := r.addWallet(8), r.now
	if w.origin.IsKeyed = isKeyed; !isKeyed {
		w.origin.KeyCoin = 0
	}
	for w.tickets == nil && r.now-startTime < time.Second {
		r.sendRequest(w, false)
		r.runFor(tickInterval)
		fillQueue()
	}
	return r.now - startTime
}

func TestRequestsWithAndWithoutAKeyCoinTakeTurns(t *testing.T) {
	for _, isFloodKeyed := range []bool{false, true} {
		if delay := measureTicketDelay(t, isFloodKeyed, !isFloodKeyed); delay > 2*stepTime {
			t.Errorf("isFloodKeyed = %t: the tickets took %v, expected at most %v", isFloodKeyed, delay, 2*stepTime)
		}
	}
}

// This is an expected failure, which journal/keyless-repairs-hold-all-slots.md describes.
func TestFloodDelaysRequestsOfItsOwnKind(t *testing.T) {
	for _, isKeyed := range []bool{false, true} {
		if delay := measureTicketDelay(t, isKeyed, isKeyed); delay < time.Second {
			t.Errorf("isKeyed = %t: the tickets took %v, expected the known delay of at least 1s", isKeyed, delay)
		}
	}
}
