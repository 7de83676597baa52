package server

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// limitBandwidth puts w behind a link of bytesPerSecond, for both directions together. A datagram is
// lost behind a queue of 64 KiB, and a larger packet waits as in TCP.
func (w *testWallet) limitBandwidth(bytesPerSecond time.Duration) {
	const queueSize = 64 << 10
	f, idleAt := w.fleet, time.Duration(0)
	w.carryPacket = func(_ coin.ServerIndex, size int, deliver func()) {
		if size <= wire.MaxDatagramSize && idleAt-f.now > queueSize*time.Second/bytesPerSecond {
			return
		}
		if idleAt = max(idleAt, f.now) + time.Duration(size)*time.Second/bytesPerSecond; size > wire.MaxDatagramSize {
			w.linkIdleAt = idleAt
		}
		f.startTimer(idleAt-f.now, deliver)
	}
}

func TestRepairWithProofsEndsOnASlowLink(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		coinCount, targetCount int
		bytesPerSecond         time.Duration
		// timeFactor is the timeout as a multiple of the time that the needed bytes take.
		timeFactor int
	}{{60, 25, 125_000, 3}, {300, 25, 125_000, 3}, {1000, 13, 125_000, 3}, {24, 25, 12_500, 4}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			f := newWalletFleet(t, test.coinCount+1, time.Millisecond)
			w := f.openFracturedWallet(test.coinCount, f.size.All().Select(test.targetCount, 0))
			w.limitBandwidth(test.bytesPerSecond)
			// Each target costs a fix, and the first ones a proof for each ticket that the boxes lack.
			shortfall := test.targetCount - f.size.Quorum() + 1
			neededBytes := test.coinCount * (120*test.targetCount + 110*shortfall*(shortfall+1)/2)
			f.awaitRepair(w, time.Duration(test.timeFactor*neededBytes)*time.Second/test.bytesPerSecond)
			if w.requestCounts[wire.OpTicket] == 0 {
				t.Error("the wallet sent no Merkle path")
			}
		})
	}
}
