package client

import (
	"cmp"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestScanWaitsForRateLimitedServers(t *testing.T) {
	const deferral = time.Minute
	f := startFakeFleet(t, 1)
	admittedAt, deferredCount := f.now+deferral, 0
	f.editReply = func(_ coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
		if request.Op != wire.OpScan {
			return true
		}
		if reply.Scan = (&wire.ScanReply{}); f.now < admittedAt {
			deferredCount++
		} else {
			reply.Scan.Count, reply.Scan.Limit = request.Scan.Count, 3*wire.MaxScanCoins
		}
		return true
	}
	f.client.Scan(false, 2*deferral, nil, func(_ []coin.Version, err error) {
		if err = cmp.Or(err, f.client.FinishRestore()); err != nil {
			t.Errorf("the scan failed at %v: %v", f.now, err)
		}
	})
	if f.runFor(deferral); deferredCount == 0 || !f.client.IsRestoring() {
		t.Fatalf("the restore ended after %d deferred requests, expected it to wait", deferredCount)
	}
	if f.runFor(2 * time.Second); f.client.IsRestoring() {
		t.Error("the restore is unfinished 2 s after the servers admitted it")
	}
}

func TestOneServersShortRepliesDoNotStallAScan(t *testing.T) {
	for name, shorten := range map[string]func(count uint32) uint32{
		"one ID":       func(uint32) uint32 { return 1 },
		"half the IDs": func(count uint32) uint32 { return (count + 1) / 2 },
	} {
		for _, includesUnlabeled := range []bool{false, true} {
			for _, silentCount := range []coin.ServerIndex{0, 6} {
				f := startFakeFleet(t, 1)
				shortCount, isComplete := 0, false
				f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
					if request.Op == wire.OpScan {
						reply.Scan = &wire.ScanReply{Count: request.Scan.Count, Limit: 1 << 20}
						// The faulty server answers first, so that it is among those that cover each page.
						if f.queueDelay = time.Millisecond; server == fakeTarget {
							reply.Scan.Count, f.queueDelay = shorten(reply.Scan.Count), 0
							shortCount++
						}
					}
					return server >= silentCount
				}
				f.client.Scan(includesUnlabeled, time.Minute, nil, func(_ []coin.Version, err error) { isComplete = err == nil })
				if f.runFor(time.Minute); !isComplete || shortCount == 0 {
					t.Errorf("%s, includesUnlabeled %t, %d silent servers: isComplete is %t after a minute and %d short replies, expected true after some",
						name, includesUnlabeled, silentCount, isComplete, shortCount)
				}
			}
		}
	}
}

func TestScanSkipsOnlyTheIDsThatEveryServerShowsAsEmpty(t *testing.T) {
	const usedID, limit = 1 << 31, 1<<31 + 1
	for _, includesUnlabeled := range []bool{false, true} {
		f := startFakeFleet(t, 1)
		starts, hasReadCoin, isComplete := map[coin.ID]bool{}, false, false
		f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
			if request.Op != wire.OpScan {
				return true
			}
			end := uint64(request.Scan.Start) + uint64(request.Scan.Count)
			emptyCount := uint32(usedID - min(end, usedID))
			reply.Scan = &wire.ScanReply{Count: request.Scan.Count, Limit: limit, EmptyCount: emptyCount}
			starts[request.Scan.Start], hasReadCoin = true, hasReadCoin || request.Scan.Start <= usedID && end > usedID
			f.queueDelay = time.Millisecond
			if server == fakeTarget { // It answers first, and lacks the coin.
				reply.Scan.EmptyCount, f.queueDelay = uint32(limit-min(end, limit)), 0
			}
			return true
		}
		f.client.Scan(includesUnlabeled, time.Minute, nil, func(_ []coin.Version, err error) {
			isComplete = err == nil
		})
		f.runFor(10 * fakeRoundTrip)
		if !isComplete || !hasReadCoin || len(starts) > 10 {
			t.Errorf("isComplete is %t and hasReadCoin %t after %d pages, expected both after at most 10",
				isComplete, hasReadCoin, len(starts))
		}
	}
}
