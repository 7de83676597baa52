//go:build unix

package test

import (
	"errors"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/wallet"
)

// Polls, payments, tickets and fixes reach each server together, which lets a race build of the servers find a missing lock.
func TestConcurrentPaymentsAndRepairs(t *testing.T) {
	const target, walletCount = 5, 8
	f := acquireFleet(t)
	payer := f.newWallet()
	payer.mintCoins(4 * walletCount)
	wallets := make([]*testWallet, walletCount)
	for index := range wallets {
		wallets[index] = f.newWallet()
		wallets[index].receivePayment(payer.sendCoins(3), wallet.OutcomeSaved)
		defer wallets[index].startRunning()()
	}
	f.killServers(target)
	prepareWipe(f, target)()
	f.startServers(target)
	var receives errgroup.Group
	for _, w := range wallets {
		ctx, payment := f.newContext(longTimeout), payer.sendCoins(1)
		receives.Go(func() error {
			result, err := w.Receive(ctx, wallet.ReceiveRequest{Payment: payment})
			return errors.Join(err, result.Err())
		})
	}
	requireNoError(t, receives.Wait())
	for _, w := range wallets {
		f.waitUntilPassing([]int{target}, w.listOwnedCoins()...)
	}
}
