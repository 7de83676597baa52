package coin

import "testing"

func TestTenureRoundTripsAndLeavesLabelAndNonce(t *testing.T) {
	seed, version := &Seed{1}, Version{Coin: 7, Generation: 3}
	original := Memo{1, 2, 3, 4, 5, 6, 0x77, 0x88}
	tenure := Tenure{IsExact: true}
	for count := range Generation(10) {
		memo, expected := original, Tenure{min(count, 7), count <= 7}
		seed.SetTenure(&memo, version, tenure)
		if actual := seed.GetTenure(memo, version); actual != expected || [6]byte(memo[:]) != [6]byte(original[:]) || memo[6]%16 != 7 {
			t.Errorf("after %d rotations the memo is %x with %+v, expected %+v and the first 52 bits of %x", count, memo, actual, expected, original)
		}
		tenure = tenure.Next()
	}
	for _, earlier := range []Memo{{}, original} {
		if actual := seed.GetTenure(earlier, version); actual != (Tenure{}) {
			t.Errorf("memo %x of an earlier release has %+v, expected none", earlier, actual)
		}
	}
}

func TestEachSaltGivesAnotherMemoWithTheSameKeyAndNoTenure(t *testing.T) {
	seed, version := &Seed{1}, Version{Coin: 7, Generation: 3}
	key := seed.DeriveMemoKey("order")
	original := NewLabeler(seed.DeriveFindKey()).BuildMemo(version.Coin, key.DeriveNonce(version))
	memos := map[Memo]bool{}
	for random := range uint64(2 * SaltCount) {
		memo := original
		seed.SetSalt(&memo, version, random)
		memos[memo] = true
		tenure := seed.GetTenure(memo, version)
		if tenure != (Tenure{}) || !key.IsMemoOf(version, memo) || memo.GetLabel() != original.GetLabel() {
			t.Fatalf("salt %d gives %x with %+v, expected the label and nonce of %x and no tenure",
				random, memo, tenure, original)
		}
	}
	if len(memos) != 4080 {
		t.Errorf("the salts give %d memos, expected 4080", len(memos))
	}
}
