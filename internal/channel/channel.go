// Package channel seals wallet requests and server replies into frames. A
// request is keyed by the AN of a key coin or by the key shares that came with tickets,
// or sealed to the server's public key with HPKE. There is no handshake and no connection state.
//
//	keyed request       1 | nonce (12) | key coin (4) | ChaCha20-Poly1305 ciphertext
//	public-key request  2 | nonce (12) | encapsulated key (32) | HPKE ciphertext
//	reply               3 | request ID (4) | fresh nonce (12) | ChaCha20-Poly1305 ciphertext
//	unknown key         4 | request ID (4)
//	ticket-keyed fix    5 | nonce (12) | coin (4) | generation (4) | issuers (4) | ChaCha20-Poly1305 ciphertext
//	bound request       6 | nonce (12) | key coin (4) | encapsulated key (32) | ChaCha20-Poly1305 ciphertext
//	bound, without coin 7 | nonce (12) | encapsulated key (32) | ChaCha20-Poly1305 ciphertext
//	to a separate relay 8 | nonce (12) | key coin (4) | expiry (4) | salt (12) | ChaCha20-Poly1305 ciphertext
//	reply to kind 5     9 | request ID (4) | SipHash-2-4 of the request's nonce and the plaintext (8) | plaintext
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
	"example.com/lodestone/internal/protocol/quorum"
)

// Kind is the first byte of a frame.
type Kind uint8

// The kinds of requests.
const (
	KindKeyed       Kind = 1
	KindPublicKey   Kind = 2
	KindTicketKeyed Kind = 5
)

const (
	kindReply        = 3
	kindUnknownKey   = 4
	kindBound        = 6
	kindCoinless     = 7
	kindRelaySession = 8
	kindSignedReply  = 9
)

const (
	tagSize         = chacha20poly1305.Overhead
	nonceEnd        = 1 + chacha20poly1305.NonceSize
	keyedHeaderSize = nonceEnd + 4
	requestIDEnd    = 1 + 4
	replyHeaderSize = requestIDEnd + chacha20poly1305.NonceSize

	// MaxRequestOverhead is the most that a request frame adds to its plaintext, in bytes.
	MaxRequestOverhead = boundHeaderSize + chacha20poly1305.Overhead
	// ReplyOverhead is the most that a reply frame adds to its plaintext, in bytes.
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
	// isTicketKeyed means that the replies are signed, and not encrypted.
	isTicketKeyed bool
}

// Header is the unauthenticated start of a request frame.
type Header struct {
	Nonce Nonce
	Kind  Kind
	// IsBound means that a request of KindKeyed is also under a Binding, or one of KindPublicKey under that alone.
	IsBound bool
	// KeyCoin is the coin of the AN or of the key shares. A public-key request has none.
	KeyCoin coin.ID
	// Generation and Issuers name the key shares of KindTicketKeyed.
	Generation coin.Generation
	Issuers    quorum.Set
}

var headerSizes = [...]int{
	KindKeyed: keyedHeaderSize, KindPublicKey: publicKeyHeaderSize, KindTicketKeyed: ticketKeyedHeaderSize,
	kindBound: boundHeaderSize, kindCoinless: publicKeyHeaderSize,
}

// IsRequest reports whether frame has the kind and at least the size of a request.
func IsRequest(frame []byte) bool {
	return len(frame) > 0 && int(frame[0]) < len(headerSizes) && headerSizes[frame[0]] > 0 && len(frame) > headerSizes[frame[0]]+tagSize
}

// ParseHeader returns the header of a request frame, or false if frame is not one.
func ParseHeader(frame []byte) (Header, bool) {
	if !IsRequest(frame) {
		return Header{}, false
	}
	header := Header{Nonce: Nonce(frame[1:nonceEnd]), Kind: Kind(frame[0])}
	switch frame[0] {
	case kindBound:
		header.Kind, header.IsBound = KindKeyed, true
	case kindCoinless:
		header.Kind, header.IsBound = KindPublicKey, true
	}
	if header.Kind != KindPublicKey {
		header.KeyCoin = coin.ID(binary.LittleEndian.Uint32(frame[nonceEnd:]))
	}
	if header.Kind == KindTicketKeyed {
		header.Generation = coin.Generation(binary.LittleEndian.Uint32(frame[keyedHeaderSize:]))
		header.Issuers = quorum.Set(binary.LittleEndian.Uint32(frame[keyedHeaderSize+4:]))
	}
	return header, true
}

// sealRequest appends the encrypted plaintext to header, which holds the nonce and is the associated data.
func sealRequest(header []byte, key [32]byte, plaintext []byte) []byte {
	return newAEAD(key).Seal(header, header[1:nonceEnd], plaintext, header)
}

func openRequest(buffer, frame []byte, headerSize int, key [32]byte) ([]byte, error) {
	plaintext, err := newAEAD(key).Open(buffer, frame[1:nonceEnd], frame[headerSize:], frame[:headerSize])
	if err != nil {
		return nil, ErrUnauthenticated
	}
	return plaintext, nil
}

// NewKeyedSession returns the request frame for plaintext under number, the
// server's AN of keyCoin, and the Session that opens its replies.
func NewKeyedSession(keyCoin coin.ID, number coin.AuthenticityNumber, nonce Nonce, plaintext []byte) (Session, []byte) {
	frame := make([]byte, 0, keyedHeaderSize+len(plaintext)+chacha20poly1305.Overhead)
	frame = append(append(frame, byte(KindKeyed)), nonce[:]...)
	frame = binary.LittleEndian.AppendUint32(frame, uint32(keyCoin))
	session := Session{requestNonce: nonce, replyKey: number.DeriveReplyKey()}
	return session, sealRequest(frame, number.DeriveRequestKey(), plaintext)
}

// OpenKeyedRequest opens frame with number and appends its plaintext to buffer, or returns ErrUnauthenticated.
func OpenKeyedRequest(buffer, frame []byte, number coin.AuthenticityNumber) (Session, []byte, error) {
	header, ok := ParseHeader(frame)
	if !ok || header.Kind != KindKeyed || header.IsBound {
		return Session{}, nil, ErrUnauthenticated
	}
	plaintext, err := openRequest(buffer, frame, keyedHeaderSize, number.DeriveRequestKey())
	if err != nil {
		return Session{}, nil, err
	}
	return Session{requestNonce: header.Nonce, replyKey: number.DeriveReplyKey()}, plaintext, nil
}

// SealReply returns the reply frame for plaintext. nonce must be new for each
// call, since a replayed request may get a different answer.
func (s *Session) SealReply(nonce Nonce, plaintext []byte) []byte {
	if s.isTicketKeyed {
		return s.signReply(plaintext)
	}
	// The associated data shares the frame's allocation, so that s does not escape to the heap.
	associated := append(make([]byte, 0, len(nonce)+ReplyOverhead+len(plaintext)), s.requestNonce[:]...)
	frame := append(append(append(associated[len(nonce):], kindReply), s.requestNonce[:4]...), nonce[:]...)
	return newAEAD(s.replyKey).Seal(frame, frame[requestIDEnd:], plaintext, associated)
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

// OpenReply appends the plaintext of frame to buffer. It returns ErrUnknownKey for a hint,
// which anyone can forge, and ErrUnauthenticated for anything else.
func (s *Session) OpenReply(buffer, frame []byte) ([]byte, error) {
	if id, ok := ParseRequestID(frame); !ok || id != s.requestNonce.GetRequestID() {
		return nil, ErrUnauthenticated
	}
	if len(frame) == requestIDEnd && frame[0] == kindUnknownKey {
		return nil, ErrUnknownKey
	}
	if s.isTicketKeyed {
		return s.verifyReply(buffer, frame)
	}
	if len(frame) < ReplyOverhead || frame[0] != kindReply {
		return nil, ErrUnauthenticated
	}
	plaintext, err := newAEAD(s.replyKey).Open(buffer, frame[requestIDEnd:replyHeaderSize], frame[replyHeaderSize:], s.requestNonce[:])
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
