package wallet

import (
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletstore"
)

// omitResentCoins removes from the cancels among operations the coins that were taken back and then
// sent again. In a late report they would pass for a cancel of that later payment.
func (w *Wallet) omitResentCoins(operations []*walletstore.Operation) error {
	isRotated, err := w.findRotatedCoins(operations)
	for _, operation := range operations {
		operation.Coins = slices.DeleteFunc(operation.Coins, func(item walletstore.OperationCoin) bool {
			return operation.Kind == walletstore.KindCancel && item.Status == walletstore.StatusSaved &&
				!isRotated[item.Version] && !w.isTransferCurrent(item, client.StateSent)
		})
	}
	return err
}

// isTransferCurrent reports whether item, from an earlier cancel or rotate of coins in state, still answers a request
// for its coin. It does not if the coin has come back since, or was sent again after a cancel.
func (w *Wallet) isTransferCurrent(item walletstore.OperationCoin, state client.HoldingState) bool {
	switch holding, isHeld := w.client.GetHolding(item.Coin); {
	case !isHeld:
		return state == client.StateOwned || item.Status != walletstore.StatusSaved
	case holding.Version == item.Next():
		return state == client.StateOwned || holding.State != client.StateSent && !holding.IsCancelling
	default:
		return holding.Version == item.Version && item.Status == walletstore.StatusOpen
	}
}

// findRotatedCoins returns the versions that the cancels among operations took back, and whose coin has a later generation
// without having been sent or spent since. A holding does not show how it got its generation, so only then it reads the history.
func (w *Wallet) findRotatedCoins(operations []*walletstore.Operation) (map[coin.Version]bool, error) {
	isRotated := map[coin.Version]bool{}
	for _, cancel := range operations {
		generations := map[coin.ID]coin.Generation{}
		for _, item := range cancel.Coins {
			if holding, isHeld := w.client.GetHolding(item.Coin); cancel.Kind == walletstore.KindCancel && item.Status == walletstore.StatusSaved &&
				isHeld && holding.Generation > item.Next().Generation && holding.State != client.StateSent && !holding.IsCancelling {
				generations[item.Coin] = item.Generation
			}
		}
		if len(generations) == 0 {
			continue
		}
		// The ledger is ahead of the history by the running commit.
		if err := w.store.Sync(); err != nil {
			return nil, err
		}
		for later, err := range w.store.ListOperations(cancel.ID, true) {
			if err != nil {
				return nil, err
			}
			for _, item := range later.Coins {
				if later.Kind == walletstore.KindSend || later.Kind == walletstore.KindSpent {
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
