package coin

import (
	"encoding/hex"
	"testing"
)

// Stored memos depend on these values. They come from Python's hashlib and from openssl.
func TestMemoMatchesGoldenVector(t *testing.T) {
	const expectedKey, expectedMemo = "9f84ed07f06943fae0e47a73cb69f056", "164998" + "0102030405"
	key := newTestSeed().DeriveFindKey()
	memo := NewLabeler(key).BuildMemo(testVersion.Coin, 0xFF0504030201)
	if actualKey, actualMemo := hex.EncodeToString(key[:]), hex.EncodeToString(memo[:]); actualKey != expectedKey || actualMemo != expectedMemo {
		t.Errorf("find key %s and memo %s, expected %s and %s", actualKey, actualMemo, expectedKey, expectedMemo)
	}
}

func TestKeystreamHoldsTheLabelOfEachCoin(t *testing.T) {
	const coinCount = 9
	labeler := NewLabeler(FindKey{1})
	for _, first := range []ID{0, 3, 1<<32 - coinCount} {
		var keystream [coinCount * LabelStride]byte
		labeler.FillKeystream(first, keystream[:])
		for offset := range ID(coinCount) {
			if actual, expected := ParseLabel(keystream[offset*LabelStride:]), labeler.BuildMemo(first+offset, 1).GetLabel(); actual != expected {
				t.Errorf("label of coin %d = %x, expected %x", first+offset, actual, expected)
			}
		}
	}
}
