package gateway

import (
	"container/heap"
	"math/bits"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/wire"
)

// priority orders the standing repairs.
type priority uint8

const (
	// priorityLarge is for wallets whose repairs take longest, and so must start first.
	// Only a change of view gives it, or wallets that keep asking could starve the others.
	priorityLarge priority = iota
	// priorityNormal is that of group 0. Each further group has the next one.
	priorityNormal
	// priorityRepeated is for wallets that ask again, so that one with many key coins does not delay the others.
	priorityRepeated = iota + priority(groupCount) - 1
	// priorityCostly is for wallets that ask again before they have sent a fix,
	// or for more than maxUsualTargetCount targets.
	priorityCostly
	// priorityUncertain is for the subscriptions of an earlier process and those that a backup has claimed,
	// many of which need no repair.
	priorityUncertain
	priorityCount
)

const maxUsualTargetCount = 6

// getPriority returns the priority of s, up to highest.
func (s *subscription) getPriority(highest priority) priority {
	switch {
	case s.isRestored:
		return priorityUncertain
	case highest == priorityNormal && (s.hasOpenRepair || s.pending.Len() > maxUsualTargetCount):
		return priorityCostly
	case highest == priorityNormal && s.notifiedAt != 0 && s.polledAt-s.notifiedAt < wire.PollInterval:
		return priorityRepeated
	case s.isLarge && highest == priorityLarge:
		return priorityLarge
	default:
		return priorityNormal + priority(s.getGroup())
	}
}

// standingEntry is a standing repair that has not left the queue.
type standingEntry struct {
	subscription *subscription
	generation   uint32
}

// IsObsolete implements fifo.Element.
func (e standingEntry) IsObsolete() bool { return e.generation != e.subscription.queueGeneration }

// standingQueue holds the standing repairs of one target by priority.
type standingQueue struct {
	levels [priorityCount]fifo.CompactingQueue[standingEntry]
	// used has a bit for each level that may have an entry.
	used uint64
}

func (q *standingQueue) push(level priority, added standingEntry) {
	q.levels[level].Push(added)
	q.used |= 1 << level
}

// findNextPriority returns the priority of the next standing repair, or priorityCount if there is none.
func (q *standingQueue) findNextPriority() priority {
	for ; q.used != 0; q.used &= q.used - 1 {
		next := priority(bits.TrailingZeros64(q.used))
		for level := &q.levels[next]; level.Len() > 0; level.Pop() {
			if !level.At(0).IsObsolete() {
				return next
			}
		}
	}
	return priorityCount
}

// pop removes the next standing repair, which must exist.
func (q *standingQueue) pop() standingEntry { return q.levels[q.findNextPriority()].Pop() }

// countUpTo returns about how many standing repairs wait at lowest or a higher priority.
func (q *standingQueue) countUpTo(lowest priority) (count int) {
	for used := q.used & (2<<lowest - 1); used != 0; used &= used - 1 {
		count += q.levels[bits.TrailingZeros64(used)].Len()
	}
	return count
}

// requestHeap orders requested repairs by their finish tags.
type requestHeap []*repair

func (h *requestHeap) Len() int           { return len(*h) }
func (h *requestHeap) Less(i, j int) bool { return (*h)[i].finishTag < (*h)[j].finishTag }

func (h *requestHeap) Swap(i, j int) {
	repairs := *h
	repairs[i], repairs[j] = repairs[j], repairs[i]
	repairs[i].heapIndex, repairs[j].heapIndex = i, j
}

func (h *requestHeap) Push(element any) {
	r, _ := element.(*repair)
	r.heapIndex, *h = len(*h), append(*h, r)
}

func (h *requestHeap) Pop() any {
	last := len(*h) - 1
	r := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return r
}

// requestClass shares its credits equally among the senders of its requests, by weighted fair queueing.
type requestClass struct {
	requests requestHeap
	// virtualTime is about how many credits a sender that always had a request would have got.
	virtualTime float64
	// cost is the sum for requests.
	cost float64
}

// class is a kind of repairs. Anyone can send requests without a key coin, so they are a class of their own.
type class uint8

const (
	classKeyed class = iota
	classKeyless
	// classStanding also has the keyed requests that answer a notice. They precede the standing repairs,
	// so notices leave only as fast as their requests are served.
	classStanding
	classCount
)

func (s sender) getClass() class {
	if s.isKeyed() {
		return classKeyed
	}
	return classKeyless
}

// repairQueue holds the repairs of one target that have no tickets yet. Its classes get equal shares of the credits.
type repairQueue struct {
	requested [classCount]requestClass
	standing  standingQueue
	// leads holds the credits that each class has had beyond its share.
	leads [classCount]float64
}

// pushRequest adds r, whose sender's previous request has previousTag, and returns the finish tag of r.
func (q *repairQueue) pushRequest(r *repair, previousTag float64) float64 {
	c := &q.requested[r.class]
	r.finishTag, c.cost = max(c.virtualTime, previousTag)+r.cost, c.cost+r.cost
	heap.Push(&c.requests, r)
	return r.finishTag
}

func (q *repairQueue) removeRequest(r *repair) {
	c := &q.requested[r.class]
	heap.Remove(&c.requests, r.heapIndex)
	c.cost -= r.cost
}

// peek returns the requested repair or the subscription whose turn it is, among the allowed kinds, or neither.
func (q *repairQueue) peek(allowsRequested, allowsStanding bool) (r *repair, s *subscription) {
	for index := range classCount {
		requests := q.requested[index].requests
		if allowsRequested && len(requests) > 0 && (r == nil || q.leads[index] < q.leads[r.class]) {
			r = requests[0]
		}
	}
	next := q.standing.findNextPriority()
	if allowsStanding && next != priorityCount && (r == nil || q.leads[classStanding] < q.leads[r.class]) {
		return nil, q.standing.levels[next].At(0).subscription
	}
	return r, nil
}

// charge gives cost to served. A class that was empty gains nothing for later.
func (q *repairQueue) charge(served class, cost float64) {
	elapsed := q.leads[served]
	for index := range q.leads {
		q.leads[index] = max(q.leads[index]-elapsed, 0)
	}
	q.leads[served] = cost
}

// chargeRequest precedes the start of r, which peek has returned.
func (q *repairQueue) chargeRequest(r *repair, senderCount int) {
	c := &q.requested[r.class]
	c.virtualTime = max(c.virtualTime+r.cost/float64(senderCount), r.finishTag-r.cost)
	q.charge(r.class, r.cost)
}

func (q *repairQueue) chargeStanding(cost float64) { q.charge(classStanding, cost) }

// estimateCostAhead returns about how many credits are spent before r leaves.
func (q *repairQueue) estimateCostAhead(r *repair, senderCount int) float64 {
	if r.state != stateQueued {
		return 0
	}
	own := &q.requested[r.class]
	ownCost := min(own.cost, max(r.finishTag-own.virtualTime, 0)*float64(senderCount))
	cost := 0.0
	for index := range classCount {
		classCost := q.requested[index].cost
		if index == classStanding {
			classCost += float64(q.standing.countUpTo(priorityUncertain))
		}
		cost += min(ownCost, classCost)
	}
	return cost
}
