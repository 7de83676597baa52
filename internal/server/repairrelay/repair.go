package repairrelay

import (
	"cmp"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

// state is the stage of a repair. A repair passes them in order, and returns to stateQueued if its tickets become void.
type state uint8

const (
	stateRemoved state = iota
	// stateQueued awaits the Pacer.
	stateQueued
	// stateCollecting awaits the issuers.
	stateCollecting
	// stateTicketed awaits the wallet's fix.
	stateTicketed
	// stateHeld awaits the target's allowance.
	stateHeld
	// stateForwarded awaits the target's reply.
	stateForwarded
	stateAnswered
	stateCount
)

// sender is the key coin that a request has proved. All requests without one share the zero sender.
type sender struct {
	keyCoin coin.ID
	isKeyed bool
}

// repair is one list of coins of one wallet, for one target.
type repair struct {
	id      uint64
	path    route.PushPath
	session channel.Session
	sender  sender
	coins   []coin.Version
	holders quorum.Set
	target  coin.ServerIndex
	asksAll bool
	// roundTrip is what the wallet has stated.
	roundTrip time.Duration

	state state
	// changeCount counts the changes of state.
	changeCount        uint32
	changedAt, heardAt time.Duration

	// source and issuers describe the latest tickets, from stateTicketed on.
	source  *ticketSource
	issuers quorum.Set
	// fixID is the request ID of the latest fix.
	fixID channel.RequestID
	// tickets is set in stateTicketed.
	tickets *wire.CollectReply
	// frame is the fix, or in stateAnswered the target's reply.
	frame []byte
}

// isOpen reports whether r counts towards maxOpenCount in state s. Without a key coin that
// ends with the tickets, or one wallet could hold the shared count by sending no fix.
func (r *repair) isOpen(s state) bool {
	return s == stateQueued || s == stateCollecting || s == stateTicketed && r.sender.isKeyed
}

// getKeylessWeight returns what r counts towards maxKeylessWeight in state s.
func (r *repair) getKeylessWeight(s state) int {
	if s != stateTicketed || r.sender.isKeyed {
		return 0
	}
	return max(len(r.coins), wire.MaxSmallRepairCoins)
}

// getActiveTime returns the time from which r counts as abandoned. Repeated requests keep only a queued repair alive.
func (r *repair) getActiveTime() time.Duration {
	if r.state == stateQueued {
		return r.heardAt
	}
	return r.changedAt
}

// entry refers to a repair until its next change of state.
type entry struct {
	repair      *repair
	changeCount uint32
}

// IsObsolete implements flow.Message.
func (e entry) IsObsolete() bool { return e.changeCount != e.repair.changeCount }

// queue holds repairs of one state, oldest first. A change of state removes a repair.
type queue struct{ fifo.CompactingQueue[entry] }

// peek returns the oldest repair, or nil.
func (q *queue) peek() *repair {
	for ; q.Len() > 0; q.Pop() {
		if oldest := q.At(0); !oldest.IsObsolete() {
			return oldest.repair
		}
	}
	return nil
}

// admissionQueue holds the queued repairs for one target. Those with and without a key coin take turns, since anyone can send the latter.
type admissionQueue struct {
	keyed, keyless queue
	isKeyedNext    bool
}

func (q *admissionQueue) getQueue(isKeyed bool) *queue {
	if isKeyed {
		return &q.keyed
	}
	return &q.keyless
}

// peek returns the repair whose turn it is, or nil.
func (q *admissionQueue) peek() *repair {
	return cmp.Or(q.getQueue(q.isKeyedNext).peek(), q.getQueue(!q.isKeyedNext).peek())
}

// countAhead returns the most repairs that start before r.
func (q *admissionQueue) countAhead(r *repair) int {
	ownCount := q.getQueue(r.sender.isKeyed).Len()
	return ownCount + min(ownCount, q.getQueue(!r.sender.isKeyed).Len())
}

// setState moves r to next, updates every count, and returns the entry for the queue of that state.
func (s *Service) setState(r *repair, next state, now time.Duration) entry {
	coinCounts := &s.targets[r.target].coinCounts
	coinCounts[r.state] -= len(r.coins)
	coinCounts[next] += len(r.coins)
	s.keylessWeight += r.getKeylessWeight(next) - r.getKeylessWeight(r.state)
	switch {
	case r.isOpen(next) == r.isOpen(r.state):
	case r.isOpen(next):
		s.openCounts[r.sender]++
	case s.openCounts[r.sender] > 1:
		s.openCounts[r.sender]--
	default:
		delete(s.openCounts, r.sender)
	}
	if r.state == stateRemoved {
		s.repairs[r.id], s.coinCount = r, s.coinCount+len(r.coins)
	}
	if next == stateRemoved {
		delete(s.repairs, r.id)
		s.coinCount -= len(r.coins)
	}
	if r.tickets = nil; next < stateHeld {
		r.frame = nil
	}
	r.state, r.changedAt = next, now
	if r.changeCount++; r.getKeylessWeight(next) > 0 {
		s.keyless.Push(entry{r, r.changeCount})
	}
	return entry{r, r.changeCount}
}

func (o *Output) addPush(r *repair, reply *wire.CollectReply) {
	if path, isAllowed := r.path.Spend(reply.ComputeMaxPacketSize()); isAllowed {
		o.Pushes = append(o.Pushes, route.Push{Route: path, Session: r.session, Collect: reply})
	}
}

// addResult adds the target's reply to r.
func (o *Output) addResult(r *repair) {
	size := wire.PacketHeaderSize + wire.MaxEnvelopeOverhead + len(r.frame)
	if _, isAllowed := r.path.Spend(size); isAllowed && (size <= wire.MaxDatagramSize || r.path.Endpoint.Stream != 0) {
		packet := wire.AppendEnvelope(make([]byte, 0, size), wire.Envelope{Client: r.path.Client, Server: r.target, Frame: r.frame})
		o.Packets = append(o.Packets, wire.Packet{Endpoint: r.path.Endpoint, Data: packet})
	}
}
