package recovery

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/store"
)

// blockDigest identifies the records of a block, up to its last minted coin, under one blockHasher.
type blockDigest = [16]byte

// blockHasher computes digests. It is safe for concurrent use.
type blockHasher interface {
	computeDigest(records *store.Records) blockDigest
}

// epochHasher is SHA-256, salted with the epoch. Nobody can construct a collision, and all askers can share its digests.
type epochHasher quorum.Epoch

func (h epochHasher) computeDigest(records *store.Records) blockDigest {
	minted, state := records.Trim(), sha256.New()
	generations, tags := minted.ViewBytes()
	//safeguard:replace comparisons-of-current-epoch-2 uint64(h) => 0
	state.Write(binary.LittleEndian.AppendUint64(nil, uint64(h)))
	state.Write(generations)
	state.Write(tags)
	return blockDigest(state.Sum(nil))
}

// keyedHasher is AES-GMAC, which is four times as fast. Whoever knows its key can construct a collision.
type keyedHasher struct{ mac cipher.AEAD }

func newKeyedHasher(key [16]byte) keyedHasher {
	// Neither call fails for a key of 16 bytes.
	block, _ := aes.NewCipher(key[:])
	mac, _ := cipher.NewGCM(block)
	return keyedHasher{mac}
}

// computeDigest uses the MAC of the generations as the nonce of the MAC of the tags.
func (h keyedHasher) computeDigest(records *store.Records) blockDigest {
	minted := records.Trim()
	generations, tags := minted.ViewBytes()
	var buffers [3]blockDigest
	nonce := h.mac.Seal(buffers[1][:0], buffers[0][:h.mac.NonceSize()], nil, generations)
	return blockDigest(h.mac.Seal(buffers[2][:0], nonce[:h.mac.NonceSize()], nil, tags))
}
