package ledger

import (
	"testing"

	"example.com/lodestone/internal/protocol/quorum"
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
		for _, entry := range live.AcceptIncarnation(server, live.GetBaseline(server), &wire.Reply{Epoch: 7, Incarnations: number}) {
			live.Apply(&entry)
			replayed.Apply(&entry)
		}
		expected := map[uint32]uint32{9: 9, 2: 0}[number]
		if actual, polled := replayed.GetHandled(server), replayed.ListHandledFor(0)[server]; actual != expected || polled != 0 {
			t.Errorf("after number %d: handled incarnation %d, and %d in another server's poll, expected %d and 0", number, actual, polled, expected)
		}
	}
}

func TestLateReplyCountsOnlyInTheEpochOfAHandledRecovery(t *testing.T) {
	const server, oldEpoch, newEpoch = 4, 7, 8
	for _, number := range []uint32{2, 9} {
		l := New()
		l.handled[server] = 1
		baseline := l.GetBaseline(server)
		entries, _ := l.AcceptRecovery(wire.Recovery{Server: server, From: 1, To: 2}, 0, newEpoch)
		l.Apply(&entries[0])
		falseReply := &wire.Reply{Epoch: oldEpoch, Incarnations: number}
		if entries := l.AcceptIncarnation(server, baseline, falseReply); len(entries) > 0 || l.IsCurrent(server, baseline.GetAcknowledgement(falseReply)) {
			t.Errorf("number %d in the old epoch gave the entries %+v or is current, expected neither", number, entries)
		}
		if !l.IsCurrent(server, baseline.GetAcknowledgement(&wire.Reply{Epoch: newEpoch, Incarnations: 2})) {
			t.Error("number 2 in the new epoch is not current, expected it to be")
		}
	}
}

func TestVoteUnderAClaimedNumberIsOutdatedByTheReplacementOfThatNumber(t *testing.T) {
	const server, oldEpoch, newEpoch = 4, 7, 8
	l, falseReply := New(), &wire.Reply{Epoch: oldEpoch, Incarnations: 2}
	l.handled[server] = 1
	l.Apply(&l.AcceptIncarnation(server, l.GetBaseline(server), falseReply)[0])
	ack := l.GetBaseline(server).GetAcknowledgement(falseReply)
	wasCurrent := l.IsCurrent(server, ack)
	entries, _ := l.AcceptRecovery(wire.Recovery{Server: server, From: 1, To: 2}, 0, newEpoch)
	if l.Apply(&entries[0]); !wasCurrent || l.IsCurrent(server, ack) {
		t.Errorf("IsCurrent is %t before the notice and %t after it, expected true and false", wasCurrent, l.IsCurrent(server, ack))
	}
}

func TestServerRepeatsARelaysHorizonOnlyInAnotherEpoch(t *testing.T) {
	const relayEpoch = 7
	recovery := wire.Recovery{Server: 4, From: 1, To: 2, Horizon: 100}
	for epoch, expected := range map[quorum.Epoch]EntryKind{relayEpoch: EntryChecked, relayEpoch + 1: EntryRecovery} {
		l := New()
		l.handled[4] = 1
		entries, _ := l.AcceptRelayedRecovery(recovery, relayEpoch)
		l.Apply(&entries[0])
		entries, _ = l.AcceptRecovery(recovery, 0, epoch)
		if entries[0].Kind != expected || entries[0].Incarnations != 1 {
			t.Errorf("epoch %d gave the entry %+v, expected kind %v and incarnation 1", epoch, entries[0], expected)
		}
	}
}
