package wallet

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/walletstore"
)

// MaxIdempotencyKeySize is the longest idempotency key in bytes.
//
// A request that changes the wallet may have an IdempotencyKey, which is stored
// atomically with the change and kept permanently, unless [Wallet.ReleaseIdempotencyKey] frees it.
// Repeating the request, concurrently or after a crash, makes no second change:
// it finishes the first one and returns its result with IsRepeat set. A different
// request with that key fails with [ErrKeyReused]. A request that changed nothing
// does not use up its key, and neither does a receive that saved no coin and left none pending.
//
// Every copy of the wallet answers the repeat of a receive or cancel with the same outcome, or with [OutcomeUncertain]
// if the coin has moved on, so credit once for each key.
// IsRepeat does not say whether the first result reached you. After a [Gap], a send or mint under a key
// that the wallet lacks fails with [ErrOutcomeUnknown]; see [Wallet.GenerateIdempotencyKey].
//
// A receive, mint or cancel without a key is stored as unreported until the same request or [Wallet.Resume] has
// returned its final outcome; see also [Deferral]. Until then, also after a restart, the same request continues it
// and reports all its coins, with IsRepeat set, as it does for a pending rotate. The repeat of a receive, or
// of a pending cancel or rotate of named coins, may add a key, and then only that key reports it. A wallet that is restored
// from an earlier backup knows an added key only if the earlier attempts' ballots have not won.
const MaxIdempotencyKeySize = 255

// TemporaryKeyPrefix starts the idempotency keys that [Wallet.ListTemporaryOperations] finds.
const TemporaryKeyPrefix = walletstore.TemporaryKeyPrefix

// generatedKeyPrefix starts a key of [Wallet.GenerateIdempotencyKey]. A restore ID, a dash and random text follow.
const generatedKeyPrefix = "lodestone-"

// GenerateIdempotencyKey returns a new key that contains the current restore ID. The wallet accepts it for a
// send or mint while a [Gap] is open, unless that gap began after this call. It stores nothing.
func (w *Wallet) GenerateIdempotencyKey() string {
	return generatedKeyPrefix + w.client.GetGap().RestoreID.String() + "-" + rand.Text()
}

// findRestoreID returns the restore ID of a generated key, and otherwise named.
func findRestoreID(key string, named RestoreID) RestoreID {
	suffix, isGenerated := strings.CutPrefix(key, generatedKeyPrefix)
	text, _, _ := strings.Cut(suffix, "-")
	if id, err := ParseRestoreID(text); isGenerated && text != "" && err == nil {
		return id
	}
	return named
}

// OperationByKey returns the operation that holds the idempotency key, or else the newest with it.
// The error to expect is [ErrNotFound].
func (w *Wallet) OperationByKey(key string) (Operation, error) {
	operations, err := w.store.ListOperationsByKey(key)
	if len(operations) == 0 {
		return Operation{}, cmp.Or(err, fmt.Errorf("%w: the history has no operation with that idempotency key", ErrNotFound))
	}
	if index := slices.IndexFunc(operations, (*operation.Record).IsKeyHolder); index >= 0 {
		return convertOperation(operations[index]), nil
	}
	return convertOperation(operations[len(operations)-1]), nil
}

// ListTemporaryOperations returns, oldest first, the operations whose key starts with [TemporaryKeyPrefix]. A
// program gives such a key to a request until it has delivered the result, and so finds those that a crash interrupted.
func (w *Wallet) ListTemporaryOperations() (operations []Operation, err error) {
	stored, err := w.store.ListTemporaryOperations()
	for _, operation := range stored {
		operations = append(operations, convertOperation(operation))
	}
	return operations, err
}

// ReleaseIdempotencyKey durably frees key, so that the next request with it is a new change.
// It asks no server, and waits for a running call with key.
func (w *Wallet) ReleaseIdempotencyKey(ctx context.Context, key string) error {
	_, err := (&call{wallet: w}).run(ctx, func(wake func()) *operation.Call {
		return w.operations.StartRelease(key, wake)
	})
	return err
}
