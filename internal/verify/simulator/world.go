package simulator

import (
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// world is the state of one simulation.
type world struct {
	layout   Layout
	queue    eventQueue
	random   *rand.Rand
	network  network
	machines []*machine
	wallets  []*wallet
	// host is nil unless the wallets are its accounts.
	host     *host
	attacker attacker
	faulty   faultyServer
	checker  checker

	// directoryID identifies the data and runtime directories of every server. It differs in a clone of the fleet.
	directoryID string

	// deadline is the time up to which the current step runs events.
	deadline            time.Duration
	ignoresExpectations bool
	// exceedsRollbackBound lets steps roll back more servers than the promises allow.
	exceedsRollbackBound bool
	// needsManualRepair marks the coins that were changed in a way that background repair does not cover.
	needsManualRepair [maxCoinCount]bool

	// syncCount grows whenever the result of describeFleet may have changed.
	syncCount int

	// serverLogger, which may be nil, receives the log of each server that starts.
	serverLogger *slog.Logger

	log      io.Writer
	err      error
	digest   uint64
	coverage Coverage
}

func newWorld(layout Layout, seed uint64, log io.Writer) *world {
	w := &world{layout: layout, random: rand.New(rand.NewPCG(seed, 1)), log: log}
	w.network.world, w.checker.world, w.faulty.world = w, w, w
	w.attacker = attacker{world: w, requests: map[channel.RequestID]*rawRequest{}, tickets: map[ticketKey][]wire.Ticket{}}
	w.network.reset()
	w.checker.initialize()
	for index := range coin.ServerIndex(layout.Size) {
		w.machines = append(w.machines, &machine{world: w, index: index})
	}
	return w
}

// startFrom starts every server from image, then every wallet.
func (w *world) startFrom(image fleetImage) {
	for index, m := range w.machines {
		m.fs, m.history = image[index].fs.Clone(true), image[index].history
		m.lastServedID, m.snapshots[0] = m.history.lineage.LastServed, &image[index]
	}
	for _, m := range w.machines {
		m.start()
	}
	w.runFor(handshakeTime)
	for index := range WalletIndex(w.layout.WalletCount) {
		w.wallets = append(w.wallets, newWallet(w, index))
	}
	for _, a := range w.wallets {
		a.start()
	}
}

// runUntil runs events until condition holds, which it reports, or timeout has
// passed, or a check has failed.
func (w *world) runUntil(timeout time.Duration, condition func() bool) bool {
	w.deadline = w.queue.now + timeout
	for w.err == nil && !condition() {
		if !w.queue.runNext(w.deadline) {
			return false
		}
	}
	return w.err == nil
}

func (w *world) runFor(duration time.Duration) { w.runUntil(duration, func() bool { return false }) }

// drawDuration returns a uniform duration from 0 to limit.
func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func (w *world) drawPercent(percent int) bool { return percent > 0 && w.random.IntN(100) < percent }

func (w *world) drawSeed() (seed [32]byte) {
	for offset := 0; offset < len(seed); offset += 8 {
		binary.LittleEndian.PutUint64(seed[offset:], w.random.Uint64())
	}
	return seed
}

// mixDigest adds the current time and values to the run's digest, in the manner of FNV-1a.
func (w *world) mixDigest(values ...int) {
	const prime = 1099511628211
	w.digest = (w.digest ^ uint64(w.queue.now)) * prime
	for _, value := range values {
		w.digest = (w.digest ^ uint64(value)) * prime
	}
}

func (w *world) logf(format string, arguments ...any) {
	if w.log != nil {
		_, _ = fmt.Fprintf(w.log, "%11.6f %s\n", w.queue.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}
