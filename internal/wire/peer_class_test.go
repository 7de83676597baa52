package wire

import (
	"testing"

	"example.com/lodestone/internal/protocol/quorum"
)

func TestGetPeerClass(t *testing.T) {
	buildBatch := func(kind RelayedKind) []byte { return AppendRelayed(nil, RelayedFrame{Kind: kind}) }
	largeReply := &QueryReply{Reports: make([]quorum.Report, MaxRequestCoins)}
	for index := range largeReply.Reports {
		largeReply.Reports[index].HasVote = true
	}
	for expected, messages := range map[PeerClass][][]byte{
		ClassControl: {EncodePeerMessage(&Heartbeat{}), EncodePeerMessage(&SetRead{}), EncodePeerMessage(&SetReply{})},
		ClassPayment: {
			EncodePeerMessage(&Propose{}), EncodePeerMessage(&Endorse{}), EncodePeerMessage(&Certify{}),
			EncodePeerMessage(&QueryReply{}), EncodePeerMessage(&Ping{SentAt: 1}),
			buildBatch(RelayedRequest), buildBatch(RelayedReply),
		},
		ClassBulk: {
			EncodePeerMessage(&CompareReply{}), EncodePeerMessage(&TicketCheck{}), EncodePeerMessage(largeReply),
			EncodePeerMessage(&Ping{IsBulk: true}), buildBatch(RelayedPulledFix), buildBatch(RelayedPulledFixReply),
			{kindPing}, {kindRelayed},
		},
	} {
		for index, message := range messages {
			if actual := GetPeerClass(message); actual != expected {
				t.Errorf("message %d of kind %d has class %v, expected %v", index, message[0], actual, expected)
			}
		}
	}
}
