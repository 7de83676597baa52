package server

import (
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// turn is one hold of the Node's lock. It collects output, which endTurn encodes,
// seals and sends after unlocking.
type turn struct {
	now           time.Duration
	startPosition uint64
	replies       []*call
	messages      []peerSend
	// finished holds the calls that need no reply of their own.
	finished []*call

	// Scratch space.
	plaintext []byte
	parser    wire.RequestParser
	claims    ticket.Claims
	ids       []coin.ID
	reports   [coin.MaxServers]quorum.Report
	gated     []output
	immediate []output
}

// sendMode says when a peer message may leave.
type sendMode uint8

const (
	// sendAfterSync waits until every earlier change is synced. It is for messages that show state.
	sendAfterSync sendMode = 1 << iota
	// sendUrgent does not wait to share a write.
	sendUrgent
	// sendBulk is for requests that show no state and may wait to share a write.
	sendBulk sendMode = 0
)

type peerSend struct {
	peers   quorum.Set
	message wire.PeerMessage
	mode    sendMode
}

var turnPool = sync.Pool{New: func() any { return new(turn) }}

func (n *Node) beginTurn() *turn {
	t := newTurn()
	n.lockTurn(t)
	return t
}

// newTurn returns a turn of which only the scratch space may be used until lockTurn.
func newTurn() *turn {
	t, _ := turnPool.Get().(*turn)
	return t
}

func (n *Node) lockTurn(t *turn) {
	n.mutex.Lock()
	t.now, t.startPosition = n.config.Host.Now(), n.store.Position()
}

// send queues message, which must not change until endTurn, for each of peers.
func (t *turn) send(peers quorum.Set, message wire.PeerMessage, mode sendMode) {
	t.messages = append(t.messages, peerSend{peers, message, mode})
}

// sendTo queues message, which must not change until endTurn, for one peer.
func (t *turn) sendTo(peer coin.ServerIndex, message wire.PeerMessage, mode sendMode) {
	t.send(quorum.Set(0).With(peer), message, mode)
}

// reply queues c.reply with the current epoch. c must not be used after the turn.
func (n *Node) reply(t *turn, c *call) {
	c.reply.Op, c.reply.Epoch, c.reply.Incarnations = c.request.Op, n.epoch, n.countIncarnations()
	n.fillRandom(c.replyNonce[:])
	t.replies = append(t.replies, c)
}

// refuse queues a reply without a body.
func (n *Node) refuse(t *turn, c *call, status wire.Status) {
	if status == wire.StatusBusy {
		n.counters.BusyReplies++
	}
	c.reply.Status = status
	n.reply(t, c)
}

// endTurn unlocks the Node and sends t's output. t must not be used afterwards.
func (n *Node) endTurn(t *turn) {
	n.sendQuery(t)
	n.sendDueHeartbeats(t)
	position := n.store.Position()
	n.mutex.Unlock()
	if position != t.startPosition {
		n.config.Host.RequestFlush()
	}

	for _, send := range t.messages {
		encoded := wire.EncodePeerMessage(send.message)
		for peer := range send.peers.Members() {
			t.addOutput(send.mode&sendAfterSync != 0, output{
				route: route{kind: routePeer, peer: peer}, data: encoded, urgent: send.mode&sendUrgent != 0,
			})
		}
	}
	for _, c := range t.replies {
		t.plaintext = c.reply.Append(t.plaintext[:0])
		frame := c.session.SealReply(c.replyNonce, t.plaintext)
		t.addOutput(c.reply.Status == wire.StatusOK, output{route: c.route, server: n.config.Self, data: frame})
		recycleCall(c)
	}
	for _, c := range t.finished {
		recycleCall(c)
	}
	n.outbox.submit(position, t.gated, t.immediate)

	t.replies, t.finished, t.messages = truncate(t.replies), truncate(t.finished), truncate(t.messages)
	t.gated, t.immediate = truncate(t.gated), truncate(t.immediate)
	turnPool.Put(t)
}

func (t *turn) addOutput(isGated bool, o output) {
	if isGated {
		t.gated = append(t.gated, o)
	} else {
		t.immediate = append(t.immediate, o)
	}
}

// truncate empties slice and drops its references.
func truncate[T any](slice []T) []T {
	clear(slice)
	return slice[:0]
}
