package wire

// PeerClass is the queue and connection of a peer link in which a message travels.
// Messages of one class arrive in order, and never wait for those of another.
type PeerClass uint8

const (
	// ClassControl carries liveness, epochs and keys.
	ClassControl PeerClass = iota
	// ClassPayment carries what a payment can wait for.
	ClassPayment
	// ClassBulk carries catch-up, anti-entropy, repairs and the replies to large queries.
	ClassBulk
	// PeerClassCount is the number of classes.
	PeerClassCount
)

// maxPaymentReplySize is the size of the largest QueryReply in ClassPayment, in bytes: about 150 votes.
// Every server queries every other about a large payment, so those replies outweigh all its other messages.
const maxPaymentReplySize = 8 << 10

var peerClassNames = [PeerClassCount]string{"control", "payment", "bulk"}

// String returns the name with which a connection declares class c.
func (c PeerClass) String() string { return peerClassNames[c] }

// GetPeerClass returns the class of an encoded peer message.
func GetPeerClass(message []byte) PeerClass {
	if len(message) == 0 {
		return ClassControl
	}
	switch message[0] {
	// A SetReply shares the order of the heartbeats, whose echo shows that it is no longer in flight.
	case kindHeartbeat, kindSetRead, kindSetReply, kindMigrationStatus:
		return ClassControl
	// A Certify shares the order of the Propose for its locks.
	case kindPropose, kindEndorse, kindCertify, kindClose, kindQuery:
		return ClassPayment
	case kindQueryReply:
		if len(message) <= maxPaymentReplySize {
			return ClassPayment
		}
	case kindRelayed:
		if len(message) > 1 {
			return RelayedKind(message[1] & relayedKindMask).GetClass()
		}
	case kindPing:
		if len(message) > 1 && message[1]&1 == 0 { // The bit is Ping.IsBulk.
			return ClassPayment
		}
	}
	return ClassBulk
}

// GetClass returns the class of a batch whose first frame has kind k.
func (k RelayedKind) GetClass() PeerClass {
	if k == RelayedRequest || k == RelayedReply {
		return ClassPayment
	}
	return ClassBulk
}
