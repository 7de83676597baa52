package membership

import (
	"slices"

	"example.com/lodestone/internal/wire"
)

// maxSetsInFlight is how many revisions of the own set may be in heartbeats on their way to one peer.
const maxSetsInFlight = 3

// setWindow keeps copies of the incarnation set from queueing on a slow link to one peer. A link is
// ordered, so a message has arrived or is lost once the peer echoes the Sequence of that heartbeat or a later one.
type setWindow struct {
	// sequence is that of the last heartbeat sent, and settledSequence the latest that is not in flight.
	sequence, settledSequence uint64
	inFlight                  []sentSet
	// isWithheld means that the last heartbeat omitted a set that the peer has not merged.
	isWithheld bool
	// replyID is the ID of the last set read answered, and replySequence that of the next heartbeat after the answer.
	replyID, replySequence uint64
}

type sentSet struct{ sequence, revision uint64 }

// admitSet reports whether the heartbeat with w.sequence may carry the set with revision, and if so records that.
func (w *setWindow) admitSet(revision uint64) bool {
	w.inFlight = slices.DeleteFunc(w.inFlight, func(sent sentSet) bool { return sent.sequence <= w.settledSequence })
	w.isWithheld = len(w.inFlight) >= maxSetsInFlight || slices.ContainsFunc(w.inFlight, func(sent sentSet) bool { return sent.revision == revision })
	if !w.isWithheld {
		w.inFlight = append(w.inFlight, sentSet{w.sequence, revision})
	}
	return !w.isWithheld
}

// admitReply reports whether the set read with id has no answer in flight, and if so records one.
func (w *setWindow) admitReply(id uint64) bool {
	if id == w.replyID && w.replySequence > w.settledSequence {
		return false
	}
	w.replyID, w.replySequence = id, w.sequence+1
	return true
}

// settle applies the echo of heartbeat, and reports whether a withheld set should be sent now.
// Nothing is in flight to a new process.
func (w *setWindow) settle(heartbeat *wire.Heartbeat, isNewProcess bool) (isDue bool) {
	previous := w.settledSequence
	if isNewProcess {
		w.settledSequence = w.sequence
	} else if heartbeat.Echo <= w.sequence { // A higher one is for an earlier process of this server.
		//safeguard:replace window-echo-releases-lost-set max(previous, heartbeat.Echo) => previous
		w.settledSequence = max(previous, heartbeat.Echo)
	}
	isDue = w.isWithheld && slices.ContainsFunc(w.inFlight, func(sent sentSet) bool { return previous < sent.sequence && sent.sequence <= w.settledSequence })
	w.isWithheld = w.isWithheld && !isDue
	return isDue
}
