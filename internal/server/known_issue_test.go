package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// The tests of this file are expected failures: each asserts a known issue, and fails once that is fixed.

// A coin of v0.1.0 has no label. Whichever two servers answer first, one coin has wrong ANs on both, and right ones on 15.
func TestScanMissesAnUnlabeledCoinWhoseFirstServersHaveWrongANs(t *testing.T) {
	t.Parallel()
	const coinCount, groupSize = 11, 5
	f := newWalletFleet(t, coinCount, time.Millisecond)
	countFoundCoins := func() int {
		foundCount, scanner := -1, f.openPayee(f.seed, f.size.All())
		defer scanner.Close()
		scanner.Scan(true, time.Minute, nil, func(versions []coin.Version, err error) {
			f.requireNoError(err)
			foundCount = len(versions)
		})
		f.waitUntil("the scan ends", time.Minute, func() bool { return foundCount >= 0 })
		return foundCount
	}
	if count := countFoundCoins(); count != coinCount {
		t.Fatalf("with right ANs the scan found %d coins, expected %d", count, coinCount)
	}
	id, group := coin.ID(1), quorum.Set(1<<groupSize-1) // Coin 0 is on a page of its own.
	for first := 0; first < coin.MaxServers; first += groupSize {
		for second := first + groupSize; second < coin.MaxServers; second += groupSize {
			f.storeWrongNumbers(id, group<<first|group<<second)
			id++
		}
	}
	if count := countFoundCoins(); count == coinCount {
		t.Errorf("with wrong ANs the scan found all %d coins; if that is fixed, remove the known issue", count)
	}
}
