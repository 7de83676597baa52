// Package ticket signs and checks what one server states to another through a
// third party: repair tickets, carried by wallets, and endorsements of votes,
// carried by a coordinator. Both are MACs under a key that the issuer draws for
// each process and receiver, so the key binds issuer, process and target. Tickets
// use SipHash-2-4, since a target verifies 13 for each fix, and so do key shares, under a separately
// derived key; endorsements use HMAC-SHA256.
package ticket

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"sync"
	"time"

	"github.com/dchest/siphash"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// TTL is the longest that a ticket is valid.
	TTL = 30 * time.Second
	// TimeUnit is the resolution of expiries and lifetimes. Both are rounded down.
	TimeUnit = 250 * time.Millisecond
)

const (
	labelTicketKey = iota + 1
	labelEndorsement
	labelShareKey
)

// Digest identifies the content of a ticket or endorsement.
type Digest [sha256.Size]byte

// MAC is a 64-bit tag. Only the two key holders can test a guess.
type MAC = [8]byte

// Key signs and verifies for one issuer process and one receiver. It is safe for concurrent use.
type Key struct {
	secret              [32]byte
	ticketKey, shareKey [2]uint64

	// mutex guards hmac and scratch.
	mutex   sync.Mutex
	hmac    hash.Hash
	scratch [1 + statementSize]byte
}

// NewKey returns the Key with the given secret.
func NewKey(secret [32]byte) *Key {
	k := &Key{secret: secret, hmac: hmac.New(sha256.New, secret[:])}
	k.ticketKey, k.shareKey = k.deriveSubkey(labelTicketKey), k.deriveSubkey(labelShareKey)
	return k
}

func (k *Key) deriveSubkey(label byte) [2]uint64 {
	k.hmac.Reset()
	k.hmac.Write([]byte{label})
	derived := k.hmac.Sum(nil)
	return [2]uint64{binary.LittleEndian.Uint64(derived), binary.LittleEndian.Uint64(derived[8:])}
}

// Share is one issuer's part of the key of a channel to the target. It is secret, and authorizes nothing.
type Share [16]byte

// Format prints a placeholder for every verb, so that the secret cannot reach a log.
func (Share) Format(state fmt.State, verb rune) { coin.AuthenticityNumber{}.Format(state, verb) }

// DeriveShare returns the share of the owner of version in epoch. The issuer reveals it only with a ticket for version.
func (k *Key) DeriveShare(epoch quorum.Epoch, version coin.Version) (share Share) {
	k.WriteShare(&share, epoch, version)
	return share
}

// WriteShare is DeriveShare for a target, which derives 13 for each fix. It stores whole words
// and copies none, because a load that spans two recent stores stalls the processor.
func (k *Key) WriteShare(share *Share, epoch quorum.Epoch, version coin.Version) {
	var input [16]byte
	binary.LittleEndian.PutUint64(input[:], uint64(epoch))
	binary.LittleEndian.PutUint64(input[8:], uint64(version.Coin)|uint64(version.Generation)<<32)
	low, high := siphash.Hash128(k.shareKey[0], k.shareKey[1], input[:])
	binary.LittleEndian.PutUint64(share[:], low)
	binary.LittleEndian.PutUint64(share[8:], high)
}

// GetSecret returns the secret that the issuer sends to the receiver.
func (k *Key) GetSecret() [32]byte { return k.secret }

// SignTicket returns the MAC of a ticket over claims, a result of Claims.Sum.
func (k *Key) SignTicket(epoch quorum.Epoch, expiry uint32, claims Digest) MAC {
	statement := NewStatement(epoch, claims)
	return k.SignStatement(&statement, expiry)
}

// Statement is the encoded input of the MACs of tickets that differ only in their expiries.
type Statement [statementSize]byte

// NewStatement returns the Statement of tickets over claims in epoch.
func NewStatement(epoch quorum.Epoch, claims Digest) (statement Statement) {
	appendStatement(statement[:0], epoch, 0, claims)
	return statement
}

// SignStatement is SignTicket without the encoding. It changes statement.
func (k *Key) SignStatement(statement *Statement, expiry uint32) (mac MAC) {
	// The expiry shares a word with the start of the digest. See WriteShare.
	word := binary.LittleEndian.Uint64(statement[8:])
	binary.LittleEndian.PutUint64(statement[8:], word>>32<<32|uint64(expiry))
	binary.LittleEndian.PutUint64(mac[:], siphash.Hash(k.ticketKey[0], k.ticketKey[1], statement[:]))
	return mac
}

// EqualMACs compares first and second as words, which takes constant time.
func EqualMACs(first, second MAC) bool {
	return binary.LittleEndian.Uint64(first[:]) == binary.LittleEndian.Uint64(second[:])
}

// AddMAC returns the XOR of aggregate and mac. An aggregate proves all of its MACs only if
// they are under different keys, since equal MACs cancel (Katz and Lindell, CT-RSA 2008).
func AddMAC(aggregate, mac MAC) MAC {
	binary.LittleEndian.PutUint64(aggregate[:], binary.LittleEndian.Uint64(aggregate[:])^binary.LittleEndian.Uint64(mac[:]))
	return aggregate
}

// SignEndorsement returns the MAC of an endorsement, a result of HashEndorsement.
func (k *Key) SignEndorsement(epoch quorum.Epoch, endorsement Digest) MAC {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.hmac.Reset()
	//safeguard:replace endorsements-bound-to-epoch epoch => 0
	k.hmac.Write(appendStatement(append(k.scratch[:0], labelEndorsement), epoch, 0, endorsement))
	return MAC(k.hmac.Sum(k.scratch[:0]))
}

// VerifyEndorsement reports whether mac is SignEndorsement of the other arguments.
func (k *Key) VerifyEndorsement(epoch quorum.Epoch, endorsement Digest, mac MAC) bool {
	expected := k.SignEndorsement(epoch, endorsement)
	return hmac.Equal(expected[:], mac[:])
}

const statementSize = 8 + 4 + sha256.Size

// appendStatement appends the statementSize bytes that a MAC covers to buffer.
func appendStatement(buffer []byte, epoch quorum.Epoch, expiry uint32, digest Digest) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(epoch))
	return append(binary.LittleEndian.AppendUint32(buffer, expiry), digest[:]...)
}

// Claims is the encoded list of coins, generations and tags that a ticket covers.
type Claims []byte

// Add returns c with the record of coin id appended.
func (c Claims) Add(id coin.ID, record quorum.Record) Claims {
	c = binary.LittleEndian.AppendUint32(c, uint32(id))
	c = binary.LittleEndian.AppendUint32(c, uint32(record.Generation))
	return append(c, record.Tag[:]...)
}

// Sum returns the digest of c.
func (c Claims) Sum() Digest { return sha256.Sum256(c) }

// HashProposals returns the digest of proposals. It covers isLock, so that no coordinator can present votes as locks.
func HashProposals(proposals []quorum.Proposal, isLock bool) Digest {
	claims := make(Claims, 1, 1+len(proposals)*(12+len(coin.Tag{})))
	//safeguard:false endorsement-covers-its-kind
	if isLock {
		claims[0] = 1
	}
	for _, proposal := range proposals {
		claims = binary.LittleEndian.AppendUint32(claims.Add(proposal.Coin, proposal.Record), uint32(proposal.Round))
	}
	return claims.Sum()
}

// HashEndorsement returns the digest of an endorsement of all proposals but the omitted indexes.
func HashEndorsement(proposals Digest, omitted []uint16) Digest {
	message := append(make([]byte, 0, 64), proposals[:]...)
	for _, index := range omitted {
		message = binary.LittleEndian.AppendUint16(message, index)
	}
	return sha256.Sum256(message)
}

// ComputeExpiry returns the expiry of a ticket issued at uptime, the boot-clock
// time since an origin that the issuer's process has chosen.
func ComputeExpiry(uptime time.Duration) uint32 { return uint32((uptime + TTL) / TimeUnit) }

// RoundUptime returns uptime in TimeUnit, rounded up.
func RoundUptime(uptime time.Duration) uint32 { return uint32((uptime + TimeUnit - 1) / TimeUnit) }

// ComputeLifetime returns how long a ticket with expiry is still valid when its issuer's RoundUptime is uptime.
func ComputeLifetime(expiry, uptime uint32) time.Duration {
	//safeguard:replace tickets-expire min((time.Duration(expiry)-time.Duration(uptime))*TimeUnit, TTL) => TTL
	return min((time.Duration(expiry)-time.Duration(uptime))*TimeUnit, TTL)
}
