package channel

import (
	"crypto/sha256"
	"encoding/binary"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
)

const ticketKeyedHeaderSize = nonceEnd + 4 + 4 + 4

// ticketKeyLabel starts the hash of the shares. No other hash input of the protocol has its first byte.
const ticketKeyLabel = "Lodestone ticket key v3"

// The directions of a channel.
const (
	directionRequest = iota
	directionReply
)

// Shares holds the key shares that Issuers gave the owner of Version for the server Target.
type Shares struct {
	Target  coin.ServerIndex
	Version coin.Version
	Issuers quorum.Set
	// Values is indexed by issuer.
	Values [coin.MaxServers]ticket.Share
}

// deriveKeys returns the key of each direction. The shares are under independent keys,
// so their XOR is secret while one of them is. Each hash input fits one block.
func (s *Shares) deriveKeys() (requestKey, replyKey [32]byte) {
	var low, high uint64
	for issuer := range s.Issuers.Members() {
		share := &s.Values[issuer]
		low, high = low^binary.LittleEndian.Uint64(share[:]), high^binary.LittleEndian.Uint64(share[8:])
	}
	input := append(append(make([]byte, 0, sha256.BlockSize), ticketKeyLabel...), byte(s.Target))
	input = binary.LittleEndian.AppendUint32(input, uint32(s.Issuers))
	input = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(input, low), high)
	return sha256.Sum256(append(input, directionRequest)), sha256.Sum256(append(input, directionReply))
}

// NewTicketKeyedSession returns the request frame for plaintext under shares, and the Session that opens its replies.
func NewTicketKeyedSession(shares *Shares, nonce Nonce, plaintext []byte) (Session, []byte) {
	frame := make([]byte, 0, ticketKeyedHeaderSize+len(plaintext)+tagSize)
	frame = append(append(frame, byte(KindTicketKeyed)), nonce[:]...)
	frame = binary.LittleEndian.AppendUint32(frame, uint32(shares.Version.Coin))
	frame = binary.LittleEndian.AppendUint32(frame, uint32(shares.Version.Generation))
	frame = binary.LittleEndian.AppendUint32(frame, uint32(shares.Issuers))
	requestKey, replyKey := shares.deriveKeys()
	session := Session{requestNonce: nonce, replyKey: replyKey, isTicketKeyed: true}
	return session, sealRequest(frame, requestKey, plaintext)
}

// OpenTicketKeyedRequest opens frame with the shares that its Header names, and appends
// its plaintext to buffer, or returns ErrUnauthenticated.
func OpenTicketKeyedRequest(buffer, frame []byte, shares *Shares) (Session, []byte, error) {
	header, ok := ParseHeader(frame)
	if !ok || header.Kind != KindTicketKeyed {
		return Session{}, nil, ErrUnauthenticated
	}
	requestKey, replyKey := shares.deriveKeys()
	plaintext, err := openRequest(buffer, frame, ticketKeyedHeaderSize, requestKey)
	return Session{requestNonce: header.Nonce, replyKey: replyKey, isTicketKeyed: true}, plaintext, err
}

// IsTicketKeyed reports whether frame has the kind of a fix under key shares.
func IsTicketKeyed(frame []byte) bool { return len(frame) > 0 && Kind(frame[0]) == KindTicketKeyed }
