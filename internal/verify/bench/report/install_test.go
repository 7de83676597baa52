package report

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
)

func TestInstallTableFindsTheFirstInstallOfAVersionSinceATime(t *testing.T) {
	first, second := coin.Version{Coin: 1, Generation: 1}, coin.Version{Coin: 1, Generation: 2}
	colliding := coin.Version{Coin: 6, Generation: 1}
	table := newInstallTable([]control.Installs{
		{At: 10, Versions: []coin.Version{colliding}}, {At: 20, Versions: []coin.Version{first}},
		{At: 30, Versions: []coin.Version{second, first}},
	})
	for _, test := range []struct {
		version         coin.Version
		since, expected time.Duration
	}{{first, 0, 20}, {first, 21, 30}, {first, 31, 0}, {second, 0, 30}, {colliding, 10, 10}, {coin.Version{}, 0, 0}} {
		if at, isFound := table.findInstall(test.version, test.since); at != test.expected || isFound != (at != 0) {
			t.Errorf("findInstall(%v, %v) = %v, %t, expected %v", test.version, test.since, at, isFound, test.expected)
		}
	}
}
