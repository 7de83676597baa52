package server

import (
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

func TestIssuerSealsBoxesOnlyForSyncedPassingCoinsOfItsEpoch(t *testing.T) {
	t.Parallel()
	const relay, issuer = 1, 2
	f := newRepairFleet(t, 5)
	node := f.drivers[issuer].node
	var replies []*wire.IssueReply
	f.isDropped = func(_, _ coin.ServerIndex, message []byte) bool {
		parsed, _ := wire.ParsePeerMessage(message)
		if reply, ok := parsed.(*wire.IssueReply); ok {
			replies = append(replies, reply)
		}
		return false
	}
	withoutNumber, fenced := node.store.Get(1), node.store.Get(2)
	withoutNumber.HasNumber, withoutNumber.Number, fenced.Fenced = false, coin.AuthenticityNumber{}, true
	node.store.Put(1, withoutNumber)
	node.store.Put(2, fenced)
	f.castVote(issuer, 3)

	valid := wire.IssueRequest{Target: repairTarget, Coins: f.buildRequest(wire.OpTicket, []coin.ID{0, 1, 2, 3, 4}, issuer).Coins, Lengths: []uint16{1, 4}}
	valid.Epoch, valid.Coins[4].Generation = node.GetStatus().Epoch, 2
	otherEpoch, ownTarget, unknownTarget := valid, valid, valid
	otherEpoch.Epoch, ownTarget.Target, unknownTarget.Target = valid.Epoch+1, issuer, coin.MaxServers
	for _, request := range []*wire.IssueRequest{&valid, &otherEpoch, &ownTarget, &unknownTarget} {
		node.HandlePeerMessages(relay, [][]byte{wire.EncodePeerMessage(request)})
	}
	if len(replies) != 0 {
		t.Fatalf("%d replies left before the sync, expected 0", len(replies))
	}
	if f.requireNoError(node.Flush()); len(replies) != 3 || len(replies[1].Boxes)+len(replies[2].Boxes) != 0 {
		t.Fatalf("got %d replies, expected 3, with no box for another epoch or for the issuer itself", len(replies))
	}
	if reply := replies[0]; reply.Boxes[0] == (ticket.Box{}) || reply.Boxes[1] != (ticket.Box{}) || !slices.Equal(reply.Refused, []uint16{1, 2, 3, 4}) {
		t.Errorf("reply = %+v, expected a box for coin 0 only", reply)
	}
}
