package ledger

import (
	"sync/atomic"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

func TestAccountCountsTheCoinsOfAnOpenSweepAsSuspect(t *testing.T) {
	const server, horizon = 7, 10
	sweeping := HostView{SweptServers: quorum.Set(0).With(server)}
	sweeping.Horizons[server] = horizon
	for _, test := range []struct{ oldCount, newCount int }{{3, 0}, {3, 2}, {0, 3 * maxSampledCoins}} {
		var view atomic.Pointer[HostView]
		view.Store(&sweeping)
		l := New()
		l.FollowHost(&view)
		for index := range test.oldCount + test.newCount {
			entry := Entry{Kind: EntrySaved, Version: coin.Version{Coin: coin.ID(index), Generation: 1}, Stamp: horizon}
			if index < test.oldCount {
				entry.Stamp--
			}
			l.Apply(&entry)
		}
		if count := l.CountSuspect(); count != test.newCount {
			t.Errorf("%+v: %d coins are suspect during the sweep", test, count)
		}
		view.Store(&HostView{})
		if count := l.CountSuspect(); count != 0 {
			t.Errorf("%+v: %d coins are suspect after the sweep", test, count)
		}
	}
}
