package server

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/store/storetest"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wire"
)

const (
	// startUpBytesPerSecond is the target's bandwidth for both directions together.
	startUpBytesPerSecond = 200e6
	// Each link delivers its queued messages at random intervals of up to maxLinkInterval.
	maxLinkInterval  = 30 * time.Millisecond
	transfersPerTick = int(4000 * TickInterval / time.Second)
)

// startUpFleet runs server 0, the target, on real time with the goroutines of a daemon. Its
// peers share one store, and server 1 answers all their comparisons, so that they need little CPU time.
type startUpFleet struct {
	*testFleet
	startedAt time.Time
	target    *Node
	// requests and replies hold each peer's undelivered messages from and to the target.
	requests, replies [coin.MaxServers]chan []byte
	flushRequests     chan struct{}
	bandwidth         *rate.Limiter
	byteCount         atomic.Int64
	// peerMutex serializes all calls of the peers.
	peerMutex     sync.Mutex
	digestReplies map[string][][]byte
}

func (f *startUpFleet) Now() time.Duration { return time.Since(f.startedAt) }

func (*startUpFleet) SendPackets([]wire.Packet) {}

func (f *startUpFleet) SendPeer(peer coin.ServerIndex, message []byte, _ bool) {
	f.requests[peer] <- message
}

func (f *startUpFleet) RequestFlush() {
	select {
	case f.flushRequests <- struct{}{}:
	default:
	}
}

// carryMessages passes batches from queue to deliver until ctx ends.
func (f *startUpFleet) carryMessages(ctx context.Context, queue chan []byte, deliver func(messages [][]byte)) {
	for ; ctx.Err() == nil; time.Sleep(rand.N(maxLinkInterval)) {
		var messages [][]byte
		size := 0
		for ; len(queue) > 0 && size < 1<<20; size += len(messages[len(messages)-1]) {
			messages = append(messages, <-queue)
		}
		if f.byteCount.Add(int64(size)); size > 0 && f.bandwidth.WaitN(ctx, size) == nil {
			deliver(messages)
		}
	}
}

func (f *startUpFleet) deliverToPeer(peer coin.ServerIndex, messages [][]byte) {
	for _, message := range messages {
		f.peerMutex.Lock()
		if request := parseAs[*wire.Compare](message); request != nil {
			f.queueReplies(peer, f.answerComparison(request, message))
		} else {
			f.queueReplies(peer, f.callPeer(peer, message))
		}
		f.peerMutex.Unlock()
	}
}

// answerComparison repeats the reply to an equal request for digests, unless one of its blocks has changed.
func (f *startUpFleet) answerComparison(request *wire.Compare, message []byte) [][]byte {
	if request.Mode != wire.CompareDigest {
		return f.callPeer(1, message)
	}
	key := slices.Clone(message)
	for _, asked := range request.Blocks {
		key = binary.AppendUvarint(key, f.drivers[1].node.store.GetBlockRevision(int(asked.Block)))
	}
	if f.digestReplies[string(key)] == nil {
		f.digestReplies[string(key)] = f.callPeer(1, message)
	}
	return f.digestReplies[string(key)]
}

// callPeer delivers messages from the target to peer, and returns its messages to the target.
func (f *startUpFleet) callPeer(peer coin.ServerIndex, messages ...[]byte) (replies [][]byte) {
	f.drivers[peer].node.HandlePeerMessages(0, messages)
	f.requireNoError(f.drivers[peer].node.Flush())
	replies, f.drivers[0].queues[peer] = f.drivers[0].queues[peer], nil
	return replies
}

func (f *startUpFleet) queueReplies(peer coin.ServerIndex, replies [][]byte) {
	for _, reply := range replies {
		f.replies[peer] <- reply
	}
}

// tickPeers transfers coins in the peers' store, queries the target about one, and runs each peer once.
func (f *startUpFleet) tickPeers() {
	f.peerMutex.Lock()
	defer f.peerMutex.Unlock()
	f.now += TickInterval
	for range transfersPerTick {
		coins, id := f.drivers[1].node.store, coin.ID(rand.N(*catchUpCoinCount))
		coins.Put(id, computeIdleState(id, coins.Get(id).Record.Generation+1))
	}
	query := &wire.Query{Coins: []coin.ID{coin.ID(rand.N(*catchUpCoinCount))}}
	f.queueReplies(1+rand.N(coin.ServerIndex(f.size-1)), [][]byte{wire.EncodePeerMessage(query)})
	for peer := range f.size.All().Without(0).Members() {
		f.runServer(peer, nil)
		f.queueReplies(peer, f.callPeer(peer))
	}
}

// runTarget starts the target on coins, and returns once it serves.
func (f *startUpFleet) runTarget(ctx context.Context, coins *store.Store) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for peer := range f.requests {
		f.requests[peer], f.replies[peer] = make(chan []byte, 1<<14), make(chan []byte, 1<<14)
	}
	peerContext := pprof.WithLabels(ctx, pprof.Labels("server", "peer"))
	var err error
	f.target, err = NewNode(Config{
		Size: f.size, IdentityKey: identityKeys[0], ListIdentityKeys: listIdentityKeys, Store: coins, Driver: f,
		StartWorker: group.Go,
	})
	f.requireNoError(err)
	for peer := range f.size.All().Without(0).Members() {
		group.Go(func() {
			pprof.SetGoroutineLabels(peerContext)
			f.carryMessages(ctx, f.requests[peer], func(messages [][]byte) { f.deliverToPeer(peer, messages) })
		})
		group.Go(func() {
			f.carryMessages(ctx, f.replies[peer], func(messages [][]byte) { f.target.HandlePeerMessages(peer, messages) })
		})
	}
	group.Go(func() {
		pprof.SetGoroutineLabels(peerContext)
		for ticks := time.Tick(TickInterval); ctx.Err() == nil; <-ticks {
			f.tickPeers()
		}
		f.RequestFlush()
	})
	group.Go(func() {
		for <-f.flushRequests; ctx.Err() == nil; <-f.flushRequests {
			f.requireNoError(f.target.Flush())
		}
	})
	for ; f.target.GetStatus().Phase != PhaseServing; time.Sleep(TickInterval) {
		f.target.Tick()
	}
}

func evictFromPageCache(f *testFleet, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	f.requireNoError(err)
	for _, path := range paths {
		file, err := os.Open(path)
		f.requireNoError(err)
		f.requireNoError(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		f.requireNoError(file.Close())
	}
}

// BenchmarkStartUp times a server from store.Open, with a cold page cache, until it serves, while
// coins change owner. A CPU profile has the label server=target on the target's samples.
func BenchmarkStartUp(b *testing.B) {
	// The peers' syncs must not wait for the target's disk.
	peerDirectory := filepath.Join("/dev/shm", filepath.Base(filepath.Dir(b.TempDir())))
	b.Cleanup(func() { _ = os.RemoveAll(peerDirectory) })
	current := storetest.OpenBuilt(b, vfs.OS, peerDirectory, *catchUpCoinCount, computeCurrentState)
	for name, coinCount := range map[string]int{"Restored": *catchUpCoinCount, "Empty": 0} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				measureStartUp(b, current, coinCount)
			}
		})
	}
}

func measureStartUp(b *testing.B, current *store.Store, coinCount int) {
	b.Helper()
	f := &startUpFleet{flushRequests: make(chan struct{}, 1), bandwidth: rate.NewLimiter(startUpBytesPerSecond, wire.MaxPeerMessageSize)}
	f.digestReplies = map[string][][]byte{}
	f.testFleet = newCatchUpFleet(b, coin.MaxServers, func(coin.ServerIndex) *store.Store {
		current.PutMeta(nil) // The previous peer's lineage.
		return current
	})
	diffKind := wire.EncodePeerMessage(&wire.Diff{})[0]
	f.isDropped = func(_, _ coin.ServerIndex, message []byte) bool { return message[0] == diffKind }
	options := store.Options{FS: vfs.OS, DataDirectory: b.TempDir(), RuntimeDirectory: b.TempDir(), Parallelism: runtime.GOMAXPROCS(0), LoadsAsync: true}
	f.requireNoError(store.Build(options, coinCount, computeStaleState))
	evictFromPageCache(f.testFleet, options.DataDirectory)
	runtime.GC()
	var before, after unix.Rusage
	f.requireNoError(unix.Getrusage(unix.RUSAGE_SELF, &before))
	pprof.Do(b.Context(), pprof.Labels("server", "target"), func(ctx context.Context) {
		f.startedAt = time.Now()
		coins, err := store.Open(options)
		f.requireNoError(err)
		var load sync.WaitGroup
		load.Go(func() {
			f.requireNoError(coins.WaitLoaded())
			b.ReportMetric(f.Now().Seconds(), "loaded-s")
		})
		f.runTarget(ctx, coins)
		load.Wait()
		b.ReportMetric(f.Now().Seconds(), "serving-s")
		f.requireNoError(coins.Close())
	})
	f.requireNoError(unix.Getrusage(unix.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Utime.Nano()-before.Utime.Nano())/1e9, "user-s")
	b.ReportMetric(float64(after.Stime.Nano()-before.Stime.Nano())/1e9, "kernel-s")
	b.ReportMetric(float64(f.byteCount.Load())/1e6, "network-MB")
	b.ReportMetric(0, "ns/op")
}
