package ticket

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// boxLabel starts the hash of a box key. No other hash input that holds a secret has this first byte.
	boxLabel       = 'T'
	boxContentSize = len(MAC{}) + len(Share{})
	boxCheckSize   = 4
)

// Box is a ticket's MAC and key share, encrypted so that only the holder of the covered coins' ANs can read them.
// It ends with a check value of the key. It has no integrity of its own: the target rejects an altered MAC or share.
type Box [boxContentSize + boxCheckSize]byte

// BoxContext is everything that determines the content of a Box, so a key never encrypts two different contents.
type BoxContext struct {
	Issuer, Target coin.ServerIndex
	Epoch          quorum.Epoch
	// Process is the low half of the ID of the issuer's process, which draws its Key.
	Process uint32
	Expiry  uint32
	Claims  Digest
}

// Numbers is the concatenation of one issuer's ANs of the coins of a Claims.
type Numbers []byte

// Add returns n with number appended.
func (n Numbers) Add(number coin.AuthenticityNumber) Numbers { return append(n, number[:]...) }

// Format prints a placeholder for every verb, so that the secret cannot reach a log.
func (Numbers) Format(state fmt.State, verb rune) { coin.AuthenticityNumber{}.Format(state, verb) }

// deriveKey returns the one-time pad, followed by the check value.
func (c *BoxContext) deriveKey(numbers Numbers) Box {
	//safeguard:replace relay-box-key-covers-target byte(c.Target) => 0
	input := append(make([]byte, 0, 192), boxLabel, byte(c.Issuer), byte(c.Target))
	input = appendStatement(binary.LittleEndian.AppendUint32(input, c.Process), c.Epoch, c.Expiry, c.Claims)
	//safeguard:replace relay-box-key-covers-ans append(input, numbers...) => input
	key := sha256.Sum256(append(input, numbers...))
	return Box(key[:])
}

// SealBox returns the Box of mac and share for the holder of numbers.
func (c *BoxContext) SealBox(numbers Numbers, mac MAC, share Share) Box {
	box := c.deriveKey(numbers)
	subtle.XORBytes(box[:], box[:], mac[:])
	subtle.XORBytes(box[len(mac):], box[len(mac):], share[:])
	return box
}

// OpenBox is the inverse of SealBox. It returns false if box was sealed for other numbers or another context.
func (c *BoxContext) OpenBox(numbers Numbers, box Box) (MAC, Share, bool) {
	key := c.deriveKey(numbers)
	subtle.XORBytes(box[:], box[:], key[:])
	return MAC(box[:]), Share(box[len(MAC{}):]), [boxCheckSize]byte(box[boxContentSize:]) == [boxCheckSize]byte{}
}
