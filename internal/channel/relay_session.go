package channel

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	relaySessionLabel = "Lodestone relay session v1"
	relayHeaderSize   = nonceEnd + len(RelayToken{})
)

// RelayKey is the secret that one process of a separate relay shares with its operator's server.
type RelayKey [32]byte

// RelaySecret is the secret of one wallet's session with a relay. It is independent of every AN.
type RelaySecret [32]byte

// Format prints a placeholder for every verb, so that the secret cannot reach a log.
func (RelayKey) Format(state fmt.State, verb rune) { coin.AuthenticityNumber{}.Format(state, verb) }

// Format prints a placeholder for every verb, so that the secret cannot reach a log.
func (RelaySecret) Format(state fmt.State, verb rune) { coin.AuthenticityNumber{}.Format(state, verb) }

// RelayToken is the public part of a session: key coin (4), expiry (4) and a random salt (12).
// Each request repeats it, so the relay stores nothing for a session.
type RelayToken [20]byte

// NewRelayToken returns the token of a session for the owner of keyCoin, which ends at the stamp expiry.
func NewRelayToken(keyCoin coin.ID, expiry uint32, salt Nonce) (token RelayToken) {
	binary.LittleEndian.PutUint32(token[:], uint32(keyCoin))
	binary.LittleEndian.PutUint32(token[4:], expiry)
	copy(token[8:], salt[:])
	return token
}

// GetKeyCoin returns the coin that the wallet has proved to the server.
func (t *RelayToken) GetKeyCoin() coin.ID { return coin.ID(binary.LittleEndian.Uint32(t[:])) }

// GetExpiry returns the stamp from which the relay refuses t.
func (t *RelayToken) GetExpiry() uint32 { return binary.LittleEndian.Uint32(t[4:]) }

// DeriveSecret returns the secret of the session with token, at the fleet file with fleetSequence.
func (k *RelayKey) DeriveSecret(token *RelayToken, fleetSequence uint8) RelaySecret {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(append(append([]byte(relaySessionLabel), fleetSequence), token[:]...))
	return RelaySecret(mac.Sum(nil))
}

// NewRelaySession returns the request frame for plaintext under secret, and the Session that opens its replies.
func NewRelaySession(token *RelayToken, secret *RelaySecret, nonce Nonce, plaintext []byte) (Session, []byte) {
	frame := make([]byte, 0, relayHeaderSize+len(plaintext)+tagSize)
	frame = append(append(append(frame, kindRelaySession), nonce[:]...), token[:]...)
	requestKey, replyKey := deriveDirectionKeys(*secret)
	return Session{requestNonce: nonce, replyKey: replyKey}, sealRequest(frame, requestKey, plaintext)
}

// ParseRelayHeader returns the unauthenticated start of a result of NewRelaySession, or false if frame is not one.
// IsRequest is false for such a frame, so no server opens or forwards it.
func ParseRelayHeader(frame []byte) (Header, RelayToken, bool) {
	if len(frame) <= relayHeaderSize+tagSize || frame[0] != kindRelaySession {
		return Header{}, RelayToken{}, false
	}
	token := RelayToken(frame[nonceEnd:])
	return Header{Nonce: Nonce(frame[1:]), KeyCoin: token.GetKeyCoin()}, token, true
}

// OpenRequest opens a result of NewRelaySession and appends its plaintext to buffer, or returns ErrUnauthenticated.
// It does not check the expiry.
func (k *RelayKey) OpenRequest(buffer, frame []byte, fleetSequence uint8) (Session, []byte, error) {
	header, token, ok := ParseRelayHeader(frame)
	if !ok {
		return Session{}, nil, ErrUnauthenticated
	}
	requestKey, replyKey := deriveDirectionKeys(k.DeriveSecret(&token, fleetSequence))
	plaintext, err := openRequest(buffer, frame, relayHeaderSize, requestKey)
	if err != nil {
		return Session{}, nil, err
	}
	return Session{requestNonce: header.Nonce, replyKey: replyKey}, plaintext, nil
}

// deriveDirectionKeys returns the two keys of the channel with secret.
func deriveDirectionKeys(secret RelaySecret) (requestKey, replyKey [32]byte) {
	input := append(make([]byte, 0, len(secret)+1), secret[:]...)
	return sha256.Sum256(append(input, directionRequest)), sha256.Sum256(append(input, directionReply))
}
