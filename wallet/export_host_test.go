package wallet

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/walletstore"
)

// EvictIdleWallets evicts each wallet that nothing uses, and returns the number of those that stay in memory.
func (h *Host) EvictIdleWallets() int {
	h.recent.releaseWallets()
	runtime.GC()
	return len(slices.Collect(h.wallets.ListValues()))
}

// RunClaimChecks is the part of Run that checks for claims. A repair can notice a claim too.
func (h *Host) RunClaimChecks(ctx context.Context) error {
	var watchers sync.WaitGroup
	for index := range h.claimWatchers {
		watchers.Go(func() { h.claimWatchers[index].runChecks(ctx) })
	}
	watchers.Wait()
	return nil
}

// RunLocked calls run under the lock of w.
func (w *Wallet) RunLocked(run func()) { w.client.RunLocked(func(client.Locked) { run() }) }

// AwaitUnlocks is what a sweep calls before it selects its coins.
func (h *Host) AwaitUnlocks() { (*hostAccounts)(h).AwaitUnlocks() }

// CountSelectedCoins returns the number of coins that a horizon of minStamp selects in the open accounts.
func (h *Host) CountSelectedCoins(minStamp uint32) (coinCount int, err error) {
	selection := h.database.SelectCoins(replica.Stamp(minStamp), (*walletstore.Account).IsInService)
	for {
		coins, err := selection.Next(16 << 10)
		if len(coins) == 0 || err != nil {
			return coinCount, err
		}
		coinCount += len(coins)
	}
}

// AddEvents stores count finished receives of coinCount coins in w, each with its event, in commits of about 100.
func (w *Wallet) AddEvents(count int, keyPrefix string, coinCount int) error {
	coins := slices.Repeat([]walletstore.OperationCoin{{Status: walletstore.StatusSaved}}, coinCount)
	for index := range count {
		for offset := range coins {
			coins[offset].Coin = 1<<31 + coin.ID(coinCount*index+offset)
		}
		w.store.AddOperation(walletstore.Operation{Kind: walletstore.KindReceive, Key: fmt.Sprint(keyPrefix, index)},
			coins)
		if (index+1)%100 != 0 {
			continue
		}
		if err := w.store.Sync(); err != nil {
			return err
		}
	}
	return w.store.Sync()
}
