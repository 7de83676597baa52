package wallet

import (
	"sync"

	"example.com/lodestone/internal/client"
)

// sendLog records the coins that are sent while a check or repair runs.
type sendLog struct {
	mutex sync.Mutex
	// readers holds the coins so far of each running call.
	readers map[*[]CoinID]struct{}
}

func (l *sendLog) addOffers(offers []client.Offer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for ids := range l.readers {
		for index := range offers {
			*ids = append(*ids, CoinID(offers[index].Coin))
		}
	}
}

// startReading returns a function that ends the recording, and returns the coins that were sent meanwhile.
func (l *sendLog) startReading() (finish func() []CoinID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.readers == nil {
		l.readers = map[*[]CoinID]struct{}{}
	}
	ids := new([]CoinID)
	l.readers[ids] = struct{}{}
	return func() []CoinID {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.readers, ids)
		return *ids
	}
}

// trackSentCoins returns a function that must be called once. Its result has the coins that are
// in payments now, among ids unless that is empty, and those that are sent until that call.
func (w *Wallet) trackSentCoins(ids []CoinID) (finish func() map[CoinID]bool) {
	finishReading := w.sends.startReading()
	var holdings []client.Holding
	if len(ids) == 0 {
		holdings, _ = w.client.ListHoldings(0, 0, client.StateSent, client.StateRotating)
	}
	for _, id := range convertIDs(ids) {
		if holding, isHeld := w.client.GetHolding(id); isHeld {
			holdings = append(holdings, holding)
		}
	}
	return func() map[CoinID]bool {
		isSent := map[CoinID]bool{}
		for _, holding := range holdings {
			isSent[CoinID(holding.Coin)] = holding.State == client.StateSent || holding.IsCancelling
		}
		for _, id := range finishReading() {
			isSent[id] = true
		}
		return isSent
	}
}
