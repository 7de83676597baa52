package client

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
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

func TestSendInAnOverloadKeepsClaimChecksTenMinutesApart(t *testing.T) {
	const maxInterval, sendDelay = 10 * time.Minute, 8*time.Minute + 30*time.Second
	f := startFakeFleet(t, 2)
	checkCount, isOverloaded := 0, false
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		if reply.Load.NeedsAdmission = isOverloaded; request.Op == wire.OpCheck {
			checkCount++
		}
		return true
	}
	f.client.Send(nil, 1, 0, func([]Offer, error) {})
	f.runFor(time.Hour)
	isOverloaded = true
	// The jitter makes about one interval in six longer than sendDelay.
	for elapsed, interval := time.Duration(0), time.Duration(0); interval < sendDelay; elapsed += time.Second {
		if elapsed > 4*time.Hour {
			t.Fatalf("no interval between checks reached %v", sendDelay)
		}
		checkCount = 0
		if f.runFor(time.Second); checkCount > 0 {
			interval = 0
		} else {
			interval += time.Second
		}
	}
	f.client.Send(nil, 1, 0, func([]Offer, error) {})
	if f.runFor(maxInterval - sendDelay); checkCount == 0 {
		t.Fatalf("no check within %v of the last one, expected at least one", maxInterval)
	}
}

func TestOneServerPostponesClaimChecksOnlyBriefly(t *testing.T) {
	f := startFakeFleet(t, 2)
	// The first server to be polled answers after the other one, so that its load is the latest.
	faultyServer, checkCount := coin.ServerIndex(coin.MaxServers), 0
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		if request.Op == wire.OpPoll && faultyServer == coin.MaxServers {
			faultyServer = server
		} else if request.Op == wire.OpCheck {
			checkCount++
		}
		if f.queueDelay = 0; server == faultyServer {
			reply.Load.NeedsAdmission, f.queueDelay = true, time.Millisecond
		}
		return true
	}
	f.runFor(time.Minute)
	f.client.Send(nil, 1, 0, func([]Offer, error) {})
	if f.runFor(time.Minute); checkCount != 0 {
		t.Fatalf("%d check requests in the first minute of an overload, expected 0", checkCount)
	}
	for index := range 20 {
		if f.runFor(9 * time.Minute); checkCount == 0 {
			t.Fatalf("interval %d of 9 minutes has no check, expected at least one", index)
		}
		checkCount = 0
	}
}

// The last poll precedes the overload, so only the probe can show it.
func TestPayerProbesTheLoadBeforeItChecksClaims(t *testing.T) {
	for name, test := range map[string]struct {
		isOverloaded               bool
		silentCount, expectedCount int
	}{
		"no overload":       {expectedCount: 1 + 14},
		"one silent server": {silentCount: 1, expectedCount: 2 + 14},
		"overload":          {isOverloaded: true, expectedCount: 1},
		"silence":           {silentCount: 2, expectedCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			f, checkCount := startFakeFleet(t, 2), 0
			f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
				if request.Op != wire.OpCheck {
					return true
				}
				checkCount++
				reply.Load.NeedsAdmission = test.isOverloaded
				return checkCount > test.silentCount
			}
			f.client.Send(nil, 1, 0, func([]Offer, error) {})
			f.runFor(10 * time.Second)
			f.requireRequestCount(wire.OpCheck, test.expectedCount)
			f.editReply = nil
			f.runFor(2 * time.Minute)
			if f.requestCounts[wire.OpCheck][0] == 0 || f.requestCounts[wire.OpCheck][coin.MaxServers/2] == 0 {
				t.Errorf("the servers got %v checks, expected some at each", f.requestCounts[wire.OpCheck])
			}
		})
	}
}
