package wallet

import (
	"context"
	"errors"

	"example.com/lodestone/internal/client/operation"
)

// ErrNoRepeat means that a request with [Deferral.RepeatsOnly] is new. Nothing was changed.
var ErrNoRepeat = errors.New("the request repeats no stored operation")

// Deferral is for a program that makes one call at a time, and whose user learns a result only from output that
// can fail, such as a command. An operation without an idempotency key then stays unreported until
// [Wallet.MarkReported], so that the same request repeats it, also after a crash. Any other program uses keys.
type Deferral struct {
	// Destination names where a payment is written. Sends to different destinations are different requests.
	Destination string
	// RepeatsOnly refuses a new request with [ErrNoRepeat], so that the program can ask its user first.
	RepeatsOnly bool
}

// MarkReported durably ends the operations ids, whose final results the program has written: the ID of a send, or
// [TransferResult.Unreported]. The same request is new afterwards.
// A program that takes a final outcome from the history
// calls it too. Other IDs are ignored. It asks no server.
func (w *Wallet) MarkReported(ids ...OperationID) error {
	if len(ids) == 0 {
		return nil
	}
	storedIDs := make([]uint64, len(ids))
	for index, id := range ids {
		storedIDs[index] = uint64(id)
	}
	_, err := (&call{wallet: w}).run(context.Background(), func(wake func()) *operation.Call {
		return w.operations.StartMarkReported(storedIDs, wake)
	})
	return err
}
