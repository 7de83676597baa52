package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/wire"
)

func TestClaimChecksAreAtMostTenMinutesApart(t *testing.T) {
	const maxInterval, intervalCount = 10 * time.Minute, 20
	f := startFakeFleet(t, 2)
	f.client.Send(nil, 1, 0, func([]Offer, error) {})
	f.runFor(time.Hour)
	for index := range intervalCount {
		initialCount := f.requestCounts[wire.OpCheck][0]
		if f.runFor(maxInterval); f.requestCounts[wire.OpCheck][0] == initialCount {
			t.Fatalf("interval %d of %v has no check, expected at least one", index, maxInterval)
		}
	}
}
