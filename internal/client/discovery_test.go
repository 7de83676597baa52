package client

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestWalletsThatStartTogetherSpreadTheirPolls(t *testing.T) {
	const walletCount = 400
	pollCounts := make([]int, 2*maxSubscriptionDelay/time.Second+1)
	for index := range walletCount {
		f := &fakeFleet{t: t}
		f.editReply = func(coin.ServerIndex, *wire.Request, *wire.Reply) bool {
			pollCounts[f.now/time.Second]++
			return true
		}
		config := Config{Fleet: &Fleet{Size: coin.MaxServers}, Host: f, RandomSeed: [32]byte{byte(index), byte(index >> 8)}}
		f.client = New(config, slices.Values([]Entry{{Kind: EntrySaved, Version: coin.Version{Generation: 1}}}))
		f.client.Start(true)
		f.runFor(2*maxSubscriptionDelay + fakeRoundTrip)
		f.requireRequestCount(wire.OpPoll, 2)
	}
	if peak := slices.Max(pollCounts); peak > walletCount/3 {
		t.Errorf("polls in each second are %v, expected at most %d", pollCounts, walletCount/3)
	}
}
