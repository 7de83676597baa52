package transport

import (
	"cmp"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// totalStreamMemoryLimit bounds the unsent replies and incomplete requests of all connections of a Listener.
	totalStreamMemoryLimit = 128 << 20
	// evictionSampleSize is how many connections a full table compares to choose one to evict.
	evictionSampleSize = 32
)

// streamTable holds the wallet connections of a Listener within a count and a
// memory limit. It never refuses a newcomer: it evicts from the source that uses the most.
type streamTable struct {
	counters *counters
	maxCount int
	// heldBytes is the sum of walletStream.getHeldBytes over all streams.
	heldBytes atomic.Int64
	// reclaimMutex makes every caller above the limit wait, so that each exceeds it by one packet at most.
	reclaimMutex sync.Mutex

	mutex   sync.RWMutex
	streams map[uint64]*walletStream
	// sourceCounts has the number of streams of each getSource.
	sourceCounts map[netip.Prefix]int
	lastID       uint64
	isClosed     bool
}

func (t *streamTable) initialize(maxCount int, counters *counters) {
	t.counters, t.maxCount = counters, maxCount
	t.streams, t.sourceCounts = map[uint64]*walletStream{}, map[netip.Prefix]int{}
}

// getSource returns the addresses that one subscriber typically controls: one IPv4 address or an IPv6 /64.
func getSource(address netip.Addr) netip.Prefix {
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

// addStream registers connection. It closes it and returns nil if the table is closed.
func (t *streamTable) addStream(connection net.Conn) *walletStream {
	stream := newWalletStream(t, connection)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		stream.close()
		return nil
	}
	if len(t.streams) >= t.maxCount {
		t.counters.evictedStreams.Add(1)
		t.deleteStream(t.chooseEvicted())
	}
	t.lastID++
	stream.endpoint.Stream = t.lastID
	t.streams[t.lastID] = stream
	t.sourceCounts[stream.source]++
	return stream
}

// chooseEvicted returns, of a random sample, the longest idle stream of the source with the most streams.
func (t *streamTable) chooseEvicted() *walletStream {
	sample := make([]*walletStream, 0, evictionSampleSize)
	for _, stream := range t.streams {
		if sample = append(sample, stream); len(sample) == evictionSampleSize {
			break
		}
	}
	return slices.MaxFunc(sample, func(a, b *walletStream) int {
		return cmp.Or(cmp.Compare(t.sourceCounts[a.source], t.sourceCounts[b.source]), cmp.Compare(b.activeAt.Load(), a.activeAt.Load()))
	})
}

// deleteStream closes and unregisters stream, if it is still registered. The caller holds the mutex.
func (t *streamTable) deleteStream(stream *walletStream) {
	if t.streams[stream.endpoint.Stream] == nil {
		return
	}
	stream.close()
	delete(t.streams, stream.endpoint.Stream)
	if t.sourceCounts[stream.source]--; t.sourceCounts[stream.source] == 0 {
		delete(t.sourceCounts, stream.source)
	}
}

func (t *streamTable) removeStream(stream *walletStream) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteStream(stream)
}

func (t *streamTable) findStream(id uint64) *walletStream {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.streams[id]
}

func (t *streamTable) listStreams() []*walletStream {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Values(t.streams))
}

func (t *streamTable) countStreams() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.streams)
}

// reclaimMemory frees a quarter of totalStreamMemoryLimit once the streams exceed
// it. It evicts from the source that holds the most, the longest holders first.
func (t *streamTable) reclaimMemory() {
	if t.heldBytes.Load() <= totalStreamMemoryLimit {
		return
	}
	t.reclaimMutex.Lock()
	defer t.reclaimMutex.Unlock()
	if t.heldBytes.Load() <= totalStreamMemoryLimit {
		return
	}
	type holder struct {
		stream    *walletStream
		heldSince monotonicTime
	}
	var holders []holder
	sourceBytes := map[netip.Prefix]int{}
	for _, stream := range t.listStreams() {
		if heldBytes, heldSince := stream.getHeldBytes(); heldBytes > 0 {
			holders = append(holders, holder{stream, heldSince})
			sourceBytes[stream.source] += heldBytes
		}
	}
	slices.SortFunc(holders, func(a, b holder) int {
		return cmp.Or(cmp.Compare(sourceBytes[b.stream.source], sourceBytes[a.stream.source]), cmp.Compare(a.heldSince, b.heldSince))
	})
	for _, evicted := range holders {
		if t.heldBytes.Load() <= totalStreamMemoryLimit*3/4 {
			return
		}
		t.counters.evictedStreams.Add(1)
		t.removeStream(evicted.stream)
	}
}

func (t *streamTable) closeAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	for _, stream := range t.streams {
		t.deleteStream(stream)
	}
}
