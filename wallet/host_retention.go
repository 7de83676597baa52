package wallet

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A wallet weighs walletWeight plus its coins, up to maxWalletWeight. A unit takes about 130 bytes.
	walletWeight    = 32
	maxWalletWeight = maxGenerationWeight / 16
	// A generation of recentWallets ends at maxGenerationWeight, or after generationDuration.
	maxGenerationWeight = 1 << 20
	generationDuration  = time.Minute
)

// recentWallets keeps in memory the wallets that requests have used in the current or the previous generation.
type recentWallets struct {
	// generation counts those that have ended. It changes under mutex.
	generation atomic.Uint64

	mutex             sync.Mutex
	current, previous []*Wallet
	currentWeight     int
	// timer is nil while both generations are empty.
	timer *time.Timer
}

// retainWallet adds w to the current generation.
func (r *recentWallets) retainWallet(w *Wallet) {
	if w.retainedUntil.Load() > r.generation.Load() {
		return
	}
	weight := min(walletWeight+w.countCoins(), maxWalletWeight)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.currentWeight >= maxGenerationWeight || r.timer == nil {
		r.startGeneration()
	}
	r.current, r.currentWeight = append(r.current, w), r.currentWeight+weight
	w.retainedUntil.Store(r.generation.Load() + 1)
}

// startGeneration drops the previous generation. The caller holds mutex.
func (r *recentWallets) startGeneration() {
	r.current, r.previous, r.currentWeight = nil, r.current, 0
	generation := r.generation.Add(1)
	if r.timer != nil {
		r.timer.Stop()
	}
	r.timer = time.AfterFunc(generationDuration, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if generation != r.generation.Load() {
			return
		}
		if len(r.current) == 0 {
			r.dropGenerations()
		} else {
			r.startGeneration()
		}
	})
}

// releaseWallets drops every wallet.
func (r *recentWallets) releaseWallets() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.dropGenerations()
}

// dropGenerations is releaseWallets for a caller that holds mutex.
func (r *recentWallets) dropGenerations() {
	if r.timer != nil {
		r.timer.Stop()
	}
	r.current, r.previous, r.currentWeight, r.timer = nil, nil, 0, nil
	r.generation.Add(1)
}
