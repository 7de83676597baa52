package coin

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
)

// A Memo is a 24-bit Label, by which a restore finds a seed's coins, followed by a 28-bit nonce, by which
// copies of one wallet tell whose transfer won, and a masked 12-bit Tenure. A coin that
// was last transferred under wire version 1 has the zero Memo.
const (
	labelSize     = 3
	nonceBitCount = 28
	labelMask     = 1<<(8*labelSize) - 1
	// LabelStride is the number of keystream bytes for each coin.
	LabelStride = 4
)

// Label is the part of a Memo that a FindKey determines for each coin ID.
type Label uint32

// FindKey derives the labels of one seed. It reveals which coins the seed
// owns, now and later, and authorizes nothing.
type FindKey [16]byte

// GetLabel returns the label of m.
func (m Memo) GetLabel() Label { return ParseLabel(m[:]) }

// ParseLabel returns the label in the first LabelStride bytes of keystream.
func ParseLabel(keystream []byte) Label {
	return Label(binary.LittleEndian.Uint32(keystream) & labelMask)
}

// DeriveFindKey returns the find key of s.
func (s *Seed) DeriveFindKey() FindKey {
	return hashVersion(labelFindKey, Version{}, 0, (*[16]byte)(s[:16]), (*[16]byte)(s[16:]))
}

// Format prints a placeholder for every verb, so that the secret cannot reach a log.
func (FindKey) Format(state fmt.State, _ rune) { writeRedacted(state) }

// Labeler computes the labels of one FindKey. The label of coin id is at offset
// id*LabelStride of the key's AES-CTR keystream, whose counter starts at 0.
type Labeler struct{ block cipher.Block }

// NewLabeler returns the Labeler of key.
func NewLabeler(key FindKey) Labeler {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // The key size is valid.
	}
	return Labeler{block}
}

// FillKeystream overwrites keystream with the LabelStride bytes of each coin from first on.
func (l Labeler) FillKeystream(first ID, keystream []byte) {
	clear(keystream)
	l.NewKeystream(first).XORKeyStream(keystream, keystream)
}

// NewKeystream returns the keystream from coin first on.
func (l Labeler) NewKeystream(first ID) cipher.Stream {
	offset := uint64(first) * LabelStride
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], offset/aes.BlockSize)
	stream := cipher.NewCTR(l.block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	return stream
}

// HasZeroLabel reports whether any label in labels, whose length is a multiple of 32, is 0.
func HasZeroLabel(labels []byte) bool {
	// Adding the mask to a label carries into the next bit unless the label is 0. A word holds two labels.
	const masks, carries = labelMask<<32 | labelMask, (labelMask+1)<<32 | (labelMask + 1)
	addMasks := func(word []byte) uint64 { return binary.LittleEndian.Uint64(word)&masks + masks }
	common := uint64(carries)
	for offset := 0; offset <= len(labels)-32; offset += 32 {
		words := (*[32]byte)(labels[offset : offset+32 : offset+32])
		common &= addMasks(words[:]) & addMasks(words[8:]) & (addMasks(words[16:]) & addMasks(words[24:]))
	}
	return common != carries
}

// BuildMemo returns the memo with the label of id and the low 40 bits of nonce.
func (l Labeler) BuildMemo(id ID, nonce uint64) (memo Memo) {
	l.FillKeystream(id, memo[:LabelStride])
	binary.LittleEndian.PutUint64(memo[:], uint64(memo.GetLabel())|nonce<<(8*labelSize))
	return memo
}
