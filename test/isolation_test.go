//go:build unix

package test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/wallet"
)

// createFracturedWallets returns wallets whose coinCount coins pass on every server but wipedServer.
func (f *testFleet) createFracturedWallets(walletCount, coinCount int) []*testWallet {
	f.t.Helper()
	wallets := make([]*testWallet, walletCount)
	for index := range wallets {
		wallets[index] = f.newWallet()
		wallets[index].saveNewCoins(coinCount)
		wallets[index].runRepair()
	}
	f.killServers(wipedServer)
	prepareWipe(f, wipedServer)()
	f.startServers()
	for _, w := range wallets {
		f.requireNotPassing([]int{wipedServer}, w.listOwnedCoins()...)
	}
	return wallets
}

// 100 ballots need TCP, and must reach loadedServer too.
func TestHonestWalletsProgressBesideAMisbehavingOne(t *testing.T) {
	for name, m := range misbehaviors {
		t.Run(name, func(t *testing.T) {
			f := acquireFleet(t)
			startMisbehavior := f.prepareMisbehavior(m)
			wallets := f.createFracturedWallets(2, 4)
			startMisbehavior()

			stopRunning := wallets[0].startRunning()
			wallets[1].repairCoins()
			payee := f.newWallet()
			wallets[1].saveNewCoins(100)
			payee.receivePayment(wallets[1].sendCoins(100), wallet.OutcomeSaved)
			f.waitUntilPassing([]int{loadedServer, wipedServer}, payee.runRepair()...)
			f.waitUntilPassing([]int{wipedServer}, wallets[0].listOwnedCoins()...)
			stopRunning()
		})
	}
}

// BenchmarkSlowdownBesideMisbehavior times repairs of 8 coins and payments of 1, in three
// alternations without and with each misbehavior, and reports the medians. Use -benchtime 1x.
func BenchmarkSlowdownBesideMisbehavior(b *testing.B) {
	const alternationCount, repairsPerPhase, paymentsPerRepair = 3, 7, 4
	for _, name := range slices.Sorted(maps.Keys(misbehaviors)) {
		b.Run(name, func(b *testing.B) {
			f := acquireFleet(b)
			startMisbehavior := f.prepareMisbehavior(misbehaviors[name])
			wallets, payee := f.createFracturedWallets(2*alternationCount*repairsPerPhase, 8), f.newWallet()
			durations := map[string][]time.Duration{}
			runPhase := func(label string) {
				for _, w := range wallets[:repairsPerPhase] {
					start := time.Now()
					w.runRepair()
					durations["repair-"+label] = append(durations["repair-"+label], time.Since(start))
					for range paymentsPerRepair {
						payment, start := w.sendCoins(1), time.Now()
						payee.receivePayment(payment, wallet.OutcomeSaved)
						durations["payment-"+label] = append(durations["payment-"+label], time.Since(start))
					}
				}
				wallets = wallets[repairsPerPhase:]
			}
			for range alternationCount {
				runPhase("quiet")
				stop := startMisbehavior()
				time.Sleep(2 * time.Second)
				runPhase("beside")
				stop()
				time.Sleep(5 * time.Second) // The servers' queues drain.
			}
			for label, samples := range durations {
				slices.Sort(samples)
				b.ReportMetric(samples[len(samples)/2].Seconds()*1000, label+"-ms")
			}
		})
	}
}
