package replica

import (
	"math"
	"testing"
)

func TestFindHorizonIsTheLowestOfTheUnhandledIncarnations(t *testing.T) {
	set := []Incarnation{
		{Server: self, Number: 2, Horizon: 30}, {Server: self, Number: 1, Horizon: 10}, {Server: self, Number: 3, Horizon: 20},
		{Server: self, Number: 5, Horizon: 50}, {Server: self, Number: 5, ID: 1, Horizon: 60}, {Server: self + 1, Number: 4, Horizon: 5},
	}
	for _, test := range []struct {
		from, to uint32
		expected Stamp
	}{{0, 3, 10}, {1, 3, 20}, {1, 2, 30}, {4, 5, 50}, {3, 3, math.MaxUint32}, {3, 4, 0}, {2, 5, 0}, {5, 6, 0}} {
		if horizon := FindHorizon(set, self, test.from, test.to); horizon != test.expected {
			t.Errorf("horizon from %d to %d = %d, expected %d", test.from, test.to, horizon, test.expected)
		}
	}
}

func TestDiscardedDiskInheritsTheHorizonOfIncarnationsThatItMissed(t *testing.T) {
	serveWithHorizon := func(disk Lineage, knownSet []Incarnation, id uint64, horizon Stamp) Lineage {
		disk.Set = disk.Set.Add(knownSet...)
		disk.TakeIncarnation(signer, id, horizon)
		return serveDisk(disk)
	}
	for _, test := range []struct {
		missedHorizon, diskStamp, expected Stamp
	}{{40, 70, 40}, {40, 30, 30}, {0, 70, 0}} {
		original := serveWithHorizon(Lineage{}, nil, 1, 0)
		replacement := serveWithHorizon(original, nil, 2, test.missedHorizon)
		restored := serveWithHorizon(original, replacement.Set, 3, test.diskStamp)
		if horizon := FindHorizon(restored.Set, self, 2, 3); horizon != test.expected {
			t.Errorf("%+v: horizon of the restored disk = %d", test, horizon)
		}
		if horizon := FindHorizon(serveWithHorizon(restored, nil, 4, 90).Set, self, 3, 4); horizon != 90 {
			t.Errorf("%+v: horizon of its next recovery = %d, expected the disk's stamp of 90", test, horizon)
		}
	}
}
