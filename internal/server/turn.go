package server

import (
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// turn is one hold of the Node's lock. It collects output, which endTurn encodes,
// seals and sends after unlocking.
type turn struct {
	now           time.Duration
	startPosition uint64
	replies       []*call
	messages      []peerSend

	// Scratch space.
	reports   [coin.MaxServers]quorum.Report
	sealer    replySealer
	afterSync []peerOutput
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
	t, _ := turnPool.Get().(*turn)
	n.mutex.Lock()
	t.now, t.startPosition = n.config.Host.Now(), n.store.Position()
	return t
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
	c.reply.Op, c.reply.Epoch, c.reply.Incarnations, c.reply.Stamp = c.request.Op, n.epoch, n.countIncarnations(), n.clock.GetStamp(t.now)
	t.replies = append(t.replies, c)
}

// refuse queues a reply without a body.
func (n *Node) refuse(t *turn, c *call, status wire.Status) {
	if status == wire.StatusBusy {
		n.frontend.mutex.Lock()
		n.frontend.counters.BusyReplies++
		n.frontend.mutex.Unlock()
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
			if isUrgent := send.mode&sendUrgent != 0; send.mode&sendAfterSync != 0 {
				t.afterSync = append(t.afterSync, peerOutput{peer, isUrgent, encoded})
			} else {
				n.config.Host.SendPeer(peer, encoded, isUrgent)
			}
		}
	}
	t.sealer.random, t.sealer.expectedCount = n.random, len(t.replies)
	for _, c := range t.replies {
		t.sealer.addReply(&c.route, &c.session, &c.reply)
		recycleCall(c)
	}
	n.outbox.submitReplies(position, &t.sealer)
	n.outbox.submitMessages(position, t.afterSync)
	t.replies, t.messages, t.afterSync, t.sealer.unusedNonces = truncate(t.replies), truncate(t.messages), truncate(t.afterSync), nil
	turnPool.Put(t)
}

// truncate empties slice and drops its references.
func truncate[T any](slice []T) []T {
	clear(slice)
	return slice[:0]
}
