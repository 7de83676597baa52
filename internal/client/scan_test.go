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
