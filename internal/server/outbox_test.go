package server

import (
	"slices"
	"testing"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/outbox"
	"example.com/lodestone/internal/wire"
)

// sendTicketRequest passes a request for a ticket to server, without a tick or a flush.
func (f *repairFleet) sendTicketRequest(server coin.ServerIndex) channel.Session {
	request := f.buildRequest(wire.OpTicket, []coin.ID{repairKeyCoin}, server)
	session, frame := channel.NewKeyedSession(repairKeyCoin, f.deriveNumber(repairKeyCoin, server), channel.Nonce{}, request.Append(nil))
	f.drivers[server].node.HandlePackets(buildDatagram(server, frame))
	return session
}

// takeReplies removes and opens the packets of server, which each hold one reply under session.
func (f *repairFleet) takeReplies(server coin.ServerIndex, session *channel.Session) (replies []wire.Reply) {
	for _, packet := range f.drivers[server].packets {
		for envelope := range wire.ParseEnvelopes(packet.Data) {
			plaintext, err := session.OpenReply(nil, envelope.Frame)
			f.requireNoError(err)
			reply, err := wire.ParseReply(plaintext)
			f.requireNoError(err)
			replies = append(replies, reply)
		}
	}
	f.drivers[server].packets = nil
	return replies
}

func TestFullOutboxRefusesRequestsUntilTheNextSync(t *testing.T) {
	t.Parallel()
	const server = 1
	// An outbox must be full before it holds maxCount messages of size bytes.
	for name, test := range map[string]struct{ maxCount, size int }{"count": {1 << 20, 0}, "bytes": {1 << 10, 1 << 20}} {
		f := newRepairFleet(t, 2)
		node, messages := f.drivers[server].node, []outbox.Message{{Data: make([]byte, test.size)}}
		f.requireNoError(node.Flush())
		node.store.PutStamp(node.store.GetStamp())
		requireStatus := func(expected ...wire.Status) {
			t.Helper()
			replies := f.takeReplies(server, new(f.sendTicketRequest(server)))
			if !slices.EqualFunc(replies, expected, func(reply wire.Reply, status wire.Status) bool { return reply.Status == status }) {
				t.Fatalf("limit on %s: replies = %+v, expected the statuses %v", name, replies, expected)
			}
		}
		// The first ticket waits for the sync.
		requireStatus()
		for count := 0; count < test.maxCount && !node.outbox.IsFull(); count++ {
			node.outbox.SubmitMessages(node.store.Position(), messages)
		}
		requireStatus(wire.StatusBusy)
		f.requireNoError(node.Flush())
		requireStatus(wire.StatusOK, wire.StatusOK)
		if status := node.GetStatus(); status.UnsyncedMessages != 0 || status.Counters.BusyReplies != 1 {
			t.Errorf("limit on %s: %d unsynced messages and %d busy replies, expected 0 and 1", name, status.UnsyncedMessages, status.Counters.BusyReplies)
		}
	}
}
