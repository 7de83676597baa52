package simulator

import (
	"fmt"
	"strings"

	"example.com/lodestone/internal/wire"
)

// KindSet is a set of message kinds. Bit i stands for the peer messages whose first byte is i+1, and the wallet kinds follow.
type KindSet uint32

// A request and its reply are different kinds, so that a rule can affect either.
const (
	kindWalletRequest KindSet = 1 << (wire.PeerKindCount + iota)
	kindWalletReply

	kindCount   = wire.PeerKindCount + 2
	allKinds    = KindSet(1<<kindCount - 1)
	walletKinds = kindWalletRequest | kindWalletReply
)

// The peer kinds that traces name.
var (
	kindHeartbeat        = findKind(new(wire.Heartbeat))
	kindSetRead          = findKind(new(wire.SetRead))
	kindSetReply         = findKind(new(wire.SetReply))
	kindQuery            = findKind(new(wire.Query))
	kindQueryReply       = findKind(new(wire.QueryReply))
	kindTicketCheck      = findKind(new(wire.TicketCheck))
	kindTicketCheckReply = findKind(new(wire.TicketCheckReply))
	kindPropose          = findKind(new(wire.Propose))
	kindEndorse          = findKind(new(wire.Endorse))
	kindCertify          = findKind(new(wire.Certify))
	kindCompare          = findKind(new(wire.Compare))
	kindCompareReply     = findKind(new(wire.CompareReply))
	kindDiff             = findKind(new(wire.Diff))
	kindClose            = findKind(new(wire.Close))
	kindIssueRequest     = findKind(new(wire.IssueRequest))
	kindIssueReply       = findKind(new(wire.IssueReply))
	kindPing             = findKind(new(wire.Ping))
	kindRelayed          = findRelayedKinds()
)

func getKind(peerMessage []byte) KindSet { return 1 << (peerMessage[0] - 1) }

func findKind(message wire.PeerMessage) KindSet { return getKind(wire.EncodePeerMessage(message)) }

func findRelayedKinds() (kinds KindSet) {
	for bit := range byte(wire.PeerKindCount) {
		if wire.IsRelayed([]byte{bit + 1}) {
			kinds |= 1 << bit
		}
	}
	return kinds
}

// newPeerMessage returns the zero message of the kind with bit, or nil if that kind is no wire.PeerMessage.
func newPeerMessage(bit int) wire.PeerMessage {
	// The error only says that the fields are missing.
	message, _ := wire.ParsePeerMessage([]byte{byte(bit + 1)})
	return message
}

// String returns the names of the kinds in s.
func (s KindSet) String() string {
	if s == allKinds {
		return "all"
	}
	var names []string
	for bit := range kindCount {
		switch kind := s & (1 << bit); {
		case kind == kindWalletRequest:
			names = append(names, "WalletRequest")
		case kind == kindWalletReply:
			names = append(names, "WalletReply")
		case kind&kindRelayed != 0:
			names = append(names, "Relayed")
		case kind != 0:
			names = append(names, strings.TrimPrefix(fmt.Sprintf("%T", newPeerMessage(bit)), "*wire."))
		}
	}
	return strings.Join(names, "|")
}
