package admission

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
