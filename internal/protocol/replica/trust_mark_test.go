package replica

import (
	"slices"
	"testing"
)

func TestTrustMarkOverridesOnlyTheNamedIDsAndTheirPredecessors(t *testing.T) {
	first := serveDisk(recoverDisk(Lineage{Version: LineageVersion}, nil, 10))
	second := serveDisk(recoverDisk(first, nil, 11))
	third := serveDisk(recoverDisk(second, nil, 12))
	if latest := third.Set.ListLatestIDs()[self]; !slices.Equal(latest, []uint64{12}) {
		t.Fatalf("the latest IDs are %v, expected only 12", latest)
	}
	for _, test := range []struct {
		overridden  []uint64
		peerSet     IncarnationSet
		isDiscarded bool
	}{
		{nil, first.Set, false}, {nil, second.Set, true}, {[]uint64{11}, second.Set, false},
		{[]uint64{11}, third.Set, true}, {[]uint64{12}, third.Set, false}, {[]uint64{13}, third.Set, true},
	} {
		marked := first
		marked.TrustDisk(test.overridden)
		marked.TrustDisk(nil)
		stored, err := ParseLineage(marked.Encode())
		if err != nil {
			t.Fatal(err)
		}
		// The second recovery follows a crash during the first.
		recovered := recoverDisk(recoverDisk(stored, test.peerSet, 98), nil, 99)
		if recovered.Discarded != test.isDiscarded || recovered.IsTrusted == test.isDiscarded {
			t.Errorf("a mark for %v among %d IDs gave %+v, expected Discarded = %t",
				test.overridden, len(test.peerSet), recovered, test.isDiscarded)
		}
		if served := serveDisk(recovered); served.IsTrusted || served.Overridden != nil {
			t.Errorf("a serving disk has %+v, expected no mark", served)
		}
	}
}
