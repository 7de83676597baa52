package walletstore

import "example.com/lodestone/internal/protocol/coin"

// ownReceives corrects, during an import, the payments that their own wallet received. Data of version 2 shows
// such a coin as saved by both operations, which for the send means that it was taken back.
type ownReceives struct {
	// sendIDs holds the send of each coin that one shows as saved.
	sendIDs map[coin.Version]uint64
}

// addOperation must see the operations of a wallet in ascending order, before they are written.
// For a receive, it rewrites each send that it has claimed, and takes over its share of the balance.
func (r *ownReceives) addOperation(t transaction, number walletNumber, operation *Operation) error {
	claims := map[uint64]map[coin.Version]bool{}
	for _, item := range operation.Coins {
		switch sendID := r.sendIDs[item.Version]; {
		case item.Status != StatusSaved:
		case operation.Kind == KindSend:
			r.sendIDs[item.Version] = operation.ID
		case operation.Kind == KindReceive && sendID != 0:
			if claims[sendID] == nil {
				claims[sendID] = map[coin.Version]bool{}
			}
			claims[sendID][item.Version] = true
			delete(r.sendIDs, item.Version)
		}
	}
	for sendID, isClaimed := range claims {
		send, err := t.readOperation(number, sendID)
		if err != nil {
			return err
		}
		for index, item := range send.Coins {
			if isClaimed[item.Version] {
				send.Coins[index].Status = StatusGone
			}
		}
		send.RecountStatuses()
		send.ClaimTime, send.BalanceChange = operation.Time, send.BalanceChange-len(isClaimed)
		operation.BalanceChange += len(isClaimed)
		if err := t.putOperationRow(number, send); err != nil {
			return err
		}
	}
	return nil
}
