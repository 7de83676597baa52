package flowcontrol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/wire"
)

// stallEnding makes w, which has ignored its grants, send fixes. It returns the wallet that then has the coins of w.
type stallEnding func(s *testServer, w *testWallet) *testWallet

func requestNewGrant(s *testServer, w *testWallet) *testWallet {
	w.behavior = sendsFix
	s.requestGrant(w)
	return w
}

// answerSomeGrantsLate makes one wallet in ten answer its latest grant, and the others poll.
func answerSomeGrantsLate(s *testServer, w *testWallet) *testWallet {
	if w.origin.KeyCoin%10 != 0 || len(w.grants) == 0 {
		return requestNewGrant(s, w)
	}
	w.behavior = sendsFix
	s.deliverNotice(w, &wire.Notice{Grants: w.grants[len(w.grants)-1:]})
	return w
}

// restartWallet abandons the subscription of w.
func restartWallet(s *testServer, w *testWallet) *testWallet {
	restarted := s.addWallet(sendsFix)
	restarted.origin.KeyCoin, restarted.poll.Subscriber = w.origin.KeyCoin, w.poll.Subscriber+1
	return requestNewGrant(s, restarted)
}

// stallWallets returns walletCount wallets that have ignored their grants for stall. In its second half, the target had queueing.
func (s *testServer) stallWallets(walletCount int, stall, queueing time.Duration) []*testWallet {
	wallets := slices.Clone(s.subscribeWallets(walletCount, ignoresGrants))
	s.recoverTarget(0)
	s.runFor(stall / 2)
	s.setQueueing(1<<testTarget, queueing)
	s.runFor(stall / 2)
	s.setQueueing(1<<testTarget, 0)
	if counts := s.GetCounts(); counts.NoticesPushed <= counts.GrantsIssued {
		s.t.Fatalf("counts = %+v, expected repeated grants", counts)
	}
	return wallets
}

func TestHealTimeAfterAStallDoesNotDependOnItsLength(t *testing.T) {
	for name, test := range map[string]struct {
		endStall stallEnding
		timeout  time.Duration
	}{
		"lost grants": {requestNewGrant, time.Second},
		"late grants": {answerSomeGrantsLate, time.Second},
		// The grants to abandoned subscriptions must time out before their credits are lent again.
		"restart": {restartWallet, 3 * time.Second},
	} {
		for _, stall := range []time.Duration{2 * time.Second, 10 * time.Second, 40 * time.Second} {
			for _, queueing := range []time.Duration{0, 100 * maxTargetQueueing} {
				t.Run(fmt.Sprintf("%s/stall=%v/queueing=%v", name, stall, queueing), func(t *testing.T) {
					s := newTestServer(t)
					wallets := s.stallWallets(3000, stall, queueing)
					for index, w := range wallets {
						wallets[index] = test.endStall(s, w)
					}
					t.Log(s.waitUntil("every wallet is fixed", test.timeout, func() bool {
						return !slices.ContainsFunc(wallets, func(w *testWallet) bool { return !w.isFixed })
					}))
				})
			}
		}
	}
}
