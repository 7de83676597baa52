// Package outbox seals replies, and holds each reply or peer message until the changes that it shows are durable.
package outbox

import (
	"sync"
	"sync/atomic"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/route"
)

// Requests are refused while more than maxHeldCount messages or maxHeldBytes wait for a sync.
const (
	maxHeldCount = 1 << 16
	maxHeldBytes = 128 << 20
)

// Message is an encoded message for Peer.
type Message struct {
	Peer     coin.ServerIndex
	IsUrgent bool
	Data     []byte
	// Deliver, if not nil, is called instead, for a message to this server itself.
	Deliver func()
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
	q.released = fifo.Truncate(q.released)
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

// Outbox holds each message that shows a change until that change is synced. It is safe for concurrent use.
type Outbox struct {
	network              relay.Network
	relay                *relay.Relay
	heldCount, heldBytes atomic.Int64

	mutex           sync.Mutex
	durablePosition uint64
	replies         heldQueue[route.Reply]
	messages        heldQueue[Message]
}

// New returns an Outbox for a log that is durable up to durablePosition.
func New(network relay.Network, router *relay.Relay, durablePosition uint64) *Outbox {
	return &Outbox{network: network, relay: router, durablePosition: durablePosition}
}

// GetHeldCount returns the number of replies and messages that wait for a sync.
func (b *Outbox) GetHeldCount() int { return int(b.heldCount.Load()) }

// GetDurablePosition returns the log position of the latest Release.
func (b *Outbox) GetDurablePosition() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.durablePosition
}

// IsFull reports whether new requests must be refused.
func (b *Outbox) IsFull() bool {
	return b.heldCount.Load() > maxHeldCount || b.heldBytes.Load() > maxHeldBytes
}

// SubmitReplies empties sealer. Its replies show nothing beyond the log position.
func (b *Outbox) SubmitReplies(position uint64, sealer *Sealer) {
	if !b.hold(position, sealer.afterSync, nil) {
		b.relay.SendReplies(sealer.afterSync)
	}
	b.relay.SendReplies(sealer.immediate)
	sealer.afterSync, sealer.immediate = fifo.Truncate(sealer.afterSync), fifo.Truncate(sealer.immediate)
}

// SubmitMessages sends messages once position is durable. It does not retain the slice.
func (b *Outbox) SubmitMessages(position uint64, messages []Message) {
	if !b.hold(position, nil, messages) {
		b.sendMessages(messages)
	}
}

// hold keeps replies and messages, unless position is already durable.
func (b *Outbox) hold(position uint64, replies []route.Reply, messages []Message) bool {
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

func (b *Outbox) countHeld(replies []route.Reply, messages []Message, sign int64) {
	size := 0
	for index := range replies {
		size += len(replies[index].Frame)
	}
	for index := range messages {
		size += len(messages[index].Data)
	}
	b.heldCount.Add(sign * int64(len(replies)+len(messages)))
	b.heldBytes.Add(sign * int64(size))
}

// Release sends everything that waited for a position up to durablePosition. It has one caller at a time.
func (b *Outbox) Release(durablePosition uint64) {
	b.mutex.Lock()
	b.durablePosition = durablePosition
	replies, messages := b.replies.release(durablePosition), b.messages.release(durablePosition)
	b.mutex.Unlock()
	b.countHeld(replies, messages, -1)
	b.relay.SendReplies(replies)
	b.sendMessages(messages)
}

func (b *Outbox) sendMessages(messages []Message) {
	for _, message := range messages {
		if message.Deliver != nil {
			message.Deliver()
		} else {
			b.network.SendPeer(message.Peer, message.Data, message.IsUrgent)
		}
	}
}
