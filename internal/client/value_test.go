package client

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestServersWithALaterSuccessionDecideNoCoinOfAnUnknownRange(t *testing.T) {
	f := startFakeFleet(t, 1)
	f.editReply = func(_ coin.ServerIndex, _ *wire.Request, reply *wire.Reply) bool {
		reply.FleetSequence = 1
		return true
	}
	isDecided := func(id coin.ID) (result bool) {
		claims := []Claim{{Version: coin.Version{Coin: id, Generation: 1}}}
		f.client.Watch(claims, 5*time.Second, func(statuses []CoinStatus, _ error) {
			result = statuses[0].Health != HealthNoQuorum
		})
		f.runFor(5 * time.Second)
		return result
	}
	if !isDecided(5) || isDecided(coin.FirstRangeID) {
		t.Fatal("expected a quorum for the coin below the ranges, and none for the other")
	}
	f.client.engine.Config.Fleet.Sequence.Store(1)
	if !isDecided(coin.FirstRangeID) {
		t.Fatal("expected a quorum once the wallet has the succession")
	}
}

func TestRangeIsFreeOnlyOnTheWordOfAFastQuorum(t *testing.T) {
	ranges := []coin.ValueRange{{First: 100, Last: 199}, {First: 200, Last: 299}, {First: 400, Last: 499}}
	for name, test := range map[string]struct {
		serverCount, holderCount coin.ServerIndex
		usedID                   uint32
		expected                 []bool
	}{
		"last ID":        {19, 2, 299, []bool{false, true, false}},
		"first ID":       {19, 2, 400, []bool{false, false, true}},
		"between ranges": {19, 2, 300, []bool{false, false, false}},
		"one server":     {19, 1, 299, []bool{false, false, false}},
		"18 servers":     {18, 0, 299, nil},
	} {
		f := startFakeFleet(t, 1)
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			reply.IDRuns = []uint32{0, 150}
			if offset := test.usedID - uint32(request.FreeIDs.Start); server < test.holderCount && offset < 150 {
				reply.IDRuns = []uint32{0, offset, 1, 149 - offset}
			}
			return server < test.serverCount
		}
		isUsed := []bool{true}
		f.client.FindUsedRanges(ranges, 5*time.Second, func(result []bool, _ error) { isUsed = result })
		f.runFor(5 * time.Second)
		if !slices.Equal(isUsed, test.expected) {
			t.Errorf("%s: the ranges are used: %v, expected %v", name, isUsed, test.expected)
		}
	}
}
