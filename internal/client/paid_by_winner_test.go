package client

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// A rival wins generation 1 while the wallet's receive is pending, and then pays the coin to the wallet.
func TestPendingReceiveIsTakenOnceTheWinnerHasPaidTheWallet(t *testing.T) {
	for _, mayRepay := range []bool{false, true} {
		f := &rejectionRecorder{fakeFleet: startFakeFleet(t, 1)}
		entries, config := f.client.GetEntries(), f.client.engine.Config
		f.client.Close()
		config.Driver = f
		f.client = New(config, slices.Values(entries))
		f.client.Start()
		outageEnd := f.now + time.Minute
		f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if request.Op != wire.OpVote || request.Coins[0].Generation != 1 {
				return true
			}
			reply.Reports[0] = quorum.Report{Record: quorum.Record{Generation: 3, Tag: otherTag}}
			return f.now >= outageEnd
		}
		ignoreResults := func([]TransferResult, error) {}
		f.client.RunLocked(func(locked Locked) { locked.Receive(buildOffers(7, 1), "first", 0, ignoreResults) })
		f.runFor(time.Second)
		f.client.RunLocked(func(locked Locked) {
			locked.ReceiveReserving(buildOffers(7, 2), nil, Requester{Key: "second", MayRepay: mayRepay}, 0, ignoreResults)
		})
		f.runFor(5 * time.Minute)
		f.requireOwnedCount(2)
		if len(f.rejections) != 1 || f.rejections[0].Fate != 0 {
			t.Errorf("mayRepay = %t: the rejections are %+v, expected one that is not uncertain", mayRepay, f.rejections)
		}
	}
}
