package simulator

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
)

var (
	// ErrSafety reports a broken invariant.
	ErrSafety = errors.New("safety violation")
	// ErrLiveness reports a fleet that did not converge after the faults stopped.
	ErrLiveness = errors.New("liveness violation")
	// ErrExpectation reports that a trace did not reach the state that it describes.
	ErrExpectation = errors.New("unmet expectation")
)

// Layout is the initial state of a simulation. Every server serves, and wallet
// P owns coins 0 and 1 at generation 1.
type Layout struct {
	Size quorum.Size
	// WalletCount is 2 to 4.
	WalletCount int
	// HasKeyCoins gives each wallet one more coin, so that it rarely needs HPKE.
	HasKeyCoins bool
}

// Schedule is one simulation: Steps, then the end of all faults, then convergence.
type Schedule struct {
	Name string
	// Seed determines every latency, loss, torn write, nonce and incarnation ID.
	Seed   uint64
	Layout Layout
	Steps  []Step
	// IsHosted makes the wallets accounts of one host.
	IsHosted bool
	// IgnoresExpectations leaves only the invariants and convergence to fail the run.
	IgnoresExpectations bool
}

// Result is the outcome of one Schedule.
type Result struct {
	// Err wraps ErrSafety, ErrLiveness or ErrExpectation. It is nil if every check held.
	Err error
	// Digest covers the time, route and size of every message, and every state change.
	Digest   uint64
	Duration time.Duration
	Coverage Coverage
}

// Run executes schedule. If log is not nil, it receives every step, message and
// state change. Run is safe for concurrent use.
func Run(schedule *Schedule, log io.Writer) (result Result) {
	image, err := getFleetImage(schedule.Layout)
	if err != nil {
		return Result{Err: err}
	}
	w := newWorld(schedule.Layout, schedule.Seed, log)
	defer func() {
		if cause := recover(); cause != nil {
			w.fail(ErrSafety, "panic: %v\n%s", cause, debug.Stack())
		}
		result = Result{Err: w.err, Digest: w.digest, Duration: w.queue.now, Coverage: w.coverage}
	}()
	w.ignoresExpectations = schedule.IgnoresExpectations
	if schedule.IsHosted {
		w.host = &host{world: w}
	}
	w.startFrom(image)
	w.executeAll(schedule.Steps)
	w.converge()
	return result
}

// fail records the first error of the run, which ends it.
func (w *world) fail(class error, format string, arguments ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("%w at %v: %s", class, w.queue.now, fmt.Sprintf(format, arguments...))
		w.logf("%v", w.err)
	}
}
