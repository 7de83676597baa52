package server

import (
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	// The limit of unanswered frames for one peer is idleRelayedFrames shifted left
	// by minRelayShift to maxRelayShift: 16 to 4,096.
	idleRelayedFrames = 64
	minRelayShift     = -2
	maxRelayShift     = 6
	// growthDelay is the excess of a link's round trip below which its limit may grow.
	growthDelay = 2 * queuedDelay
	// growthLatency is the most that a reply may take, beyond two round trips, for the limit to
	// grow. A ping does not wait in the queues that a frame passes inside the peer.
	growthLatency = 500 * time.Millisecond
	// relayDecayInterval is the time after which half of the unanswered frames count as lost.
	relayDecayInterval = time.Second
)

// relayWindow bounds the wallet frames in flight to each peer. A relay drops the
// rest, so that an overloaded peer's link stays short for heartbeats and ticket
// checks, and no frame waits there until its wallet retransmits. The limit stays
// near what was recently used, since a peer's capacity beyond that is unknown.
// It is safe for concurrent use.
type relayWindow struct {
	inFlight [coin.MaxServers]atomic.Int32
	// peaks holds the highest inFlight, and replyCounts the replies, since the adjustment at adjustedAt.
	peaks, replyCounts [coin.MaxServers]atomic.Int32
	adjustedAt         [coin.MaxServers]atomic.Int64
	shifts             [coin.MaxServers]atomic.Int32
	decayAt            atomic.Int64
	totalCount         atomic.Uint64
}

// acquire reports whether a frame may be sent to peer, and counts it if so.
func (w *relayWindow) acquire(peer coin.ServerIndex) bool {
	if w.inFlight[peer].Load() >= w.getLimit(peer) {
		return false
	}
	if count := w.inFlight[peer].Add(1); count > w.peaks[peer].Load() {
		w.peaks[peer].Store(count)
	}
	w.totalCount.Add(1)
	return true
}

func (w *relayWindow) getLimit(peer coin.ServerIndex) int32 {
	return idleRelayedFrames >> -minRelayShift << (w.shifts[peer].Load() - minRelayShift)
}

// adjust follows one measurement of the round trip of peer's link, and of its excess over the
// minimum. The limit halves if the link is delayed or under a sixteenth was used. It doubles
// if the link is short, over a quarter was used, and the replies kept up.
func (w *relayWindow) adjust(peer coin.ServerIndex, roundTrip, excess, now time.Duration) {
	shift, limit, peak := w.shifts[peer].Load(), w.getLimit(peer), w.peaks[peer].Swap(w.inFlight[peer].Load())
	elapsed, replyCount := now-time.Duration(w.adjustedAt[peer].Swap(int64(now))), w.replyCounts[peer].Swap(0)
	// By Little's law, a reply takes at most peak * elapsed / replyCount.
	keptUp := float64(peak)*elapsed.Seconds() <= float64(replyCount)*(growthLatency+2*(roundTrip-excess)).Seconds()
	switch {
	case excess > droppingDelay || shift > 0 && peak < limit/16:
		shift--
	case excess < growthDelay && (shift < 0 || peak > limit/4 && keptUp):
		shift++
	default:
	}
	w.shifts[peer].Store(min(max(shift, minRelayShift), maxRelayShift))
}

// release counts replyCount replies of peer.
func (w *relayWindow) release(peer coin.ServerIndex, replyCount int) {
	w.replyCounts[peer].Add(int32(replyCount))
	if w.inFlight[peer].Add(-int32(replyCount)) < 0 {
		w.inFlight[peer].Store(0)
	}
}

func (w *relayWindow) decay(now time.Duration) {
	if int64(now) < w.decayAt.Load() {
		return
	}
	w.decayAt.Store(int64(now + relayDecayInterval))
	for peer := range w.inFlight {
		w.inFlight[peer].Add(-w.inFlight[peer].Load() / 2)
	}
}
