package fracture

import (
	"slices"
	"sync"

	"example.com/lodestone/internal/protocol/coin"
)

// confirmationWorkerCount is the number of concurrent calls of the isConfirmed of AskOwners.
const confirmationWorkerCount = 4

// AskOwners calls isConfirmed, concurrently, for the healed coins whose online owners have not shown that
// they know it.
// It forgets all but the latest maxCount coins that it has not asked about before, and all but the earliest
// maxCount of the others. Its calls must not be concurrent.
func (t *Tracker) AskOwners(maxCount int, isConfirmed func(wallet int, id coin.ID) bool) {
	t.listsMutex.Lock()
	latest := t.unasked[max(len(t.unasked)-maxCount, 0):]
	asked := slices.Concat(t.unconfirmed[:min(len(t.unconfirmed), maxCount)], latest)
	t.unasked, t.unconfirmed = nil, asked
	t.listsMutex.Unlock()
	if len(asked) == 0 {
		return
	}
	var unconfirmed, confirmed [confirmationWorkerCount][]Healing
	var workers sync.WaitGroup
	for worker := range confirmationWorkerCount {
		workers.Go(func() {
			first, end := len(asked)*worker/confirmationWorkerCount, len(asked)*(worker+1)/confirmationWorkerCount
			for _, healing := range asked[first:end] {
				switch owner := t.getCoin(int(healing.coinIndex)).owner; {
				case t.presence[owner].isOffline.Load():
				case isConfirmed(int(owner), t.config.Coins.GetCoinID(int(healing.coinIndex))):
					healing.At = t.config.Now()
					confirmed[worker] = append(confirmed[worker], healing)
				default:
					unconfirmed[worker] = append(unconfirmed[worker], healing)
				}
			}
		})
	}
	workers.Wait()
	t.listsMutex.Lock()
	defer t.listsMutex.Unlock()
	t.unconfirmed = slices.Concat(unconfirmed[:]...)
	t.confirmations = append(t.confirmations, slices.Concat(confirmed[:]...)...)
}

// CountUnconfirmed returns the number of coins that AskOwners has yet to see confirmed.
func (t *Tracker) CountUnconfirmed() int {
	t.listsMutex.Lock()
	defer t.listsMutex.Unlock()
	return len(t.unasked) + len(t.unconfirmed)
}

// takeConfirmations needs listsMutex.
func (t *Tracker) takeConfirmations() []Healing {
	confirmations := t.confirmations
	for _, healing := range t.unconfirmed {
		healing.At, healing.Cause = 0, NotHealed
		confirmations = append(confirmations, healing)
	}
	t.unasked, t.unconfirmed, t.confirmations = nil, nil, nil
	return confirmations
}
