package flow

import "time"

// Window bounds the work in flight, in any unit, such as coins or bytes. While it is in use, it doubles with each
// round trip until the first congestion. Congestion halves it once for each round trip, and it then
// grows by an eighth, or by one request if that is more.
type Window struct {
	minSize, maxSize int
	size             float64
	inFlight         int
	// wasCongested ends the doubling.
	wasCongested bool
	// Work that was sent before reducedAt does not change the size.
	reducedAt time.Duration
	// peakInFlight is the most work in flight since none was.
	peakInFlight int
}

// slowGrowthDivisor divides the growth of a Window after its first congestion.
const slowGrowthDivisor = 8

// NewWindow returns an empty Window of initialSize, which stays from minSize to maxSize.
func NewWindow(minSize, initialSize, maxSize int) Window {
	return Window{minSize: minSize, maxSize: maxSize, size: float64(min(max(initialSize, minSize), maxSize))}
}

// GetSize returns the current bound.
func (w *Window) GetSize() int { return int(w.size) }

// GetInFlight returns the amount that was acquired and not released.
func (w *Window) GetInFlight() int { return w.inFlight }

// GetRoom returns the amount that may be acquired.
func (w *Window) GetRoom() int { return max(w.GetSize()-w.inFlight, 0) }

// Acquire counts amount as in flight, even if that exceeds the size.
func (w *Window) Acquire(amount int) {
	w.inFlight += amount
	w.peakInFlight = max(w.peakInFlight, w.inFlight)
}

// Cancel releases amount without changing the size.
func (w *Window) Cancel(amount int) {
	w.inFlight -= amount
	if w.inFlight == 0 {
		w.peakInFlight = 0
	}
}

// Release releases amount, which was in flight from sentAt to now. isCongested
// means that it timed out, was refused as busy, or met more queueing than the caller allows.
func (w *Window) Release(amount int, isCongested bool, sentAt, now time.Duration) {
	if isCongested && sentAt >= w.reducedAt {
		w.size = max(min(w.size, float64(w.peakInFlight))/2, float64(w.minSize))
		w.wasCongested, w.reducedAt = true, now
	} else {
		w.increaseSize(amount, !w.wasCongested, sentAt)
	}
	w.Cancel(amount)
}

// ReleaseWithHeadroom releases amount, which was sent at sentAt and met less than half of the queueing that the caller
// allows. Twice the size would not be congested either, so the size doubles with each round trip as at the start.
func (w *Window) ReleaseWithHeadroom(amount int, sentAt time.Duration) {
	w.increaseSize(amount, true, sentAt)
	w.Cancel(amount)
}

func (w *Window) increaseSize(amount int, isDoubling bool, sentAt time.Duration) {
	switch {
	case sentAt < w.reducedAt || 2*w.peakInFlight < w.GetSize():
		// Nothing has tested the current size.
	case isDoubling:
		w.size = min(w.size+float64(amount), float64(w.maxSize))
	default:
		share := min(max(1.0/slowGrowthDivisor, float64(amount)/w.size), 1)
		w.size = min(w.size+float64(amount)*share, float64(w.maxSize))
	}
}
