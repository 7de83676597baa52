package channel

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
)

const (
	publicKeyHeaderSize = nonceEnd + 32
	hpkeInfo            = "lodestone channel v1"
	replyKeyContext     = "reply"
)

// NewPrivateKey returns the X25519 channel key with the given secret scalar.
func NewPrivateKey(secret [32]byte) (hpke.PrivateKey, error) {
	return hpke.DHKEM(ecdh.X25519()).NewPrivateKey(secret[:])
}

// ParsePublicKey parses the result of hpke.PublicKey.Bytes.
func ParsePublicKey(encoded []byte) (hpke.PublicKey, error) {
	return hpke.DHKEM(ecdh.X25519()).NewPublicKey(encoded)
}

// NewPublicKeySession returns the request frame for plaintext sealed to key,
// and the Session that opens its replies.
func NewPublicKeySession(key hpke.PublicKey, nonce Nonce, plaintext []byte) (Session, []byte, error) {
	encapsulatedKey, sender, err := hpke.NewSender(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(hpkeInfo))
	if err != nil {
		return Session{}, nil, fmt.Errorf("encapsulate to channel key: %w", err)
	}
	header := append(append([]byte{byte(KindPublicKey)}, nonce[:]...), encapsulatedKey...)
	ciphertext, err := sender.Seal(header, plaintext)
	if err != nil {
		return Session{}, nil, fmt.Errorf("seal request: %w", err)
	}
	session, err := exportSession(nonce, sender.Export)
	return session, append(header, ciphertext...), err
}

// OpenPublicKeyRequest opens frame with key, or returns ErrUnauthenticated.
func OpenPublicKeyRequest(frame []byte, key hpke.PrivateKey) (Session, []byte, error) {
	header, ok := ParseHeader(frame)
	if !ok || header.Kind != KindPublicKey || header.IsBound {
		return Session{}, nil, ErrUnauthenticated
	}
	// The clipped capacity keeps the library from appending into the ciphertext.
	encapsulatedKey := frame[nonceEnd:publicKeyHeaderSize:publicKeyHeaderSize]
	recipient, err := hpke.NewRecipient(encapsulatedKey, key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(hpkeInfo))
	if err != nil {
		return Session{}, nil, ErrUnauthenticated
	}
	plaintext, err := recipient.Open(frame[:publicKeyHeaderSize], frame[publicKeyHeaderSize:])
	if err != nil {
		return Session{}, nil, ErrUnauthenticated
	}
	session, err := exportSession(header.Nonce, recipient.Export)
	return session, plaintext, err
}

func exportSession(nonce Nonce, export func(context string, length int) ([]byte, error)) (Session, error) {
	replyKey, err := export(replyKeyContext, len(Session{}.replyKey))
	if err != nil {
		return Session{}, fmt.Errorf("export reply key: %w", err)
	}
	return Session{requestNonce: nonce, replyKey: [32]byte(replyKey)}, nil
}
