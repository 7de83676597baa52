package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// boxOffsets holds the offset of one byte in each part of a ticket.Box.
var boxOffsets = map[string]int{"MAC": 0, "share": len(ticket.MAC{}), "check value": len(ticket.Box{}) - 1}

// corruptBoxes changes the byte at offset of each box in message, and reports whether that is an IssueReply.
func corruptBoxes(message []byte, offset int) bool {
	parsed, _ := wire.ParsePeerMessage(message)
	reply, isIssueReply := parsed.(*wire.IssueReply)
	if isIssueReply {
		for index := range reply.Boxes {
			reply.Boxes[index][offset]++
		}
		copy(message, wire.EncodePeerMessage(reply))
	}
	return isIssueReply
}

// repairDespiteFault repairs one coin while the first server for which misbehave returns true is faulty. That is the
// sender of a message if isSender, and otherwise its receiver. misbehave may change the message.
func repairDespiteFault(t *testing.T, isSender bool, timeout time.Duration, misbehave func(message []byte) bool) {
	t.Parallel()
	f := newWalletFleet(t, 2, time.Millisecond)
	var faulty *coin.ServerIndex
	f.isDropped = func(from, server coin.ServerIndex, message []byte) bool {
		if isSender {
			server = from
		}
		if (faulty == nil || *faulty == server) && misbehave(message) {
			faulty = &server
		}
		return false
	}
	if f.awaitRepair(f.openFracturedWallet(1, 1<<repairTarget), timeout); faulty == nil {
		t.Error("no message was changed")
	}
}

func TestRepairSucceedsDespiteAnIssuerWithWrongBoxes(t *testing.T) {
	for name, offset := range boxOffsets {
		t.Run(name, func(t *testing.T) {
			repairDespiteFault(t, true, 2*time.Second, func(message []byte) bool { return corruptBoxes(message, offset) })
		})
	}
}

func TestRepairSucceedsDespiteARelayThatAltersBoxes(t *testing.T) {
	for name, offset := range boxOffsets {
		t.Run(name, func(t *testing.T) {
			repairDespiteFault(t, false, 5*time.Second, func(message []byte) bool { return corruptBoxes(message, offset) })
		})
	}
}

// The relay answers every request, and replaces the tickets before they expire.
func TestRepairSucceedsDespiteARelayThatForwardsNoFix(t *testing.T) {
	repairDespiteFault(t, true, 2*ticket.TTL, func(message []byte) bool {
		isRelayed := wire.IsRelayed(message)
		if isRelayed {
			clear(message)
		}
		return isRelayed
	})
}

// The target confirms each fix, and then loses the AN. Repair has no timeout, so it must end by itself.
func TestRepairEndsDespiteATargetThatKeepsNoNumber(t *testing.T) {
	t.Parallel()
	f := newWalletFleet(t, 2, time.Millisecond)
	w, coins := f.openFracturedWallet(1, 1<<repairTarget), f.drivers[repairTarget].node.store
	fractured := coins.Get(0)
	w.carryPacket = func(_ coin.ServerIndex, _ int, deliver func()) {
		coins.Put(0, fractured)
		deliver()
	}
	var repairResult *client.RepairResult
	w.Repair(nil, 0, nil, func(result client.RepairResult, err error) {
		f.requireNoError(err)
		repairResult = &result
	})
	if f.waitUntil("Repair has ended", 30*time.Second, func() bool { return repairResult != nil }); len(repairResult.Unhealthy) != 1 || w.requestCounts[wire.OpFix] < 2 {
		t.Errorf("%d unhealthy coins after %d fixes, expected 1 after several", len(repairResult.Unhealthy), w.requestCounts[wire.OpFix])
	}
}

// An unanswered fix would use its relay's allowance until its tickets expire.
func TestTargetRefusesAPulledFrameThatIsNoFix(t *testing.T) {
	t.Parallel()
	const relay = 1
	f := newRepairFleet(t, 2)
	seal := func(plaintext []byte) []byte {
		_, frame := channel.NewKeyedSession(repairKeyCoin, f.deriveNumber(repairKeyCoin, repairTarget), channel.Nonce{7}, plaintext)
		return frame
	}
	for name, frame := range map[string][]byte{
		"wrong public key": append([]byte{byte(channel.KindPublicKey), 7}, make([]byte, 200)...),
		"malformed fix":    seal([]byte{byte(wire.OpFix)}),
		"keepalive":        seal((&wire.Request{Op: wire.OpPoll, Poll: &wire.Poll{IsKeepalive: true}}).Append(nil)),
		"check":            seal(f.buildRequest(wire.OpCheck, []coin.ID{1}, repairTarget).Append(nil)),
	} {
		refusalCount := 0
		f.isDropped = func(_, to coin.ServerIndex, message []byte) bool {
			for reply := range wire.ParseRelayed(message) {
				if wire.IsRelayed(message) && to == relay && string(reply.Frame) == string(channel.BuildUnknownKeyFrame(channel.Header{Nonce: channel.Nonce{7}})) {
					refusalCount++
				}
			}
			return false
		}
		f.drivers[repairTarget].node.HandlePeerMessages(relay, [][]byte{wire.AppendRelayed(nil, wire.RelayedFrame{Kind: wire.RelayedPulledFix, Frame: frame})})
		if f.runSteps(10); refusalCount != 1 {
			t.Errorf("%s: the target sent %d refusals, expected 1", name, refusalCount)
		}
	}
}
