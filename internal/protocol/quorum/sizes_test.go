package quorum

import (
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

func TestThresholdsMatchTheProtocol(t *testing.T) {
	for size, expected := range map[Size][5]int{25: {13, 6, 19, 7, 25}, 9: {5, 2, 7, 3, 9}, 5: {3, 1, 4, 2, 5}} {
		actual := [5]int{size.Quorum(), size.RollbackBound(), size.FastQuorum(), size.Thresholds().AdoptionCount, size.All().Len()}
		if actual != expected {
			t.Errorf("thresholds of %d servers = %v, expected %v", size, actual, expected)
		}
	}
}

func TestVotingThresholdsOf25Servers(t *testing.T) {
	expected := Thresholds{
		Size: 25, FastQuorum: 19, LockQuorum: 14, DecisionQuorum: 14, RoundQuorum: 14,
		VoteCover: Cover{8, 13}, LockCover: Cover{13, 19}, Cover: Cover{13, 19}, RecoveryCover: Cover{13, 18},
		FollowedCount: 2, SupersedingCount: 2, AuthorizingVoteCount: 13, AuthorizingLockCount: 2,
		HolderCount: 2, AdoptionCount: 7, NumberQuorum: 13, RefusalQuorum: 14,
	}
	if actual := *Size(25).Thresholds(); actual != expected {
		t.Errorf("thresholds = %+v, expected %+v", actual, expected)
	}
}

func TestRecoveryQuorumBoundaries(t *testing.T) {
	for _, test := range []struct {
		reliableCount, peerCount int
		expected                 bool
	}{{13, 13, true}, {12, 17, false}, {0, 18, true}, {0, 17, false}} {
		if actual := Size(25).IsRecoveryQuorum(test.reliableCount, test.peerCount); actual != test.expected {
			t.Errorf("IsRecoveryQuorum(%d, %d) = %t", test.reliableCount, test.peerCount, actual)
		}
	}
}

func TestSetOperations(t *testing.T) {
	set := Set(0).With(24).With(3).With(7).With(3).Without(7).Without(9)
	if members := slices.Collect(set.Members()); !slices.Equal(members, []coin.ServerIndex{3, 24}) {
		t.Errorf("members = %v, expected [3 24]", members)
	}
	if set.Len() != 2 || set.First() != 3 || !set.Has(24) || set.Has(7) || set.Has(200) {
		t.Errorf("Len, First or Has disagrees with the set %b", set)
	}
}

func TestSelectMatchesCyclicIndexing(t *testing.T) {
	for set := range Set(1 << 7) {
		members := slices.Collect(set.Members())
		for count := range 9 {
			for offset := range 16 {
				var expected Set
				for rank := range min(count, len(members)) {
					expected = expected.With(members[(offset+rank)%len(members)])
				}
				if actual := set.Select(count, offset); actual != expected {
					t.Fatalf("Set(%b).Select(%d, %d) = %b, expected %b", set, count, offset, actual, expected)
				}
			}
		}
	}
}
