package replica

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

// buildHistory returns established entries of server with the numbers first to last, each with its number as ID.
func buildHistory(server coin.ServerIndex, keyNumber uint16, first, last uint32) (set IncarnationSet) {
	for number := first; number <= last; number++ {
		set = append(set, Incarnation{Server: server, KeyNumber: keyNumber, ID: uint64(number), Number: number, Horizon: 50, Trust: TrustEstablished})
	}
	return set
}

func rebootDisk(disk Lineage) Lineage { return serveDisk(recoverDisk(disk, nil, disk.Current+1)) }

func TestSetKeepsTheHighestEntriesOfEachKeyInAnyOrderOfMerges(t *testing.T) {
	const last = 3 * MaxIncarnationsPerKey
	unaffected := slices.Concat(buildHistory(0, 1, 1, 3), buildHistory(1, 0, 1, last), buildHistory(1, 1, 1, 3))
	expected := slices.Concat(unaffected, buildHistory(1, 2, last-MaxIncarnationsPerKey+1, last))
	entries := slices.Concat(unaffected, buildHistory(1, 2, 1, last), buildHistory(1, 2, 1, last))
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		random.Shuffle(len(entries), reflect.Swapper(entries))
		var set IncarnationSet
		for chunk := range slices.Chunk(entries, 1+random.IntN(last)) {
			set = set.Add(chunk...)
		}
		if !reflect.DeepEqual(set, expected) {
			t.Errorf("seed %d: the set has %d entries, expected the %d highest", seed, len(set), len(expected))
		}
	}
}

func TestEvictedEntryIsNoUpdate(t *testing.T) {
	sets := PeerSets{buildHistory(1, 1, 1, MaxIncarnationsPerKey)}
	if updates := sets.FindUpdates(buildHistory(1, 1, 2, MaxIncarnationsPerKey+1), 0, true, func(Incarnation) bool { return true }); len(updates) != 0 {
		t.Errorf("updates = %+v, expected none", updates)
	}
}

func TestDiskFromBeforeTheRetainedIDsIsDiscardedWithHorizon0(t *testing.T) {
	oldDisk := rebootDisk(Lineage{})
	disk := oldDisk
	for id := range uint64(2 * MaxIncarnationsPerKey) {
		disk.TakeIncarnation(signer, id+2, 50)
		disk.BeginServing()
	}
	if len(disk.Set) != MaxIncarnationsPerKey || disk.Number != 2*MaxIncarnationsPerKey+1 || disk.IsSuperseded(signer) || recoverDisk(disk, nil, 1000).Discarded {
		t.Fatalf("the intact disk has %d entries and number %d, or is not trusted", len(disk.Set), disk.Number)
	}
	oldDisk.Set = oldDisk.Set.Add(disk.Set...)
	if taken := oldDisk.TakeIncarnation(signer, 1000, 40); !oldDisk.Discarded || taken.Horizon != 0 || taken.Number != disk.Number+1 {
		t.Errorf("Discarded = %t with horizon %d and number %d, expected true, 0 and %d", oldDisk.Discarded, taken.Horizon, taken.Number, disk.Number+1)
	}
}

func TestIntactDiskSurvivesTheEvictionOfItsServedID(t *testing.T) {
	disk := rebootDisk(Lineage{})
	for id := range uint64(2 * MaxIncarnationsPerKey) {
		disk = recoverDisk(disk, nil, id+2)
	}
	if disk.Discarded {
		t.Error("recoveries that never served discarded the disk")
	}
}

// buildUnvouchedEntries returns more entries of self than the epoch covers, from number 10.
func buildUnvouchedEntries() IncarnationSet {
	entries := buildHistory(self, 1, 10, 10+MaxIncarnationsPerKey)
	for index := range entries {
		entries[index].Trust = TrustNone
	}
	return entries
}

func TestUnvouchedEntriesHideNoAbandonedDisk(t *testing.T) {
	oldDisk := rebootDisk(Lineage{})
	peerSet := rebootDisk(oldDisk).Set.Add(buildUnvouchedEntries()...)
	oldDisk.Set = oldDisk.Set.Add(buildUnvouchedEntries()...)
	if len(peerSet) != MaxIncarnationsPerKey+2 || peerSet.ComputeEpoch() != oldDisk.Set.ComputeEpoch() {
		t.Errorf("the peers have %d entries, expected %d and the epoch of a set with other vouched entries", len(peerSet), MaxIncarnationsPerKey+2)
	}
	sets := PeerSets{peerSet, peerSet}
	if !recoverDisk(oldDisk, sets.FindUpdates(oldDisk.Set, 0, true, nil), 1000).Discarded {
		t.Error("the disk from before the second recovery was not discarded")
	}
}

func TestServerWhoseIDIsOutrankedTakesOneThatChangesTheEpoch(t *testing.T) {
	disk := rebootDisk(Lineage{})
	if disk.Set = disk.Set.Add(buildUnvouchedEntries()...); !disk.IsSuperseded(signer) {
		t.Fatal("the server may serve although the epoch does not cover its ID")
	}
	if recovered := recoverDisk(disk, nil, 1000); recovered.Set.ComputeEpoch() == disk.Set.ComputeEpoch() || recovered.IsSuperseded(signer) || recovered.Discarded {
		t.Errorf("incarnation %d left the epoch, is superseded, or discarded the disk", recovered.Number)
	}
}

func TestHorizonIs0WhereAnEntryMayBeEvicted(t *testing.T) {
	const last = MaxIncarnationsPerKey + 1
	// The evicted entry shares its number with a retained one.
	announced := buildHistory(self, 1, 2, last).Add(Incarnation{Server: self, KeyNumber: 1, ID: 1, Number: 2, Horizon: 10, Trust: TrustEstablished}).SelectAnnounced()
	if evicted, retained := FindHorizon(announced, self, 1, last), FindHorizon(announced, self, 2, last); evicted != 0 || retained != 50 {
		t.Errorf("the horizons after incarnations 1 and 2 are %d and %d, expected 0 and 50", evicted, retained)
	}
}

func TestEvictedIDsMakeADiskForeignOnlyWithAnUnconfirmedOwnID(t *testing.T) {
	ownEntry := buildHistory(self, 1, 1, 1)
	stored, current := ownEntry, ownEntry
	for server := range coin.ServerIndex(7) {
		stored = stored.Add(buildHistory(self+1+server, 1, 1, 1)...)
		current = current.Add(buildHistory(self+1+server, 1, 2, MaxIncarnationsPerKey+1)...)
	}
	foreign := stored.Add(buildHistory(self, 1, 2, 2)...)
	for name, test := range map[string]struct {
		sets     PeerSets
		stored   IncarnationSet
		expected bool
	}{
		"old disk of this fleet":       {PeerSets{current, current}, stored, false},
		"old disk of a copy":           {PeerSets{current, current}, foreign, true},
		"one peer claims the eviction": {PeerSets{current, ownEntry}, stored, true},
	} {
		if actual := test.sets.IsForeign(coin.MaxServers, self, test.stored); actual != test.expected {
			t.Errorf("%s: IsForeign = %t", name, actual)
		}
	}
}
