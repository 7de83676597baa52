// Package step holds the input and output of the components that run under a server's
// writer lock: a wallet's [Call], and the [Step] that collects what they send.
package step

import (
	"sync"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/entropy"
	"example.com/lodestone/internal/server/outbox"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/wire"
)

// Step is one hold of the writer lock. It collects output, which Submit encodes, seals and sends after the lock is released.
type Step struct {
	// Now is the time, and StartPosition the log position, at which the Step began.
	Now           time.Duration
	StartPosition uint64

	replies  []*Call
	messages []peerSend

	// Scratch space.
	sealer    outbox.Sealer
	afterSync []outbox.Message
}

// Runner runs functions under the writer lock, for a component that does part of its work outside it.
type Runner interface {
	// RunLocked calls run, which sends nothing.
	RunLocked(run func())
	// RunStep calls run, and then sends the output of its Step.
	RunStep(run func(*Step))
	// RequestFlush asks for a sync of the changes made in RunLocked. It needs no lock.
	RequestFlush()
}

// SendMode says when a peer message may leave.
type SendMode uint8

const (
	// SendAfterSync waits until every earlier change is synced. It is for messages that show state.
	SendAfterSync SendMode = 1 << iota
	// SendUrgent does not wait to share a write.
	SendUrgent
	// SendBulk is for requests that show no state and may wait to share a write.
	SendBulk SendMode = 0
)

type peerSend struct {
	peers   quorum.Set
	message wire.PeerMessage
	mode    SendMode
}

var stepPool = sync.Pool{New: func() any { return new(Step) }}

// New returns a Step without output.
func New() *Step {
	s, _ := stepPool.Get().(*Step)
	return s
}

// Send queues message, which must not change until Submit, for each of peers.
func (s *Step) Send(peers quorum.Set, message wire.PeerMessage, mode SendMode) {
	s.messages = append(s.messages, peerSend{peers, message, mode})
}

// SendTo queues message, which must not change until Submit, for one peer.
func (s *Step) SendTo(peer coin.ServerIndex, message wire.PeerMessage, mode SendMode) {
	s.Send(quorum.Set(0).With(peer), message, mode)
}

// Reply queues c.Reply. c must not be used after the Step.
func (s *Step) Reply(c *Call) { s.replies = append(s.replies, c) }

// Submit sends the output of s, which shows nothing beyond the log position. s must not be used afterwards.
func (s *Step) Submit(position uint64, box *outbox.Outbox, network relay.Network, random entropy.Source) {
	for _, send := range s.messages {
		encoded := wire.EncodePeerMessage(send.message)
		for peer := range send.peers.Members() {
			if isUrgent := send.mode&SendUrgent != 0; send.mode&SendAfterSync != 0 {
				s.afterSync = append(s.afterSync, outbox.Message{Peer: peer, IsUrgent: isUrgent, Data: encoded})
			} else {
				network.SendPeer(peer, encoded, isUrgent)
			}
		}
	}
	s.sealer.Expect(random, len(s.replies))
	for _, c := range s.replies {
		s.sealer.AddReply(&c.Route, &c.Session, &c.Reply)
		recycleCall(c)
	}
	box.SubmitReplies(position, &s.sealer)
	box.SubmitMessages(position, s.afterSync)
	s.replies, s.messages, s.afterSync = fifo.Truncate(s.replies), fifo.Truncate(s.messages), fifo.Truncate(s.afterSync)
	s.sealer.DropNonces()
	stepPool.Put(s)
}
