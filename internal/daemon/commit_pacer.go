package daemon

import "time"

const (
	// Commits start at least minCommitInterval apart. At 4,000 payments a second, that saves a
	// quarter of a core for 1 ms of a payment's median latency (journal/quiet-load.md).
	minCommitInterval = 2 * time.Millisecond
	// While the log grows by more than busyLogRate bytes a second, as in a repair storm, commits start
	// busyCommitInterval apart. Back-to-back syncs cost a virtual machine half a core (journal/storm-target.md).
	busyLogRate        = 1.5e6
	busyCommitInterval = 5 * time.Millisecond
	logRateInterval    = 50 * time.Millisecond
)

// commitPacer trades some latency of a server's replies for fewer syncs.
type commitPacer struct {
	sampledAt, committedAt time.Duration
	sampledPosition        uint64
	isBusy                 bool
}

// computeDelay returns how long the commit up to the log position must wait.
func (p *commitPacer) computeDelay(position uint64, now time.Duration) (delay time.Duration) {
	if elapsed := now - p.sampledAt; elapsed >= logRateInterval {
		p.isBusy = float64(position-p.sampledPosition) > busyLogRate*elapsed.Seconds()
		p.sampledAt, p.sampledPosition = now, position
	}
	interval := minCommitInterval
	if p.isBusy {
		interval = busyCommitInterval
	}
	delay = max(p.committedAt+interval-now, 0)
	p.committedAt = now + delay
	return delay
}
