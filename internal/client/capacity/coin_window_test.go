package capacity

import "testing"

func TestWalletsTakeTurnsInACoinWindow(t *testing.T) {
	const kind, count = WindowLargeUndecided, UndecidedCoinWindow
	var limiter Limiter
	order := ""
	limiter.AcquireCoins(kind, count, nil)
	for _, owner := range "aaabbc" {
		if limiter.AcquireCoins(kind, count, &CoinWaiter{Owner: owner, OnAcquired: func() { order += string(owner) }}) {
			t.Fatal("a full window has room")
		}
	}
	for range 7 {
		limiter.ReleaseCoins(kind, count)
	}
	if order != "abcaba" || !limiter.AcquireCoins(kind, count, nil) {
		t.Errorf("the order is %s, expected abcaba and then an empty window", order)
	}
}

// This is an expected failure: a transfer waits for one undecidable transfer of each other wallet.
func TestManyWalletsWithUndecidableTransfersDelayAnother(t *testing.T) {
	const kind, coinCount, transferCount = WindowLargeUndecided, UndecidedCoinWindow, 300
	for walletCount, expectedCount := range map[int]int{1: 2, transferCount: transferCount + 1} {
		var limiter Limiter
		limiter.AcquireCoins(kind, coinCount, nil)
		for index := range transferCount {
			limiter.AcquireCoins(kind, coinCount, &CoinWaiter{Owner: index % walletCount, OnAcquired: func() {}})
		}
		isAcquired, releaseCount := false, 0
		limiter.AcquireCoins(kind, coinCount, &CoinWaiter{Owner: "shop", OnAcquired: func() { isAcquired = true }})
		for ; !isAcquired && releaseCount <= 2*transferCount; releaseCount++ {
			limiter.ReleaseCoins(kind, coinCount)
		}
		if releaseCount != expectedCount {
			t.Errorf("beside %d wallets the transfer waited for %d releases, expected %d; "+
				"if that is fixed, remove the known issue", walletCount, releaseCount, expectedCount)
		}
	}
}
