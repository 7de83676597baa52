package client

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client/claim"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// checkClaimsTogether lets the wallets 0 to 2 check the sent coins i and i+1, of which the even ones are claimed.
// It returns the coins that each holds afterwards.
func checkClaimsTogether(t *testing.T, silentServers quorum.Set) (f *fakeFleet, held [][]coin.ID) {
	f = startFakeFleet(t, 1)
	config := f.client.engine.Config
	f.client.Close()
	source := NewReportSource(config)
	f.client = source.Client
	f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		for index, version := range request.Coins {
			if version.Coin%2 == 0 {
				reply.Reports[index].Record = quorum.Record{Generation: 2, Tag: coin.BuildTag(coin.Root{1}, coin.Memo{1})}
			}
		}
		return !silentServers.Has(server)
	}
	wallets, doneCount := make([]*Client, 3), 0
	for index := range wallets {
		var entries []Entry
		for _, kind := range []EntryKind{EntrySaved, EntrySent} {
			for _, id := range []int{index, index + 1} {
				entries = append(entries, Entry{Kind: kind, Version: coin.Version{Coin: coin.ID(id), Generation: 1}})
			}
		}
		wallets[index] = New(config, slices.Values(entries))
		wallets[index].CheckClaims(claim.KindSent, claim.Task{}, source, func(bool) { doneCount++ })
	}
	f.runFor(10 * time.Second)
	if doneCount != len(wallets) {
		t.Fatalf("%d checks have ended, expected %d", doneCount, len(wallets))
	}
	for _, w := range wallets {
		held = append(held, slices.Sorted(slices.Values(w.engine.Ledger.ListSentIDs())))
	}
	return f, held
}

func requireHeldCoins(t *testing.T, actual [][]coin.ID, expected ...[]coin.ID) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, slices.Equal) {
		t.Errorf("the wallets hold %v, expected %v", actual, expected)
	}
}

func TestClaimChecksOfSeveralWalletsShareOneRequestToEachOf14Servers(t *testing.T) {
	f, held := checkClaimsTogether(t, 0)
	f.requireRequestCount(wire.OpCheck, 14)
	requireHeldCoins(t, held, []coin.ID{1}, []coin.ID{1}, []coin.ID{3})
}

func TestSharedClaimCheckNeedsAnyQuorum(t *testing.T) {
	// Any 14 consecutive servers include at least 6 of these 12.
	const oddServers = quorum.Set(0xAAAAAA)
	_, held := checkClaimsTogether(t, oddServers)
	requireHeldCoins(t, held, []coin.ID{1}, []coin.ID{1}, []coin.ID{3})
	_, held = checkClaimsTogether(t, oddServers.With(0))
	requireHeldCoins(t, held, []coin.ID{0, 1}, []coin.ID{1, 2}, []coin.ID{2, 3})
}
