package server

import (
	"sync"
	"sync/atomic"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/wire"
)

// Requests are refused while more than maxHeldCount messages or maxHeldBytes wait for a sync.
const (
	maxHeldCount = 1 << 16
	maxHeldBytes = 128 << 20
)

// replySealer encrypts replies, and sorts them by whether they must wait for a sync.
type replySealer struct {
	random randomSource
	// expectedCount is how many nonces are read at once. unusedNonces is dropped when
	// the sealer is idle, so that a resumed memory image of an idle server repeats none.
	expectedCount int
	unusedNonces  []byte
	nonceStorage  [sliceSize * len(channel.Nonce{})]byte
	plaintext     []byte

	afterSync, immediate []relay.Reply
}

func (s *replySealer) addReply(route *relay.Route, session *channel.Session, reply *wire.Reply) {
	var nonce channel.Nonce
	if len(s.unusedNonces) == 0 {
		s.unusedNonces = s.nonceStorage[:min(max(s.expectedCount, 1), sliceSize)*len(nonce)]
		s.random.fill(s.unusedNonces)
	}
	s.unusedNonces = s.unusedNonces[copy(nonce[:], s.unusedNonces):]
	s.plaintext = reply.Append(s.plaintext[:0])
	sealed := relay.Reply{Route: *route, Frame: session.SealReply(nonce, s.plaintext), IsFixed: isFixed(reply)}
	if reply.Status == wire.StatusOK {
		s.afterSync = append(s.afterSync, sealed)
	} else {
		s.immediate = append(s.immediate, sealed)
	}
}

// peerOutput is an encoded message for peer.
type peerOutput struct {
	peer     coin.ServerIndex
	isUrgent bool
	data     []byte
}

// heldQueue holds outputs until their log positions are durable.
type heldQueue[T any] struct {
	outputs   []T
	positions []uint64
	// released is valid until the next call of release.
	released []T
}

func (q *heldQueue[T]) add(outputs []T, position uint64) {
	for _, output := range outputs {
		q.outputs, q.positions = append(q.outputs, output), append(q.positions, position)
	}
}

func (q *heldQueue[T]) release(durablePosition uint64) []T {
	keptCount := 0
	q.released = truncate(q.released)
	for index, position := range q.positions {
		if position <= durablePosition {
			q.released = append(q.released, q.outputs[index])
		} else {
			q.outputs[keptCount], q.positions[keptCount] = q.outputs[index], position
			keptCount++
		}
	}
	clear(q.outputs[keptCount:])
	q.outputs, q.positions = q.outputs[:keptCount], q.positions[:keptCount]
	return q.released
}

// outbox holds each message that shows a change until that change is synced. It is safe for concurrent use.
type outbox struct {
	host                 Host
	relay                *relay.Relay
	heldCount, heldBytes atomic.Int64

	mutex           sync.Mutex
	durablePosition uint64
	replies         heldQueue[relay.Reply]
	messages        heldQueue[peerOutput]
}

func (b *outbox) isFull() bool {
	return b.heldCount.Load() > maxHeldCount || b.heldBytes.Load() > maxHeldBytes
}

// submitReplies empties sealer. Its replies show nothing beyond the log position.
func (b *outbox) submitReplies(position uint64, sealer *replySealer) {
	if !b.hold(position, sealer.afterSync, nil) {
		b.relay.SendReplies(sealer.afterSync)
	}
	b.relay.SendReplies(sealer.immediate)
	sealer.afterSync, sealer.immediate = truncate(sealer.afterSync), truncate(sealer.immediate)
}

// submitMessages sends messages once position is durable. It does not retain the slice.
func (b *outbox) submitMessages(position uint64, messages []peerOutput) {
	if !b.hold(position, nil, messages) {
		b.sendMessages(messages)
	}
}

// hold keeps replies and messages, unless position is already durable.
func (b *outbox) hold(position uint64, replies []relay.Reply, messages []peerOutput) bool {
	if len(replies)+len(messages) == 0 {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if position <= b.durablePosition {
		return false
	}
	b.replies.add(replies, position)
	b.messages.add(messages, position)
	b.countHeld(replies, messages, 1)
	return true
}

func (b *outbox) countHeld(replies []relay.Reply, messages []peerOutput, sign int64) {
	size := 0
	for index := range replies {
		size += len(replies[index].Frame)
	}
	for index := range messages {
		size += len(messages[index].data)
	}
	b.heldCount.Add(sign * int64(len(replies)+len(messages)))
	b.heldBytes.Add(sign * int64(size))
}

// release sends everything that waited for a position up to durablePosition. It has one caller at a time.
func (b *outbox) release(durablePosition uint64) {
	b.mutex.Lock()
	b.durablePosition = durablePosition
	replies, messages := b.replies.release(durablePosition), b.messages.release(durablePosition)
	b.mutex.Unlock()
	b.countHeld(replies, messages, -1)
	b.relay.SendReplies(replies)
	b.sendMessages(messages)
}

func (b *outbox) sendMessages(messages []peerOutput) {
	for _, message := range messages {
		b.host.SendPeer(message.peer, message.data, message.isUrgent)
	}
}
