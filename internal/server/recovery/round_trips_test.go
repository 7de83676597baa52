package recovery

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
)

func TestNearestPeersIncludeTheEquallyNearOnes(t *testing.T) {
	const ms = time.Millisecond
	measured := roundTrips{320 * ms, 10 * ms, 165 * ms, 160 * ms, 200 * ms, 5 * ms}
	const peers, expected quorum.Set = 0b011111, 0b001110
	if actual := measured.selectNearest(peers, 2); actual != expected {
		t.Errorf("the nearest of %b are %b, expected %b", peers, actual, expected)
	}
}
