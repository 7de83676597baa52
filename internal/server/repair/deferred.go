package repair

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// bucketSize is the number of coin IDs whose deferred requests are released together.
	bucketSize = wire.MaxComparedBlocks * wire.BlockSize
	// maxDeadlineLoss is how much earlier a deferred request may expire because it shares a Fix with others.
	maxDeadlineLoss = 2 * time.Second
)

// DeferredQueue holds the decided requests of a target in catch-up until it has compared their coins.
// It only orders the work: Fix.Apply still checks each approval's epoch and deadline.
// GetCoinCounts is safe for concurrent use, and other calls must not overlap. The zero value is empty.
type DeferredQueue struct {
	// buckets is indexed by a request's highest approved coin over bucketSize. Those below firstBucket are empty.
	buckets     [][]*Fix
	firstBucket int
	// epoch is that of all deferred requests.
	epoch      quorum.Epoch
	coinCounts [coin.MaxServers]atomic.Int64
}

// GetCoinCounts returns the number of deferred coins from each relay, and their sum.
func (q *DeferredQueue) GetCoinCounts() (counts [coin.MaxServers]int, totalCount int) {
	for relay := range counts {
		counts[relay] = int(q.coinCounts[relay].Load())
		totalCount += counts[relay]
	}
	return counts, totalCount
}

func (q *DeferredQueue) countSender(sender *Sender, sign int) {
	q.coinCounts[sender.Route.Peer].Add(int64(sign * sender.CoinCount))
}

// SetEpoch drops the requests of any other epoch. Their relays collect new tickets.
func (q *DeferredQueue) SetEpoch(epoch quorum.Epoch) {
	if epoch == q.epoch {
		return
	}
	q.buckets, q.firstBucket, q.epoch = nil, 0, epoch
	for relay := range q.coinCounts {
		q.coinCounts[relay].Store(0)
	}
}

// DeferRequests moves each request of the decided f that would install a coin from comparedEnd
// on to q, and returns their number of coins. It drops such a request if it is of another epoch.
func (q *DeferredQueue) DeferRequests(f *Fix, size quorum.Size, comparedEnd uint64) (deferredCount int) {
	keptSenders, keptCoins, start := f.Senders[:0], f.coins[:0], 0
	for _, sender := range f.Senders {
		coins, end := f.coins[start:start+sender.CoinCount], f.FindApprovedEnd(start, start+sender.CoinCount, size)
		start += sender.CoinCount
		switch {
		case end <= comparedEnd:
			keptSenders, keptCoins = append(keptSenders, sender), append(keptCoins, coins...)
		case f.view.Epoch == q.epoch:
			shared := q.findOrAddFix(int((end-1)/bucketSize), f)
			shared.Senders, shared.coins = append(shared.Senders, sender), append(shared.coins, coins...)
			q.countSender(&sender, 1)
			deferredCount += len(coins)
		}
	}
	f.Senders, f.coins = keptSenders, keptCoins
	return deferredCount
}

// findOrAddFix returns a Fix of bucket that gives the results of source, and expires no later.
func (q *DeferredQueue) findOrAddFix(bucket int, source *Fix) *Fix {
	q.buckets = append(q.buckets, make([][]*Fix, max(bucket+1-len(q.buckets), 0))...)
	q.firstBucket = min(q.firstBucket, bucket)
	for _, shared := range slices.Backward(q.buckets[bucket]) {
		if shared.canHold(source) {
			return shared
		}
	}
	shared, _ := fixPool.Get().(*Fix)
	senders, coins := shared.Senders, shared.coins
	*shared = *source
	shared.Senders, shared.coins = senders, coins
	shared.deadline -= maxDeadlineLoss / 2
	q.buckets[bucket] = append(q.buckets[bucket], shared)
	return shared
}

// canHold reports whether Apply gives a request of the decided other, of the same epoch, no better result in f.
func (f *Fix) canHold(other *Fix) bool {
	//safeguard:true deferred-fix-keeps-its-deadline f.deadline <= other.deadline
	return f.deadline <= other.deadline && other.deadline-f.deadline <= maxDeadlineLoss &&
		f.expiredCount == other.expiredCount && f.hasRefusal == other.hasRefusal &&
		(f.waiting == 0) == (other.waiting == 0) && len(f.coins) < wire.MaxRequestCoins
}

// ReleaseFixes moves fixes whose approved coins are below comparedEnd to decided, until they have maxCoinCount coins.
func (q *DeferredQueue) ReleaseFixes(decided []*Fix, comparedEnd uint64, maxCoinCount int) []*Fix {
	for q.firstBucket < len(q.buckets) && uint64(q.firstBucket+1)*bucketSize <= comparedEnd && maxCoinCount > 0 {
		bucket := &q.buckets[q.firstBucket]
		if len(*bucket) == 0 {
			*bucket = nil
			q.firstBucket++
			continue
		}
		released := (*bucket)[0]
		for index := range released.Senders {
			q.countSender(&released.Senders[index], -1)
		}
		decided, *bucket, maxCoinCount = append(decided, released), (*bucket)[1:], maxCoinCount-len(released.coins)
	}
	return decided
}
