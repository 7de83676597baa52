package fleet

import (
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"example.com/lodestone/internal/channel"
)

// Identity holds the private keys of one server.
type Identity struct {
	// SigningKey belongs to Server.IdentityKey.
	SigningKey ed25519.PrivateKey
	// ChannelSecret is the X25519 private key that belongs to Server.ChannelKey.
	ChannelSecret [keySize]byte
}

// GenerateIdentity returns new random keys for one server.
func GenerateIdentity() *Identity {
	return &Identity{SigningKey: generateSigningKey(), ChannelSecret: generateSecret()}
}

func generateSecret() (secret [keySize]byte) {
	_, _ = rand.Read(secret[:]) // crypto/rand.Read never returns an error.
	return secret
}

func generateSigningKey() ed25519.PrivateKey {
	seed := generateSecret()
	return ed25519.NewKeyFromSeed(seed[:])
}

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) ed25519.PublicKey {
	return ed25519.PublicKey(key[ed25519.SeedSize:])
}

// GetChannelKey returns the key that opens requests sealed to Server.ChannelKey.
func (i *Identity) GetChannelKey() hpke.PrivateKey {
	key, err := channel.NewPrivateKey(i.ChannelSecret)
	if err != nil {
		panic(err) // Every 32-byte string is an X25519 private key.
	}
	return key
}

// DescribeServer returns the public half of i for a server at addresses, without an operator key.
func (i *Identity) DescribeServer(addresses Addresses) Server {
	return Server{addresses, GetPublicKey(i.SigningKey), i.GetChannelKey().PublicKey().Bytes(), nil}
}

// Format prints a placeholder for every verb, so that the keys cannot reach a log.
func (Identity) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, "[redacted]") }

type identityDocument struct {
	header
	SigningSeed   base64Key `toml:"signing_seed"`
	ChannelSecret base64Key `toml:"channel_secret"`
}

// Save writes i to a new file at path with mode 0600. It never replaces a file.
func (i *Identity) Save(path string) error {
	document := identityDocument{newHeader(formatIdentity), i.SigningKey.Seed(), i.ChannelSecret[:]}
	return createFile(path, encodeDocument(document), privateFileMode)
}

// LoadIdentity reads a file that [Identity.Save] wrote.
func LoadIdentity(path string) (*Identity, error) {
	return loadFile(path, func(text []byte) (*Identity, error) {
		var document identityDocument
		if err := decodeDocument(text, formatIdentity, &document); err != nil {
			return nil, err
		}
		if err := errors.Join(checkKeySize("signing_seed", document.SigningSeed), checkKeySize("channel_secret", document.ChannelSecret)); err != nil {
			return nil, err
		}
		return &Identity{ed25519.NewKeyFromSeed(document.SigningSeed), [keySize]byte(document.ChannelSecret)}, nil
	})
}
