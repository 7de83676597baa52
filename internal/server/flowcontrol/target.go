package flowcontrol

import (
	"math"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/rtt"
	"example.com/lodestone/internal/wire"
)

// priority selects the queue in which a wallet waits for a grant.
type priority uint8

const (
	// priorityLarge is for wallets that need several grants in a row, and so must start first.
	priorityLarge priority = iota
	priorityNormal
	// priorityUnanswered is for wallets that have not answered a grant twice, and are probably asleep,
	// and for restored subscriptions, many of which their wallets have replaced.
	priorityUnanswered
	// priorityFailed is for wallets that asked again after they let a grant lapse.
	priorityFailed
	priorityCount
)

// windowShares holds how much of the window each priority may fill.
var windowShares = [priorityCount]float64{1, 1, 1, 0.5}

// grant is one wallet's permission to repair on one target.
type grant struct {
	id           uint32
	subscription *subscription
	target       coin.ServerIndex
	// next is the subscription's next grant.
	next      *grant
	coinLimit int
	// charge is the number of credits that the grant holds. It is 0 once they are reclaimed.
	charge int
	// isListed means that the grant is in targetState.charged.
	isListed bool
	// header is the wallet's answer, if isAccepted.
	header     wire.BundleHeader
	isAccepted bool
	// ticketBytes counts the requests for tickets that have passed the relay.
	ticketBytes int
	fixCount    uint8
	sendCount   uint8
	// hasLapsed means that the grant timed out and was not repeated at once, and isResent that it was sent again later.
	// Its wait in the queue is the window's own delay, and must not be measured as the cycle or as queueing.
	hasLapsed, isResent bool
	sentAt              time.Duration
	acceptDelay         time.Duration
	lastActiveAt        time.Duration
}

// targetState is the window and the queues of one target.
type targetState struct {
	window window
	queues [priorityCount]fifo.Queue[*subscription]
	// charged holds the grants that hold credits, and some that no longer do.
	charged      []*grant
	lastActiveAt time.Duration
	// acceptDelay runs from a grant to the wallet's answer, and fixDelay from a fix to its reply.
	acceptDelay, fixDelay rtt.Estimator
	walletQueueing        standingDelay
	// recovery is the target's latest one.
	recovery wire.Recovery
}

func (t *targetState) countWaiting() (count int) {
	for index := range t.queues {
		count += t.queues[index].Len()
	}
	return count
}

// dropObsoleteEntries examines some entries of each queue, and removes those of wallets that have expired
// or no longer wait. Granting does the same, but not while target is absent.
func (t *targetState) dropObsoleteEntries(target coin.ServerIndex) {
	for level := range t.queues {
		queue := &t.queues[level]
		for range min(queue.Len(), expiryBatchSize) {
			if s := queue.Pop(); s.pending.Has(target) {
				queue.Push(s)
			} else {
				s.queued = s.queued.Without(target)
			}
		}
	}
}

// setCharge makes g hold cost credits.
func (t *targetState) setCharge(g *grant, cost int) {
	t.window.inFlight += cost - g.charge
	t.window.spendable -= float64(max(cost-g.charge, 0))
	if g.charge = cost; cost > 0 && !g.isListed {
		t.charged, g.isListed = append(t.charged, g), true
	}
}

// standingDelay measures a queue that every sample passes, such as the relay's socket, as the lowest
// sample of an interval minus the lowest of all. Wallets that are merely far away do not raise it.
type standingDelay struct {
	lowest, intervalLowest time.Duration
	sampleCount            int
	excess, measuredAt     time.Duration
}

// samplesPerInterval is large enough that an interval includes a wallet near the relay.
const samplesPerInterval = 64

func (d *standingDelay) addSample(sample, now time.Duration) {
	if d.sampleCount == 0 {
		d.intervalLowest = math.MaxInt64
	}
	d.intervalLowest = min(d.intervalLowest, max(sample, 1))
	if d.sampleCount++; d.sampleCount < samplesPerInterval {
		return
	}
	if d.sampleCount = 0; d.lowest == 0 || d.intervalLowest < d.lowest {
		d.lowest = d.intervalLowest
	}
	d.excess, d.measuredAt = d.intervalLowest-d.lowest, now
}

// expire forgets an excess that is older than maxAge. A small window yields too few samples to replace it.
func (d *standingDelay) expire(maxAge, now time.Duration) {
	if now-d.measuredAt > maxAge {
		d.excess = 0
	}
}
