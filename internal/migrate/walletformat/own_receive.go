package walletformat

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// ownReceives corrects the payments that their own wallet received. Versions 1 and 2 show such a coin as saved by both
// operations, which for the send means that it was taken back. It maps each such coin to its position in a send.
type ownReceives map[coin.Version]coinPosition

type coinPosition struct {
	operation *Operation
	index     int
}

// addOperation must see the operations of a wallet in ascending order. For a receive, it corrects and returns each
// send that the receive has claimed, and takes over its share of the balance.
func (r ownReceives) addOperation(operation *Operation) (revised []*Operation) {
	for index, item := range operation.Coins {
		switch sent, isSent := r[item.Version]; {
		case item.Status != StatusSaved || r == nil:
		case operation.Kind == KindSend:
			r[item.Version] = coinPosition{operation, index}
		case operation.Kind == KindReceive && isSent:
			send := sent.operation
			send.Coins[sent.index].Status, send.ClaimTime = StatusGone, operation.Time
			send.BalanceChange--
			operation.BalanceChange++
			delete(r, item.Version)
			if !slices.Contains(revised, send) {
				revised = append(revised, send)
			}
		}
	}
	return revised
}
