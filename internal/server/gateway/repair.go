package gateway

import (
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

// state is the stage of a repair. A repair passes them in order, and returns to the queue if its tickets become void.
type state uint8

const (
	stateRemoved state = iota
	// stateQueued awaits the pacer. A standing repair is only a standingEntry until then.
	stateQueued
	// stateCollecting awaits the issuers.
	stateCollecting
	// stateNotified awaits the wallet's request. It is for a standing repair that sends no tickets, or no longer does.
	stateNotified
	// stateTicketed awaits the wallet's fix.
	stateTicketed
	// stateHeld awaits the target's allowance.
	stateHeld
	// stateForwarded awaits the target's reply.
	stateForwarded
	stateAnswered
	stateCount
)

// sender is the key coin that a request has proved, or else its TCP connection with keylessBit.
type sender uint64

const keylessBit sender = 1 << 63

func identifySender(origin *route.Origin) sender {
	if origin.IsKeyed {
		return sender(origin.KeyCoin)
	}
	return keylessBit | sender(origin.Route.Endpoint.Stream)
}

func (s sender) isKeyed() bool { return s&keylessBit == 0 }

// senderState describes a sender that has open repairs.
type senderState struct {
	openCount int
	// finishTag is that of its latest request, which was for target.
	finishTag float64
	target    coin.ServerIndex
}

// repair is one list of coins of one wallet, for one target.
type repair struct {
	id     uint64
	sender sender
	coins  []coin.Version
	// holders holds the servers that probably have the ANs of coins.
	holders quorum.Set
	target  coin.ServerIndex
	asksAll bool
	// roundTrip is the wallet's without queueing, or 0 if that is unknown.
	roundTrip time.Duration

	// subscription is nil unless the repair is standing. next is then its next repair.
	subscription *subscription
	next         *repair
	// sendCount counts the transmissions of the notice, and isInAnswer means that the first answered a poll.
	sendCount  uint8
	isInAnswer bool

	// The fields up to heapIndex belong to a requested repair.
	path    route.PushPath
	session channel.Session
	class   class
	// cost, finishTag and heapIndex are set in stateQueued.
	cost, finishTag float64
	heapIndex       int

	state state
	// changeCount counts the changes of state, and attempt those that have ended a wait for tickets.
	changeCount, attempt uint32
	changedAt, heardAt   time.Duration

	// source and issuers describe the latest tickets. source is nil before the first.
	source  *ticketSource
	issuers quorum.Set
	// fixID is the request ID of the latest fix.
	fixID channel.RequestID
	// tickets is set in stateTicketed.
	tickets *wire.CollectReply
	// fragments is nil before the first fragment of a fix.
	fragments *wire.Reassembly
	// frame is the fix, or in stateAnswered the target's reply.
	frame []byte
}

// isOpen reports whether r counts towards maxOpenCount in state s. Without a key coin that
// ends with the tickets, or a few wallets could hold maxKeylessOpenCount by sending no fix.
func (r *repair) isOpen(s state) bool {
	return r.subscription == nil &&
		(s == stateQueued || s == stateCollecting || s == stateTicketed && r.sender.isKeyed())
}

// getKeylessWeight returns what r counts towards maxKeylessWeight in state s.
func (r *repair) getKeylessWeight(s state) int {
	if s != stateTicketed || r.sender.isKeyed() || r.subscription != nil {
		return 0
	}
	return max(len(r.coins), wire.MaxSmallRepairCoins)
}

// isBackingOff reports whether the notice of r has been pushed more than once without an answer.
func (r *repair) isBackingOff() bool { return r.state < stateHeld && r.sendCount > 1 && !r.isInAnswer }

// getActiveTime returns the time from which r counts as abandoned. Repeated requests keep only a queued repair alive.
func (r *repair) getActiveTime() time.Duration {
	if r.state == stateQueued {
		return r.heardAt
	}
	return r.changedAt
}

func (r *repair) getPath() *route.PushPath {
	if r.subscription != nil {
		return &r.subscription.path
	}
	return &r.path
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

// setCoins replaces the coins of the standing repair r.
func (g *Gateway) setCoins(r *repair, coins []coin.Version) {
	g.targets[r.target].coinCounts[r.state] += len(coins) - len(r.coins)
	g.coinCount += len(coins) - len(r.coins)
	r.coins = coins
}

// setState moves r to next, updates every count, and returns the entry for the queue of that state.
func (g *Gateway) setState(r *repair, next state, now time.Duration) entry {
	t := &g.targets[r.target]
	t.coinCounts[r.state] -= len(r.coins)
	t.coinCounts[next] += len(r.coins)
	g.keylessWeight += r.getKeylessWeight(next) - r.getKeylessWeight(r.state)
	g.updateOpenCounts(r, next)
	if r.state == stateQueued {
		t.queue.removeRequest(r)
	}
	if r.state == stateRemoved {
		g.repairs[r.id], g.coinCount = r, g.coinCount+len(r.coins)
	}
	if next == stateRemoved {
		delete(g.repairs, r.id)
		g.coinCount -= len(r.coins)
		if r.subscription != nil {
			r.subscription.unlinkRepair(r)
		}
	}
	if next < stateHeld {
		r.frame = nil
	}
	if next != stateQueued && next != stateCollecting {
		r.attempt++
	}
	r.state, r.changedAt, r.tickets = next, now, nil
	r.changeCount++
	if r.getKeylessWeight(next) > 0 {
		g.keyless.Push(entry{r, r.changeCount})
	}
	return entry{r, r.changeCount}
}

// updateOpenCounts precedes the move of r to next.
func (g *Gateway) updateOpenCounts(r *repair, next state) {
	if r.isOpen(next) == r.isOpen(r.state) {
		return
	}
	state, change := g.senders[r.sender], -1
	if r.isOpen(next) {
		change = 1
	}
	if !r.sender.isKeyed() {
		g.keylessOpenCount += change
	}
	state.openCount += change
	if state.openCount == 0 {
		delete(g.senders, r.sender)
	} else {
		g.senders[r.sender] = state
	}
}

func (o *Output) addPush(r *repair, reply *wire.CollectReply) {
	if path, isAllowed := r.path.Spend(reply.ComputeMaxPacketSize()); isAllowed {
		o.Pushes = append(o.Pushes, route.Push{Route: path, Session: r.session, Collect: reply})
	}
}

// addResult adds the target's reply to r.
func (o *Output) addResult(r *repair) {
	path, size := r.getPath(), wire.PacketHeaderSize+wire.MaxEnvelopeOverhead+len(r.frame)
	if _, isAllowed := path.Spend(size); isAllowed && (size <= wire.MaxDatagramSize || path.Endpoint.Stream != 0) {
		envelope := wire.Envelope{Client: path.Client, Server: r.target, Frame: r.frame}
		packet := wire.AppendEnvelope(make([]byte, 0, size), envelope)
		o.Packets = append(o.Packets, wire.Packet{Endpoint: path.Endpoint, Data: packet})
	}
}
