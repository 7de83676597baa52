package flowcontrol

import (
	"testing"
	"time"
)

func TestRelayWithMoreWaitingWalletsThanItsPeersToleratesMoreQueueing(t *testing.T) {
	const walletCount = 64 * initialWindow
	for _, test := range []struct {
		peerBacklog uint32
		// weight is the expected multiple of the limit at which the window begins to shrink.
		weight float64
	}{{0, maxWeight}, {walletCount, 1}, {100 * walletCount, minWeight}} {
		for ratio, isShrinking := range map[float64]bool{0.9: false, 1.1: true} {
			s := newTestServer(t)
			s.subscribeWallets(walletCount, ignoresGrants)
			s.recoverTarget(0)
			for server := range s.delays {
				s.delays[server].Backlog = test.peerBacklog
			}
			s.setQueueing(1<<testTarget, time.Duration(ratio*test.weight*float64(maxTargetQueueing+linkRoundTrip/roundTripShare)))
			if s.runFor(s.estimateCycle()); s.getWindow() < initialWindow != isShrinking {
				t.Errorf("%+v, at %v times that: window = %v, expected it to shrink: %t", test, ratio, s.getWindow(), isShrinking)
			}
		}
	}
}
