package coin

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// MemoKey derives the nonces in the memos of one operation, so that every copy of a wallet gives it the same ones.
type MemoKey [32]byte

// DeriveMemoKey returns the MemoKey of the operation with idempotencyKey.
func (s *Seed) DeriveMemoKey(idempotencyKey string) *MemoKey {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte("lodestone memo key " + idempotencyKey))
	return (*MemoKey)(mac.Sum(nil))
}

// DeriveNonce returns the nonce for the memo of version. Without k, the nonces of one operation show no relation.
func (k *MemoKey) DeriveNonce(version Version) uint64 {
	hash := hashVersion(labelMemoNonce, version, 0, (*[16]byte)(k[:16]), (*[16]byte)(k[16:]))
	return binary.LittleEndian.Uint64(hash[:])
}

// IsMemoOf reports whether memo, of version, has the nonce that k derives.
func (k *MemoKey) IsMemoOf(version Version, memo Memo) bool {
	const nonceMask = 1<<nonceBitCount - 1
	stored := binary.LittleEndian.Uint64(memo[:]) >> (8 * labelSize)
	return memo != Memo{} && stored&nonceMask == k.DeriveNonce(version)&nonceMask
}

// Format prints a placeholder for every verb, so that the secret cannot reach a log.
func (MemoKey) Format(state fmt.State, _ rune) { writeRedacted(state) }
