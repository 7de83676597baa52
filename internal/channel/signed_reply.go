package channel

import (
	"encoding/binary"

	"github.com/dchest/siphash"
)

const (
	signedHeaderSize = requestIDEnd + 8
	// MinReplyOverhead is what the reply to a ticket-keyed fix adds to its plaintext, in bytes.
	MinReplyOverhead = signedHeaderSize
)

// NeedsNonce reports whether SealReply uses its nonce.
func (s *Session) NeedsNonce() bool { return !s.isTicketKeyed }

// computeReplyMAC covers the request's whole nonce, because the key repeats for one coin, epoch and set of issuers.
func (s *Session) computeReplyMAC(plaintext []byte) uint64 {
	var buffer [64]byte
	input := append(append(buffer[:0], s.requestNonce[:]...), plaintext...)
	return siphash.Hash(binary.LittleEndian.Uint64(s.replyKey[:]), binary.LittleEndian.Uint64(s.replyKey[8:]), input)
}

// signReply returns the frame that authenticates plaintext without encrypting it. A fix's result holds no secret.
func (s *Session) signReply(plaintext []byte) []byte {
	frame := append(make([]byte, 0, signedHeaderSize+len(plaintext)), kindSignedReply)
	frame = binary.LittleEndian.AppendUint64(append(frame, s.requestNonce[:4]...), s.computeReplyMAC(plaintext))
	return append(frame, plaintext...)
}

// verifyReply appends the plaintext of a result of signReply to buffer, or returns ErrUnauthenticated.
func (s *Session) verifyReply(buffer, frame []byte) ([]byte, error) {
	plaintext, isSigned := GetUnverifiedPlaintext(frame)
	if !isSigned {
		return nil, ErrUnauthenticated
	}
	// Comparing two words takes constant time.
	//safeguard:false fix-result-needs-mac
	if binary.LittleEndian.Uint64(frame[requestIDEnd:]) != s.computeReplyMAC(plaintext) {
		return nil, ErrUnauthenticated
	}
	return append(buffer, plaintext...), nil
}

// GetUnverifiedPlaintext returns what anyone can read in frame, or false unless it is a signed reply.
func GetUnverifiedPlaintext(frame []byte) ([]byte, bool) {
	if len(frame) < signedHeaderSize || frame[0] != kindSignedReply {
		return nil, false
	}
	return frame[signedHeaderSize:], true
}
