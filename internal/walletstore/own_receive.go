package walletstore

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// correctOwnReceives corrects the payments that their own wallet received in v0.1.0 or v0.2.0. Those releases show such
// a coin as saved by both operations, which for the send means that it was taken back, and later ones kept those rows.
// It reads the whole history, and commits nothing if that has no such coin. It leaves a damaged wallet as it is.
func (d *Database) correctOwnReceives() error {
	return d.file.update(func(t transaction) (err error) {
		for number := walletNumber(0); number < walletNumber(t.rows.Sequence()) && err == nil; number++ {
			err = t.runUnlessDamaged(func() error { return t.correctOwnReceives(number) })
		}
		return err
	})
}

func (t transaction) correctOwnReceives(number walletNumber) error {
	found, err := t.findOwnReceives(number)
	if err != nil {
		return err
	}
	for ids, versions := range found {
		send, err := t.readOperation(number, ids.send)
		if err != nil {
			return err
		}
		receive, err := t.readOperation(number, ids.receive)
		if err != nil {
			return err
		}
		previousSend, previousReceive := *send, *receive
		send.Coins, send.ClaimTime = slices.Clone(send.Coins), receive.Time
		for index, item := range send.Coins {
			if versions[item.Version] {
				send.Coins[index].Status = StatusGone
				send.BalanceChange--
				receive.BalanceChange++
			}
		}
		send.RecountStatuses()
		if err := t.putOperation(number, send, &previousSend); err != nil {
			return err
		}
		if err := t.putOperation(number, receive, &previousReceive); err != nil {
			return err
		}
	}
	return nil
}

// ownReceive names a send, and a later receive that has saved some of its coins.
type ownReceive struct{ send, receive uint64 }

// findOwnReceives returns the versions that both a send and a receive of the wallet number show as saved.
func (t transaction) findOwnReceives(number walletNumber) (map[ownReceive]map[coin.Version]bool, error) {
	found, sendIDs := map[ownReceive]map[coin.Version]bool{}, map[coin.Version]uint64{}
	for key, value := range t.rows.Ascend(buildTablePrefix(number, tableOperation), buildTablePrefix(number, tableOperation+1)) {
		record, err := t.decodeOperation(key, value)
		if err != nil {
			return nil, err
		}
		for _, item := range record.Coins {
			// Those releases had neither values nor memos.
			switch ids := (ownReceive{sendIDs[item.Version], record.ID}); {
			case item != OperationCoin{Version: item.Version, Status: StatusSaved}:
			case record.Kind == KindSend:
				sendIDs[item.Version] = record.ID
			case record.Kind == KindReceive && ids.send != 0:
				if found[ids] == nil {
					found[ids] = map[coin.Version]bool{}
				}
				found[ids][item.Version] = true
				delete(sendIDs, item.Version)
			}
		}
	}
	return found, nil
}
