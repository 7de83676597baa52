package server

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/store/storetest"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

// slowLink carries the messages to server 0, or those from it. As with TCP, each peer's messages
// stay in order, none is lost, and the peers share the rate equally.
type slowLink struct {
	fleet          *testFleet
	bytesPerSecond int
	isUplink       bool
	// maxPeerBytesPerSecond is 0, or the rate to which packet loss limits each peer's connection.
	maxPeerBytesPerSecond int
	queues                messageQueues
	// progress holds the bytes of each queue's first message that have crossed the link.
	progress [coin.MaxServers]int
	// offeredBytes counts the bytes that have entered the queues.
	offeredBytes int
}

func (f *testFleet) limitLink(bytesPerSecond int, isUplink bool) *slowLink {
	l := &slowLink{fleet: f, bytesPerSecond: bytesPerSecond, isUplink: isUplink}
	f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
		isQueued := isUplink && from == 0 || !isUplink && to == 0
		if isQueued {
			l.queues[max(from, to)] = append(l.queues[max(from, to)], data)
			l.offeredBytes += len(data)
		}
		return isQueued
	}
	return l
}

// carryMessages delivers the bytes of one tick.
func (l *slowLink) carryMessages() {
	const segmentSize = 16
	const tickRate = int(time.Second / TickInterval)
	peerBudget := cmp.Or(l.maxPeerBytesPerSecond, l.bytesPerSecond) / tickRate
	for budget, previous := l.bytesPerSecond/tickRate, 0; budget > 0 && budget != previous && peerBudget > 0; peerBudget -= segmentSize {
		previous = budget
		for peer, queue := range l.queues {
			if len(queue) == 0 {
				continue
			}
			budget -= segmentSize
			if l.progress[peer] += segmentSize; l.progress[peer] < len(queue[0]) {
				continue
			}
			from, to := peer, 0
			if l.isUplink {
				from, to = to, from
			}
			received := &l.fleet.drivers[to].queues[from]
			*received, l.queues[peer], l.progress[peer] = append(*received, queue[0]), queue[1:], 0
		}
	}
}

// runUntil fails unless isDone becomes true, and the link has been offered, within three times the transfer time of neededBytes.
func (l *slowLink) runUntil(neededBytes int, isDone func(Status) bool) {
	f := l.fleet
	f.tb.Helper()
	startedAt, timeout := f.now, 3*time.Duration(neededBytes)*time.Second/time.Duration(l.bytesPerSecond)
	for status := f.drivers[0].node.GetStatus(); !isDone(status); status = f.drivers[0].node.GetStatus() {
		if f.now-startedAt > timeout || l.offeredBytes > 3*neededBytes {
			f.tb.Fatalf("after %v and %d offered bytes the target has compared %d blocks and has %+v, expected it to finish within %v and %d bytes",
				f.now-startedAt, l.offeredBytes, status.ComparedBlocks, status.Coins, timeout, 3*neededBytes)
		}
		l.carryMessages()
		f.runSteps(1)
	}
	f.tb.Logf("finished after %v of %v, and %d offered bytes", f.now-startedAt, timeout, l.offeredBytes)
}

// runWhileEpochsChange is runUntil the target serves, with a recovery of server 1 after firstRecoveryDelay and then every epochDuration.
func (l *slowLink) runWhileEpochsChange(neededBytes int, firstRecoveryDelay, epochDuration time.Duration, minEpochCount int) {
	f := l.fleet
	f.tb.Helper()
	recoverAt, epochs := f.now+firstRecoveryDelay, map[quorum.Epoch]bool{}
	l.runUntil(neededBytes, func(status Status) bool {
		if epochs[status.Epoch] = true; f.now >= recoverAt {
			peer := f.drivers[1].node.writer
			peer.RunStep(peer.beginCatchUp)
			peer.RunStep(peer.beginServing)
			recoverAt += epochDuration
		}
		return status.Phase == PhaseServing
	})
	if len(epochs) < minEpochCount {
		f.tb.Errorf("the target saw %d epochs, expected at least %d", len(epochs), minEpochCount)
	}
}

// newSharedStoreFleet starts the peers of server 0 on one store with coinCount coins of getState.
func newSharedStoreFleet(t *testing.T, size quorum.Size, coinCount int, getState func(coin.ID) replica.State) *testFleet {
	coins := storetest.OpenBuilt(t, memfs.New(), "/", coinCount, getState)
	return newCatchUpFleet(t, size, func(coin.ServerIndex) *store.Store {
		coins.PutMeta(nil) // The previous peer's lineage.
		return coins
	})
}

func requireCurrentRecords(t *testing.T, target *Node, coinCount int) {
	t.Helper()
	for id := range coin.ID(coinCount) {
		if actual := target.store.Get(id); actual.Record != computeCurrentState(id).Record || actual.Fenced {
			t.Fatalf("coin %d is %+v, expected %+v", id, actual.Report, computeCurrentState(id).Report)
		}
	}
}

func TestCatchUpEndsOnASlowLink(t *testing.T) {
	t.Parallel()
	const rangeCoins, recordSize = wire.MaxComparedBlocks * wire.BlockSize, 28
	for _, test := range []struct {
		rangeCount, bytesPerSecond int
		isUplink                   bool
	}{{1, 125_000, false}, {3, 1_000_000, false}, {12, 500_000, false}, {32, 40_000, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			coinCount := test.rangeCount * rangeCoins
			f := newSharedStoreFleet(t, 9, coinCount, computeCurrentState)
			link := f.limitLink(test.bytesPerSecond, test.isUplink)
			storedCount, neededBytes := 0, coinCount*recordSize
			if test.isUplink { // It carries a sketch of four bits for each stored coin.
				storedCount, neededBytes = coinCount, coinCount/2
			}
			target := f.startNode(0, storetest.OpenBuilt(t, memfs.New(), "/", storedCount, computeStaleState))
			link.runUntil(neededBytes, func(status Status) bool { return status.Phase == PhaseServing })
			requireCurrentRecords(t, target, coinCount)
		})
	}
}

// Each range takes 18 s, however few are in flight, so runUntil requires an average of 4 busy connections.
func TestCatchUpUsesSeveralPeersOnALossyLink(t *testing.T) {
	t.Parallel()
	const coinCount, recordSize, peerBytesPerSecond = 32 * wire.MaxComparedBlocks * wire.BlockSize, 28, 100_000
	f := newSharedStoreFleet(t, 17, coinCount, computeCurrentState)
	link := f.limitLink(12*peerBytesPerSecond, false)
	link.maxPeerBytesPerSecond = peerBytesPerSecond
	f.startNode(0, f.openEmptyStore(0))
	link.runUntil(coinCount*recordSize, func(status Status) bool { return status.Phase == PhaseServing })
}

// One range crosses the link in 0.5 s, and 8 of them take longer than an epoch lasts.
func TestCatchUpEndsOnASlowLinkWhileEpochsChange(t *testing.T) {
	t.Parallel()
	const coinCount, recordSize, epochDuration = 24 * wire.MaxComparedBlocks * wire.BlockSize, 28, 3 * time.Second
	for _, firstRecoveryDelay := range []time.Duration{epochDuration, 2 * epochDuration} {
		t.Run(firstRecoveryDelay.String(), func(t *testing.T) {
			t.Parallel()
			f := newSharedStoreFleet(t, 9, coinCount, computeCurrentState)
			link := f.limitLink(4_000_000, false)
			target := f.startNode(0, f.openEmptyStore(0))
			link.runWhileEpochsChange(coinCount*recordSize, firstRecoveryDelay, epochDuration, 5)
			requireCurrentRecords(t, target, coinCount)
		})
	}
}

// The table is one segment, which takes 7 s to cross the link.
func TestCatchUpEndsWhileEpochsAreShorterThanASegment(t *testing.T) {
	t.Parallel()
	const coinCount, recordSize, epochDuration = wire.MaxComparedBlocks * wire.BlockSize, 28, 3 * time.Second
	f := newSharedStoreFleet(t, 9, coinCount, computeCurrentState)
	link := f.limitLink(250_000, false)
	target := f.startNode(0, f.openEmptyStore(0))
	link.runWhileEpochsChange(2*coinCount*recordSize, epochDuration, epochDuration, 3)
	requireCurrentRecords(t, target, coinCount)
}

// Each range takes 4.6 s, however few are in flight. The epochs discard half a table, and runUntil requires an average of 4 busy connections.
func TestCatchUpUsesSeveralPeersOnALossyLinkWhileEpochsChange(t *testing.T) {
	t.Parallel()
	const coinCount, recordSize, peerBytesPerSecond, epochDuration = 32 * wire.MaxComparedBlocks * wire.BlockSize, 28, 400_000, 10 * time.Second
	f := newSharedStoreFleet(t, 17, coinCount, computeCurrentState)
	link := f.limitLink(12*peerBytesPerSecond, false)
	link.maxPeerBytesPerSecond = peerBytesPerSecond
	target := f.startNode(0, f.openEmptyStore(0))
	link.runWhileEpochsChange(coinCount*recordSize*3/2, epochDuration, epochDuration, 4)
	requireCurrentRecords(t, target, coinCount)
}

func TestBackgroundQueriesEndOnASlowLink(t *testing.T) {
	t.Parallel()
	const coinCount, reportSize = 8 * wire.MaxRequestCoins, 26
	for name, state := range map[string]replica.State{"missed coins": {}, "fenced coins": {Report: quorum.Report{Fenced: true}}} {
		for _, bytesPerSecond := range []int{125_000, 400_000} {
			t.Run(fmt.Sprintf("%s at %d bytes a second", name, bytesPerSecond), func(t *testing.T) {
				t.Parallel()
				f := newSharedStoreFleet(t, coin.MaxServers, coinCount, computeCurrentState)
				own := f.openEmptyStore(0)
				for id := range coin.ID(coinCount) {
					own.Put(id, state)
				}
				f.startServingNode(0, own)
				f.limitLink(bytesPerSecond, false).runUntil(coinCount*reportSize*(coin.MaxServers-1), func(status Status) bool {
					return status.Coins.Coins == coinCount && status.Coins.Fenced == 0
				})
			})
		}
	}
}

func TestAntiEntropyAcceptsALateReply(t *testing.T) {
	t.Parallel()
	const delay, maxRequestCount = 11 * time.Second, 3
	f := newSharedStoreFleet(t, 5, 1, computeCurrentState)
	target, delayed, requestCount := f.startServingNode(0, f.openEmptyStore(0)), map[time.Duration]func(){}, 0
	f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
		isDelayed := to == 0 && parseAs[*wire.DiffReply](data) != nil
		if isDelayed {
			delayed[f.now+delay] = func() { target.HandlePeerMessages(from, [][]byte{data}) }
			requestCount++
		}
		return isDelayed
	}
	for deadline := f.now + delay + time.Second; f.now < deadline; f.runSteps(1) {
		if deliver := delayed[f.now]; deliver != nil {
			deliver()
		}
	}
	if requestCount == 0 || requestCount > maxRequestCount {
		t.Errorf("%d requests within %v, expected 1 to %d", requestCount, delay, maxRequestCount)
	}
	if f.runFor(3 * time.Second); target.GetStatus().Coins.Coins != 1 {
		t.Errorf("the target lacks the coin that a reply showed after %v", delay)
	}
}
