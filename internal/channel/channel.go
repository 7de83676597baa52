// Package channel seals wallet requests and server replies into frames. A
// request is keyed by the AN of a key coin, or sealed to the server's public key
// with HPKE. There is no handshake and no connection state.
//
//	keyed request       1 | nonce (12) | key coin (4) | ChaCha20-Poly1305 ciphertext
//	public-key request  2 | nonce (12) | encapsulated key (32) | HPKE ciphertext
//	reply               3 | request ID (4) | fresh nonce (12) | ChaCha20-Poly1305 ciphertext
//	unknown key         4 | request ID (4)
//
// The request ID is the start of the request's nonce. A request's associated
// data is its header; a reply's is the request's nonce.
package channel

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"

	"golang.org/x/crypto/chacha20poly1305"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	kindKeyedRequest = iota + 1
	kindPublicKeyRequest
	kindReply
	kindUnknownKey
)

const (
	nonceEnd        = 1 + chacha20poly1305.NonceSize
	keyedHeaderSize = nonceEnd + 4
	requestIDEnd    = 1 + 4
	replyHeaderSize = requestIDEnd + chacha20poly1305.NonceSize

	// MaxRequestOverhead is the most that a request frame adds to its plaintext, in bytes.
	MaxRequestOverhead = publicKeyHeaderSize + chacha20poly1305.Overhead
	// ReplyOverhead is what a reply frame adds to its plaintext, in bytes.
	ReplyOverhead = replyHeaderSize + chacha20poly1305.Overhead
)

var (
	// ErrUnauthenticated reports a frame that is malformed or fails authentication.
	ErrUnauthenticated = errors.New("frame failed authentication")
	// ErrUnknownKey reports an unauthenticated hint that the server could not open the request.
	ErrUnknownKey = errors.New("server does not know the key coin")
)

// Nonce is a random value that is used for one frame.
type Nonce [chacha20poly1305.NonceSize]byte

// RequestID matches a reply to its request.
type RequestID uint32

// GetRequestID returns the ID of the request that uses n.
func (n Nonce) GetRequestID() RequestID { return RequestID(binary.LittleEndian.Uint32(n[:])) }

// Session holds what both ends need for the replies to one request.
type Session struct {
	requestNonce Nonce
	replyKey     [32]byte
}

// Header is the unauthenticated start of a request frame.
type Header struct {
	Nonce Nonce
	// IsKeyed is false for a public-key request, which has no KeyCoin.
	IsKeyed bool
	KeyCoin coin.ID
}

// ParseHeader returns the header of a request frame, or false if frame is not one.
func ParseHeader(frame []byte) (Header, bool) {
	switch {
	case len(frame) > keyedHeaderSize+chacha20poly1305.Overhead && frame[0] == kindKeyedRequest:
		return Header{Nonce(frame[1:nonceEnd]), true, coin.ID(binary.LittleEndian.Uint32(frame[nonceEnd:]))}, true
	case len(frame) > MaxRequestOverhead && frame[0] == kindPublicKeyRequest:
		return Header{Nonce: Nonce(frame[1:nonceEnd])}, true
	default:
		return Header{}, false
	}
}

// NewKeyedSession returns the request frame for plaintext under number, the
// server's AN of keyCoin, and the Session that opens its replies.
func NewKeyedSession(keyCoin coin.ID, number coin.AuthenticityNumber, nonce Nonce, plaintext []byte) (Session, []byte) {
	frame := make([]byte, 0, keyedHeaderSize+len(plaintext)+chacha20poly1305.Overhead)
	frame = append(append(frame, kindKeyedRequest), nonce[:]...)
	frame = binary.LittleEndian.AppendUint32(frame, uint32(keyCoin))
	frame = newAEAD(number.DeriveRequestKey()).Seal(frame, frame[1:nonceEnd], plaintext, frame)
	return Session{nonce, number.DeriveReplyKey()}, frame
}

// OpenKeyedRequest opens frame with number and appends its plaintext to buffer, or returns ErrUnauthenticated.
func OpenKeyedRequest(buffer, frame []byte, number coin.AuthenticityNumber) (Session, []byte, error) {
	header, ok := ParseHeader(frame)
	if !ok || !header.IsKeyed {
		return Session{}, nil, ErrUnauthenticated
	}
	plaintext, err := newAEAD(number.DeriveRequestKey()).Open(buffer, frame[1:nonceEnd], frame[keyedHeaderSize:], frame[:keyedHeaderSize])
	if err != nil {
		return Session{}, nil, ErrUnauthenticated
	}
	return Session{header.Nonce, number.DeriveReplyKey()}, plaintext, nil
}

// SealReply returns the reply frame for plaintext. nonce must be new for each
// call, since a replayed request may get a different answer.
func (s *Session) SealReply(nonce Nonce, plaintext []byte) []byte {
	frame := make([]byte, 0, ReplyOverhead+len(plaintext))
	frame = append(append(append(frame, kindReply), s.requestNonce[:4]...), nonce[:]...)
	return newAEAD(s.replyKey).Seal(frame, frame[requestIDEnd:], plaintext, s.requestNonce[:])
}

// BuildUnknownKeyFrame returns the hint for a request that could not be opened.
// It is smaller than any request.
func BuildUnknownKeyFrame(header Header) []byte {
	return append([]byte{kindUnknownKey}, header.Nonce[:4]...)
}

// ParseRequestID returns the request ID of a reply frame or hint, or false if frame is too short.
func ParseRequestID(frame []byte) (RequestID, bool) {
	if len(frame) < requestIDEnd {
		return 0, false
	}
	return RequestID(binary.LittleEndian.Uint32(frame[1:])), true
}

// OpenReply returns the plaintext of frame. It returns ErrUnknownKey for a hint,
// which anyone can forge, and ErrUnauthenticated for anything else.
func (s *Session) OpenReply(frame []byte) ([]byte, error) {
	if id, ok := ParseRequestID(frame); !ok || id != s.requestNonce.GetRequestID() {
		return nil, ErrUnauthenticated
	}
	if len(frame) == requestIDEnd && frame[0] == kindUnknownKey {
		return nil, ErrUnknownKey
	}
	if len(frame) < ReplyOverhead || frame[0] != kindReply {
		return nil, ErrUnauthenticated
	}
	plaintext, err := newAEAD(s.replyKey).Open(nil, frame[requestIDEnd:replyHeaderSize], frame[replyHeaderSize:], s.requestNonce[:])
	if err != nil {
		return nil, ErrUnauthenticated
	}
	return plaintext, nil
}

func newAEAD(key [32]byte) cipher.AEAD {
	aead, err := chacha20poly1305.New(key[:])
	if err != nil {
		panic(err) // Only FIPS-only mode refuses a 32-byte key.
	}
	return aead
}
