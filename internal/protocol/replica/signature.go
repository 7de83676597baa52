package replica

import (
	"crypto/ed25519"

	"example.com/lodestone/internal/protocol/coin"
)

// signatureContext separates an incarnation from the other messages that an identity key signs.
const signatureContext = "lodestone incarnation v1"

// Signer signs the incarnations of one server.
type Signer struct {
	Fleet  coin.FleetID
	Server coin.ServerIndex
	// KeyNumber counts the identity keys that Server has had, of which Key is the latest.
	KeyNumber uint16
	Key       ed25519.PrivateKey
}

// Sign returns incarnation with the Server, KeyNumber and Signature of s.
func (s Signer) Sign(incarnation Incarnation) Incarnation {
	incarnation.Server, incarnation.KeyNumber = s.Server, s.KeyNumber
	incarnation.Signature = ed25519.Sign(s.Key, incarnation.buildMessage(s.Fleet))
	return incarnation
}

// VerifySignature reports whether i.Server has signed i. keys holds the identity keys that it has had, oldest first.
func (i *Incarnation) VerifySignature(fleet coin.FleetID, keys []ed25519.PublicKey) bool {
	return i.KeyNumber != 0 && int(i.KeyNumber) <= len(keys) && ed25519.Verify(keys[i.KeyNumber-1], i.buildMessage(fleet), i.Signature)
}

func (i *Incarnation) buildMessage(fleet coin.FleetID) []byte {
	return i.appendFields(append([]byte(signatureContext), fleet[:]...))
}
