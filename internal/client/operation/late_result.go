package operation

import (
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// omitResentCoins removes from the cancels among records the coins that were taken back and then
// sent again. In a late report they would pass for a cancel of that later payment.
func (m *Machine) omitResentCoins(records []*Record) error {
	isRotated, err := m.findRotatedCoins(records)
	for _, record := range records {
		record.Coins = slices.DeleteFunc(record.Coins, func(item Coin) bool {
			return record.Kind == KindCancel && item.Status == StatusSaved &&
				!isRotated[item.Version] && !m.isTransferCurrent(item, client.StateSent)
		})
	}
	return err
}

// isTransferCurrent reports whether item, from an earlier cancel or rotate of coins in state, still answers
// a request for its coin. It does not if the coin has come back since, or was sent again after a cancel.
func (m *Machine) isTransferCurrent(item Coin, state client.HoldingState) bool {
	switch holding, isHeld := m.client.GetHolding(item.Coin); {
	case !isHeld:
		return state == client.StateOwned || item.Status != StatusSaved
	case holding.Version == item.Next():
		return state == client.StateOwned || !isInPayment(holding)
	default:
		return holding.Version == item.Version && item.Status == StatusOpen
	}
}

func isInPayment(holding client.Holding) bool {
	return holding.State == client.StateSent || holding.IsCancelling
}

// findRotatedCoins returns the versions that the cancels among records took back, and whose coin has a later
// generation without having been sent or spent since. A holding does not show how it got its generation,
// so only then it reads the history, which the caller has synced.
func (m *Machine) findRotatedCoins(records []*Record) (map[coin.Version]bool, error) {
	isRotated := map[coin.Version]bool{}
	for _, record := range records {
		generations := m.findMovedCoins(record)
		if len(generations) == 0 {
			continue
		}
		for later, err := range m.storage.ListOperations(record.ID, true) {
			if err != nil {
				return nil, err
			}
			for _, item := range later.Coins {
				if later.Kind == KindSend || later.Kind == KindSpent {
					delete(generations, item.Coin)
				}
			}
		}
		for id, generation := range generations {
			isRotated[coin.Version{Coin: id, Generation: generation}] = true
		}
	}
	return isRotated, nil
}

// findMovedCoins returns the spent generation of each coin that record, if it is
// a cancel, took back, and that the wallet holds unsent after a further transfer.
func (m *Machine) findMovedCoins(record *Record) map[coin.ID]coin.Generation {
	generations := map[coin.ID]coin.Generation{}
	for _, item := range record.Coins {
		if record.Kind != KindCancel || item.Status != StatusSaved {
			continue
		}
		holding, isHeld := m.client.GetHolding(item.Coin)
		if isHeld && holding.Generation > item.Next().Generation && !isInPayment(holding) {
			generations[item.Coin] = item.Generation
		}
	}
	return generations
}
