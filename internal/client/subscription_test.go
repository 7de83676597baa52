package client

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestWalletWithoutRoomInASubscriptionTableRepairsWithoutAGrant(t *testing.T) {
	for _, hasRoom := range []bool{true, false} {
		f := startFakeFleet(t, 2)
		entries := append(f.client.GetEntries(), Entry{Kind: EntrySaved, Version: coin.Version{Coin: 5, Generation: 1}, UnconfirmedServers: 1 << fakeTarget})
		f.client.Close()
		f.client = New(f.client.engine.Config, slices.Values(entries))
		pollCount := 0
		f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			reply.Notice.IsSubscribed, pollCount = hasRoom, pollCount+1
			return request.Op == wire.OpPoll
		}
		f.client.Start()
		f.runFor(12 * time.Second)
		if hasRequestedTickets := f.requestCounts[wire.OpCollect] != [coin.MaxServers]int{}; hasRequestedTickets == hasRoom || pollCount == 0 {
			t.Errorf("hasRoom %t: hasRequestedTickets = %t after %d polls", hasRoom, hasRequestedTickets, pollCount)
		}
	}
}
