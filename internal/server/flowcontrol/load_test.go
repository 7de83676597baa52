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

// A restarted server has restored subscriptions to ask for polls from its first tick.
func TestAmbientQueueingIsLearnedWhileWalletsWait(t *testing.T) {
	s := newTestServer(t)
	s.subscribeWallets(1000, ignoresGrants)
	last := s.subscribeWallets(1, sendsFix)[0]
	s.recoverTarget(0)
	s.setQueueing(fleetSize.All(), 4*(maxIssuerQueueing+linkRoundTrip/roundTripShare))
	s.waitUntil("the window is at its minimum", 4*time.Second, func() bool { return s.getWindow() == minWindow })
	s.waitUntil("the wallet behind the silent ones is fixed", 10*time.Second, func() bool { return last.isFixed })
}
