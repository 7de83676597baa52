package channel

import (
	"crypto/hpke"
	"encoding/binary"
	"fmt"
	"sync"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	encapsulatedKeySize = 32
	boundHeaderSize     = keyedHeaderSize + encapsulatedKeySize
	bindingInfo         = "lodestone binding v1"
	// bindingGenerationSize bounds each of a BindingCache's two maps.
	bindingGenerationSize = 1 << 20
)

type bindingSecret = [16]byte

// Binding is a secret that one wallet process shares with the holder of a channel key. Requests to a
// server that has replaced another are keyed by it as well as by an AN, which the former operator knows.
// A host's requests without a key coin are keyed by it alone, so that they share one public-key operation.
type Binding struct {
	PublicKey       hpke.PublicKey
	encapsulatedKey []byte
	secret          bindingSecret
}

// NewBinding returns a new Binding to key.
func NewBinding(key hpke.PublicKey) (*Binding, error) {
	encapsulatedKey, sender, err := hpke.NewSender(key, hpke.HKDFSHA256(), hpke.ExportOnly(), []byte(bindingInfo))
	if err != nil {
		return nil, fmt.Errorf("encapsulate to channel key: %w", err)
	}
	secret, err := exportBindingSecret(sender.Export)
	return &Binding{key, encapsulatedKey, secret}, err
}

func exportBindingSecret(export func(context string, length int) ([]byte, error)) (secret bindingSecret, err error) {
	exported, err := export("", len(secret))
	copy(secret[:], exported)
	return secret, err
}

// NewSession is NewKeyedSession under b.
func (b *Binding) NewSession(keyCoin coin.ID, number coin.AuthenticityNumber, nonce Nonce, plaintext []byte) (Session, []byte) {
	frame := make([]byte, 0, boundHeaderSize+len(plaintext)+tagSize)
	frame = append(append(frame, kindBound), nonce[:]...)
	frame = append(binary.LittleEndian.AppendUint32(frame, uint32(keyCoin)), b.encapsulatedKey...)
	requestKey, replyKey := number.DeriveBoundKeys(&b.secret)
	return Session{requestNonce: nonce, replyKey: replyKey}, sealRequest(frame, requestKey, plaintext)
}

// NewCoinlessSession is NewPublicKeySession under b. Each request has keys of its own.
func (b *Binding) NewCoinlessSession(nonce Nonce, plaintext []byte) (Session, []byte) {
	frame := make([]byte, 0, publicKeyHeaderSize+len(plaintext)+tagSize)
	frame = append(append(append(frame, kindCoinless), nonce[:]...), b.encapsulatedKey...)
	requestKey, replyKey := padNonce(nonce).DeriveBoundKeys(&b.secret)
	return Session{requestNonce: nonce, replyKey: replyKey}, sealRequest(frame, requestKey, plaintext)
}

// padNonce returns what stands for the AN in the keys of a request without a key coin.
func padNonce(nonce Nonce) (number coin.AuthenticityNumber) {
	copy(number[:], nonce[:])
	return number
}

// getEncapsulatedKey returns the end of the header of frame, whose Header.IsBound is true.
// The clipped capacity keeps the library from appending into the ciphertext.
func getEncapsulatedKey(frame []byte) []byte {
	end := headerSizes[frame[0]]
	return frame[end-encapsulatedKeySize : end : end]
}

// bindingID is the first half of an encapsulated key.
type bindingID [16]byte

// BindingCache opens bound requests. It remembers the secrets of recent Bindings, so that
// only the first request of each needs public-key work. It is safe for concurrent use.
type BindingCache struct {
	mutex             sync.Mutex
	current, previous map[bindingID]bindingSecret
}

// Contains reports whether c needs no public-key work to open frame, whose Header.IsBound is true.
func (c *BindingCache) Contains(frame []byte) bool {
	_, exists := c.findSecret(bindingID(getEncapsulatedKey(frame)))
	return exists
}

func (c *BindingCache) findSecret(id bindingID) (bindingSecret, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	secret, exists := c.current[id]
	if !exists {
		if secret, exists = c.previous[id]; exists {
			c.storeSecret(id, secret)
		}
	}
	return secret, exists
}

// storeSecret runs under the mutex.
func (c *BindingCache) storeSecret(id bindingID, secret bindingSecret) {
	if c.current == nil || len(c.current) >= bindingGenerationSize {
		c.current, c.previous = map[bindingID]bindingSecret{}, c.current
	}
	c.current[id] = secret
}

// OpenRequest is OpenKeyedRequest that also opens a request under a Binding to key.
func (c *BindingCache) OpenRequest(buffer, frame []byte, number coin.AuthenticityNumber, key hpke.PrivateKey) (Session, []byte, error) {
	if !IsRequest(frame) || frame[0] != kindBound {
		return OpenKeyedRequest(buffer, frame, number)
	}
	return c.openBoundRequest(buffer, frame, number, key)
}

// OpenCoinlessRequest opens a result of Binding.NewCoinlessSession for key, or returns ErrUnauthenticated.
func (c *BindingCache) OpenCoinlessRequest(buffer, frame []byte, key hpke.PrivateKey) (Session, []byte, error) {
	if !IsRequest(frame) || frame[0] != kindCoinless {
		return Session{}, nil, ErrUnauthenticated
	}
	return c.openBoundRequest(buffer, frame, padNonce(Nonce(frame[1:nonceEnd])), key)
}

func (c *BindingCache) openBoundRequest(buffer, frame []byte, number coin.AuthenticityNumber, key hpke.PrivateKey,
) (Session, []byte, error) {
	encapsulatedKey := getEncapsulatedKey(frame)
	secret, isCached := c.findSecret(bindingID(encapsulatedKey))
	if !isCached {
		recipient, err := hpke.NewRecipient(encapsulatedKey, key, hpke.HKDFSHA256(), hpke.ExportOnly(), []byte(bindingInfo))
		if err == nil {
			secret, err = exportBindingSecret(recipient.Export)
		}
		if err != nil {
			return Session{}, nil, ErrUnauthenticated
		}
	}
	requestKey, replyKey := number.DeriveBoundKeys(&secret)
	plaintext, err := openRequest(buffer, frame, headerSizes[frame[0]], requestKey)
	if err != nil {
		return Session{}, nil, err
	}
	// Only a sender that knows the secret may store it, so nobody can displace another's ID.
	if !isCached {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.storeSecret(bindingID(encapsulatedKey), secret)
	}
	return Session{requestNonce: Nonce(frame[1:nonceEnd]), replyKey: replyKey}, plaintext, nil
}
