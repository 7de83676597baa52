package client

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

func TestWipedServerGetsFewPublicKeyFrames(t *testing.T) {
	f := startFakeFleet(t, 20)
	f.wipedServers = f.wipedServers.With(fakeTarget)
	var hasTokenPaths []bool
	var probed quorum.Set
	f.editReply = func(server coin.ServerIndex, request *wire.Request, _ *wire.Reply) bool {
		if server == fakeTarget && request.Op == wire.OpVote {
			hasTokenPaths = append(hasTokenPaths, request.Ballots[0].TokenPath != nil)
		}
		// The relays are silent, so the repair of coin 0 probes each of them once. That coin is never sent.
		if request.Op == wire.OpCheck && len(request.Coins) == 1 && request.Coins[0].Coin == 0 {
			probed = probed.With(server)
		}
		return request.Op != wire.OpCollect
	}
	// Each payment follows one hint. After three the wallet tries no key coin.
	for index := range 4 {
		f.receiveCoin(firstReceivedCoin + coin.ID(index))
		if f.runFor(fakeRoundTrip); len(hasTokenPaths) != index+1 {
			t.Fatalf("after one round trip the server has opened %d ballots, expected %d", len(hasTokenPaths), index+1)
		}
	}
	if expected := []bool{false, false, false, true}; !slices.Equal(hasTokenPaths, expected) {
		t.Errorf("the ballots with token paths are %v, expected %v", hasTokenPaths, expected)
	}
	for id := range coin.ID(6) {
		f.client.Send([]coin.ID{10 + id}, 0, 0, func([]Offer, error) {})
		f.runFor(10 * time.Second)
	}
	// The first check follows a recent reply, and each other one a probe of the load.
	f.requireRequestCount(wire.OpCheck, 6*14+5+probed.Len())
	if f.requestCounts[wire.OpCheck][fakeTarget] != 0 {
		t.Errorf("the wiped server got %d claim checks, expected 0", f.requestCounts[wire.OpCheck][fakeTarget])
	}
}
