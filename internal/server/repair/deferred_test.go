package repair

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/route"
)

const deferredTestSize quorum.Size = 3

// addRequest appends to f an approved request from relay for ids. Its Client is its first coin.
func (f *Fix) addRequest(relay coin.ServerIndex, ids ...coin.ID) {
	f.Senders = append(f.Senders, Sender{Route: route.Route{Peer: relay, Client: uint32(ids[0])}, CoinCount: len(ids)})
	for _, id := range ids {
		f.coins = append(f.coins, claimedCoin{id: id, approved: deferredTestSize.All()})
	}
}

func TestEachRequestIsReleasedOnceAfterItsCoinsAreComparedAndKeepsItsDeadline(t *testing.T) {
	const fixCount, requestCount, bucketCount = 200, 8, 4
	random, view := rand.New(rand.NewPCG(1, 2)), &membership.View{}
	var queue DeferredQueue
	deadlines := map[coin.ID]time.Duration{}
	takeRequests := func(f *Fix, comparedEnd uint64) {
		start := 0
		for _, sender := range f.Senders {
			id, end := f.coins[start].id, f.FindApprovedEnd(start, start+sender.CoinCount, deferredTestSize)
			deadline, isOpen := deadlines[id]
			if !isOpen || sender.Route.Client != uint32(id) || end > comparedEnd {
				t.Fatalf("client %d got coins %d to %d at %d, expected its own open request below that",
					sender.Route.Client, id, end, comparedEnd)
			}
			if f.deadline > deadline || f.deadline < deadline-maxDeadlineLoss {
				t.Fatalf("deadline is %v, expected at most %v before %v", f.deadline, maxDeadlineLoss, deadline)
			}
			delete(deadlines, id)
			start += sender.CoinCount
		}
	}
	for index := range fixCount {
		f := &Fix{view: view, deadline: time.Duration(random.Int64N(int64(10 * time.Second)))}
		for request := range requestCount {
			id := coin.ID(random.IntN(bucketCount)*bucketSize + index*requestCount + request)
			f.addRequest(1, []coin.ID{id, coin.ID(random.IntN(bucketCount * bucketSize))}[:1+random.IntN(2)]...)
			deadlines[id] = f.deadline
		}
		comparedEnd := uint64(index * bucketCount * bucketSize / fixCount)
		queue.DeferRequests(f, deferredTestSize, comparedEnd)
		for _, decided := range queue.ReleaseFixes([]*Fix{f}, comparedEnd, 1) {
			takeRequests(decided, comparedEnd)
		}
	}
	if _, deferredCount := queue.GetCoinCounts(); deferredCount == 0 {
		t.Fatal("no coin is deferred, expected those of the last bucket")
	}
	for _, decided := range queue.ReleaseFixes(nil, bucketCount*bucketSize, 2*fixCount*requestCount) {
		takeRequests(decided, bucketCount*bucketSize)
	}
	if _, deferredCount := queue.GetCoinCounts(); deferredCount != 0 || len(deadlines) != 0 {
		t.Errorf("%d coins are deferred and %d requests unreleased, expected none", deferredCount, len(deadlines))
	}
}

func TestDeferredRequestsEndWithTheirEpoch(t *testing.T) {
	var queue DeferredQueue
	deferRequest := func(epoch quorum.Epoch) {
		f := &Fix{view: &membership.View{Epoch: epoch}}
		f.addRequest(2, 5, 6)
		queue.DeferRequests(f, deferredTestSize, 0)
	}
	deferRequest(0)
	if counts, _ := queue.GetCoinCounts(); counts[2] != 2 {
		t.Fatalf("deferred coins by relay are %v, expected 2 from relay 2", counts)
	}
	queue.SetEpoch(1)
	deferRequest(0)
	deferRequest(1)
	released := queue.ReleaseFixes(nil, bucketSize, 100)
	if len(released) != 1 || len(released[0].Senders) != 1 || released[0].view.Epoch != 1 {
		t.Errorf("%d fixes were released, expected one with only the request of epoch 1", len(released))
	}
}
