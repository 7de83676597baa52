package repair

import (
	"testing"

	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/wire"
)

// A merged fix has one deadline and one epoch, so it must not extend another's tickets.
func TestOnlyFixesWithEqualTicketsMerge(t *testing.T) {
	for name, edit := range map[string]func(f *Fix){
		"nothing": func(*Fix) {},
		"view":    func(f *Fix) { f.view = &membership.View{} },
		"issuers": func(f *Fix) { f.issuers = 1 },
		"expiry":  func(f *Fix) { f.expiries[24]++ },
		"size":    func(f *Fix) { f.coins = make([]claimedCoin, wire.MaxRequestCoins) },
	} {
		var first Fix
		if edit(&first); first.Merge(&Fix{}) != (name == "nothing") {
			t.Errorf("with a difference in %s, Merge returned %t", name, name != "nothing")
		}
	}
}
