package server

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/store/storetest"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

func TestDelayedWorkersCompareEachRangeWithoutAnotherRequest(t *testing.T) {
	f := startCatchUp(t, 0, computeStaleState, getCurrentPeerState)
	var workers []func()
	target := f.startProcess(Config{
		Store:       storetest.OpenBuilt(t, memfs.New(), "/", catchUpTestCoins, computeStaleState),
		StartWorker: func(run func()) { workers = append(workers, run) },
	})
	requestCount, isQueryDropped := 0, f.isDropped
	f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
		if parseAs[*wire.Compare](data) != nil {
			requestCount++
		}
		return isQueryDropped(from, to, data)
	}
	f.runFor(time.Second)
	firstRequestCount := requestCount
	f.runFor(time.Minute)
	status := target.GetStatus()
	if status.ComparedBlocks != 0 || requestCount == 0 || requestCount != firstRequestCount {
		t.Fatalf("without workers, %d blocks were compared and %d requests followed the first %d; expected 0 and 0",
			status.ComparedBlocks, requestCount-firstRequestCount, firstRequestCount)
	}
	for _, run := range slices.Backward(workers) {
		run()
	}
	f.runUntilServing(time.Second)
	requireRecoveryRules(t, f, limitCoins(catchUpTestCoins, computeStaleState), 0, false)
}
