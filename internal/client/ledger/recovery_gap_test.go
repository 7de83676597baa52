package ledger

import (
	"testing"

	"example.com/lodestone/internal/wire"
)

// The horizon of incarnation 3 says nothing of what incarnation 2 has lost.
func TestRecoveryThatSkipsAnIncarnationIsRefused(t *testing.T) {
	var l Ledger
	l.handled[4] = 1
	if entries, isComplete := l.AcceptRecovery(wire.Recovery{Server: 4, From: 2, To: 3, Horizon: 100}, 0, 1); len(entries) > 0 || isComplete || l.GetHandled(4) != 1 {
		t.Errorf("entries %+v, isComplete %t and handled incarnation %d, expected none, false and 1", entries, isComplete, l.GetHandled(4))
	}
}

func TestReplayKeepsAServersOwnNumberUntilItIsRefuted(t *testing.T) {
	const server = 4
	live, replayed := New(), New()
	for _, number := range []uint32{9, 2} {
		for _, entry := range live.AcceptIncarnation(server, live.GetHandled(server), &wire.Reply{Epoch: 7, Incarnations: number}) {
			live.Apply(&entry)
			replayed.Apply(&entry)
		}
		expected := map[uint32]uint32{9: 9, 2: 0}[number]
		if actual, polled := replayed.GetHandled(server), replayed.ListHandledFor(0)[server]; actual != expected || polled != 0 {
			t.Errorf("after number %d: handled incarnation %d, and %d in another server's poll, expected %d and 0", number, actual, polled, expected)
		}
	}
}
