// Package overload keeps payments within the fleet's capacity. If servers dropped excess ballots at random, no payment would
// get a quorum. Instead, each [Detector] tells the peers of its queue, and if a quarter have one, each [Gate] limits the
// rate at which it admits payments. While most gates do, all servers refuse the other payments. Servers do not verify an admission.
package overload

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/wire"
)

// maxQueueing is the age of a queue from which a server is congested.
const maxQueueing = 150 * time.Millisecond

// Detector measures the queues in front of one server. The zero value has seen none. It is safe for concurrent use.
type Detector struct {
	// Every read of the socket from backlogStart to backlogEnd was full. backlogStart is 0 after one that was not.
	backlogStart, backlogEnd atomic.Int64
}

// ObserveRead records that one read of the socket has returned datagramCount datagrams.
func (d *Detector) ObserveRead(datagramCount int, now time.Duration) {
	if datagramCount < wire.MaxDatagramBatch {
		d.backlogStart.Store(0)
		return
	}
	d.backlogStart.CompareAndSwap(0, int64(now))
	d.backlogEnd.Store(int64(now))
}

// HasSocketQueue reports whether the socket has a standing queue, behind which the kernel drops datagrams.
func (d *Detector) HasSocketQueue(now time.Duration) bool {
	start, end := time.Duration(d.backlogStart.Load()), time.Duration(d.backlogEnd.Load())
	return start != 0 && end-start > maxQueueing && now-end < maxQueueing
}

// IsCongested reports whether the socket, or two thirds of the peer links, have a queue.
// linkQueueing has the queueing delay of each link, and is sorted in place.
func (d *Detector) IsCongested(linkQueueing []time.Duration, now time.Duration) bool {
	slices.Sort(linkQueueing)
	return d.HasSocketQueue(now) || len(linkQueueing) > 0 && linkQueueing[len(linkQueueing)/3] > maxQueueing
}
