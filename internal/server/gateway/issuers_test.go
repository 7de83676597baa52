package gateway

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

func TestRelayAsksTheIssuersNearestToItAndTheTarget(t *testing.T) {
	// The first 6 issuers are next to the relay but far from the target, and the last 5 the reverse.
	const nearRelay, between quorum.Set = 1<<7 - 1, 1<<20 - 1<<7
	r := newTestRelay(t)
	for issuer := range fleetSize.All().Members() {
		fromRelay, fromTarget := 300*time.Millisecond, time.Duration(0)
		if nearRelay.Has(issuer) {
			fromRelay, fromTarget = fromTarget, fromRelay
		} else if between.Has(issuer) {
			fromRelay, fromTarget = 100*time.Millisecond, 100*time.Millisecond
		}
		r.links[issuer].RoundTrip = fromRelay
		r.links[testTarget].Repair.RoundTrips[issuer] = uint8(fromTarget / wire.RoundTripUnit)
	}
	r.startRepair(1)
	requireEqual(t, "the set of asked issuers", r.orders[0].Issuers, between)
}
