package settle

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

// measurePayments pays a coin at each interval for duration, and returns the sorted latencies of the saves.
func (w *world) measurePayments(interval, duration time.Duration) []time.Duration {
	w.paymentLatencies = nil
	for end := w.now + duration; w.now < end; w.runUntil(w.now + interval) {
		id := coin.ID(w.random.IntN(w.tradedCoinCount))
		w.coins[id].owner.pay(id, w.wallets[w.random.IntN(len(w.wallets))])
	}
	return slices.Sorted(slices.Values(w.paymentLatencies))
}

// With exactly 14 servers, one payment in 14 loses a ballot that it needs.
func TestLostBallotCostsAPaymentOnFourteenServersOneMorePass(t *testing.T) {
	t.Parallel()
	load := loadWorkload(t, "settle-partition")
	load.Faults[0].At = 0
	w := newWorld(t, load, scale{500, 2}, nil)
	w.runUntil(warmUpTime)
	w.scheduleFault(0)
	w.runUntil(warmUpTime + 2*time.Second)
	latencies := w.measurePayments(8*time.Millisecond, 4*time.Second)
	median, slow := latencies[len(latencies)/2], latencies[len(latencies)*98/100]
	if slow < median*3/2 || slow > 2*median+20*time.Millisecond {
		t.Errorf("p98 is %v, expected a lost ballot's second pass after the median of %v", slow, median)
	}
}

// At this rate a ballot first awaits the certificates, so the replies about a lost one are late without any queue.
func TestLostBallotOnFourteenBusyServersCostsNoTimeout(t *testing.T) {
	t.Parallel()
	load := loadWorkload(t, "settle-partition")
	load.Faults[0].At = 0
	w := newWorld(t, load, scale{3000, 2}, nil)
	w.runUntil(warmUpTime)
	w.scheduleFault(0)
	w.runUntil(warmUpTime + time.Second)
	w.measurePayments(2*time.Millisecond, 3*time.Second)
	w.runUntil(w.now + 2900*time.Millisecond)
	latencies := slices.Sorted(slices.Values(w.paymentLatencies))
	median, slow := latencies[len(latencies)/2], latencies[len(latencies)*995/1000]
	if slow < median*3/2 || slow > time.Second {
		t.Errorf("p99.5 is %v after a median of %v, expected a second pass within a second", slow, median)
	}
}
