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
