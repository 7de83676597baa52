// Package coin defines coin identifiers, the secrets derived from a wallet
// seed, and the owner tag that commits to them.
package coin

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"io"
)

// MaxServers is the size of a production fleet and the limit for a simulated one.
const MaxServers = 25

// ID identifies a coin within one fleet.
type ID uint32

// Generation counts a coin's ownership changes. Generation 0 is an unminted coin.
type Generation uint32

// ServerIndex identifies a server within one fleet, starting at 0.
type ServerIndex uint8

// FleetID identifies a fleet.
type FleetID [16]byte

// Version names one ownership period of a coin.
type Version struct {
	Coin       ID
	Generation Generation
}

// Next returns the version that a transfer of v creates.
func (v Version) Next() Version {
	return Version{Coin: v.Coin, Generation: v.Generation + 1}
}

// Seed is the secret from which a wallet derives every authenticity number.
type Seed [32]byte

// AuthenticityNumber (AN) proves ownership of one coin version to one server.
type AuthenticityNumber [16]byte

// SpendToken authorizes one server to vote for the next owner of a coin version.
type SpendToken [16]byte

// NumberChecksum is a public digest of an AN, by which a coin's owner verifies the AN that a server stores.
type NumberChecksum [4]byte

// Domain separation labels. Each hash input has a fixed length and starts with one of them.
const (
	labelAuthenticityNumber = iota + 1
	labelSpendToken
	labelRequestKey
	labelReplyKey
	labelLeaf
	labelNode
	labelFindKey
	labelBoundRequestKey
	labelBoundReplyKey
	labelTenure
	labelMemoNonce
	labelChecksum
)

// DeriveNumber returns the AN of version on server.
func (s *Seed) DeriveNumber(version Version, server ServerIndex) AuthenticityNumber {
	return hashVersion(labelAuthenticityNumber, version, byte(server), (*[16]byte)(s[:16]), (*[16]byte)(s[16:]))
}

// DeriveTokens returns the spend tokens of version, indexed by server.
func (s *Seed) DeriveTokens(version Version, serverCount int) []SpendToken {
	tokens := make([]SpendToken, serverCount)
	for server := range tokens {
		tokens[server] = s.DeriveNumber(version, ServerIndex(server)).DeriveToken()
	}
	return tokens
}

// DeriveToken returns the spend token that belongs to n.
func (n AuthenticityNumber) DeriveToken() SpendToken {
	key := n.deriveKey(labelSpendToken)
	return SpendToken(key[:16])
}

// DeriveChecksum returns the checksum of n.
func (n AuthenticityNumber) DeriveChecksum() NumberChecksum {
	key := n.deriveKey(labelChecksum)
	return NumberChecksum(key[:4])
}

// BindToRoot returns the form of t in a ballot without a token path. A server accepts it only
// if root is that of its record, so a payment with any altered token gets no vote at all.
func (t SpendToken) BindToRoot(root Root) (bound SpendToken) {
	//safeguard:replace ballot-is-bound-to-root root[:] => make([]byte, len(root))
	subtle.XORBytes(bound[:], t[:], root[:])
	return bound
}

// DeriveRequestKey returns the channel key for frames from the wallet to the server.
func (n AuthenticityNumber) DeriveRequestKey() [32]byte { return n.deriveKey(labelRequestKey) }

// DeriveReplyKey returns the channel key for frames from the server to the wallet.
func (n AuthenticityNumber) DeriveReplyKey() [32]byte { return n.deriveKey(labelReplyKey) }

// DeriveBoundKeys returns channel keys that need secret as well as n.
func (n AuthenticityNumber) DeriveBoundKeys(secret *[16]byte) (requestKey, replyKey [32]byte) {
	input := [33]byte{labelBoundRequestKey}
	copy(input[1:], n[:])
	copy(input[17:], secret[:])
	requestKey = sha256.Sum256(input[:])
	input[0] = labelBoundReplyKey
	return requestKey, sha256.Sum256(input[:])
}

func (n AuthenticityNumber) deriveKey(label byte) [32]byte {
	input := [17]byte{label}
	copy(input[1:], n[:])
	return sha256.Sum256(input[:])
}

// Equal compares two ANs in constant time.
func (n AuthenticityNumber) Equal(other AuthenticityNumber) bool {
	return subtle.ConstantTimeCompare(n[:], other[:]) == 1
}

// Equal compares two spend tokens in constant time.
func (t SpendToken) Equal(other SpendToken) bool {
	return subtle.ConstantTimeCompare(t[:], other[:]) == 1
}

// Format prints a placeholder for every verb, so that the secret cannot reach a log.
func (Seed) Format(state fmt.State, _ rune) { writeRedacted(state) }

// Format prints a placeholder for every verb, so that the secret cannot reach a log.
func (AuthenticityNumber) Format(state fmt.State, _ rune) { writeRedacted(state) }

// Format prints a placeholder for every verb, so that the secret cannot reach a log.
func (SpendToken) Format(state fmt.State, _ rune) { writeRedacted(state) }

func writeRedacted(writer io.Writer) { _, _ = io.WriteString(writer, "[redacted]") }

// hashVersion returns the first 16 bytes of the SHA-256 of its arguments, which fit one block.
func hashVersion(label byte, version Version, index byte, first, second *[16]byte) [16]byte {
	input := [42]byte{label, index}
	binary.LittleEndian.PutUint32(input[2:], uint32(version.Coin))
	binary.LittleEndian.PutUint32(input[6:], uint32(version.Generation))
	copy(input[10:], first[:])
	copy(input[26:], second[:])
	sum := sha256.Sum256(input[:])
	return [16]byte(sum[:16])
}

// BuildMintMessage returns the bytes that the mint key signs to give id its generation-1 root.
func BuildMintMessage(fleet FleetID, id ID, root Root) []byte {
	message := append([]byte("lodestone mint v1"), fleet[:]...)
	message = binary.LittleEndian.AppendUint32(message, uint32(id))
	return append(message, root[:]...)
}
