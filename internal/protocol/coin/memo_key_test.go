package coin

import "testing"

func TestMemoKeyRecognizesOnlyItsOwnMemos(t *testing.T) {
	seed := &Seed{1}
	key, version := seed.DeriveMemoKey("order-1"), Version{Coin: 7, Generation: 3}
	// Stored memos depend on this value, which comes from Python's hmac and hashlib.
	if nonce := key.DeriveNonce(version); nonce != 0x36de661b5d49a0a4 {
		t.Errorf("nonce is %#x, expected 0x36de661b5d49a0a4", nonce)
	}
	memo := NewLabeler(seed.DeriveFindKey()).BuildMemo(version.Coin, key.DeriveNonce(version))
	seed.SetTenure(&memo, version, Tenure{Count: 5})
	if !key.IsMemoOf(version, memo) {
		t.Errorf("the key does not recognize its memo %x", memo)
	}
	for name, isMatch := range map[string]bool{
		"key":     seed.DeriveMemoKey("order-2").IsMemoOf(version, memo),
		"seed":    new(Seed{2}).DeriveMemoKey("order-1").IsMemoOf(version, memo),
		"version": key.IsMemoOf(version.Next(), memo),
	} {
		if isMatch {
			t.Errorf("memo %x matches another %s", memo, name)
		}
	}
}
