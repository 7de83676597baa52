package wallet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"example.com/lodestone/internal/walletstore"
)

// MaxIdempotencyKeySize is the longest idempotency key in bytes.
//
// A request that changes the wallet may have an IdempotencyKey, which is stored
// atomically with the change and kept until [Wallet.ReleaseIdempotencyKey].
// Repeating the request, concurrently or after a crash, makes no second change:
// it finishes the first one and returns its result with IsRepeat set. A different
// request with that key fails with [ErrKeyReused]. A request that changed nothing
// does not use up its key, and neither does a receive whose coins were all taken or invalid.
const MaxIdempotencyKeySize = 255

// TemporaryKeyPrefix starts the idempotency keys that [Wallet.ListTemporaryOperations] finds.
const TemporaryKeyPrefix = walletstore.TemporaryKeyPrefix

const requestDigestSize = 16

// keyLocks serializes the calls that share an idempotency key.
type keyLocks struct{ released sync.Map }

func (k *keyLocks) acquire(ctx context.Context, key string) (release func(), err error) {
	if key == "" {
		return func() {}, ctx.Err()
	}
	for own := make(chan struct{}); ctx.Err() == nil; {
		holder, isHeld := k.released.LoadOrStore(key, own)
		if !isHeld {
			return func() { k.released.Delete(key); close(own) }, nil
		}
		select {
		case <-holder.(chan struct{}):
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// change is one call that may add an operation to the history.
type change struct {
	// reference labels the entries of this call.
	reference uint64
	// earlier is the operation that an earlier call with the same key stored, or nil.
	earlier *walletstore.Operation
}

// runChange calls run under the idempotency rules for key. parameters identifies the request.
func runChange[Result any](ctx context.Context, w *Wallet, kind walletstore.OperationKind, key string, parameters []byte,
	run func(change) (Result, error),
) (result Result, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", operationKinds[kind], err)
		}
	}()
	if len(key) > MaxIdempotencyKeySize {
		return result, fmt.Errorf("%w: the idempotency key has %d bytes, expected at most %d", ErrInvalidRequest, len(key), MaxIdempotencyKeySize)
	}
	release, err := w.keyLocks.acquire(ctx, key)
	if err != nil {
		return result, err
	}
	defer release()
	// A call syncs its operation before it releases the key. After a failed sync, the key may be on disk without being in the history.
	if err := w.Err(); err != nil {
		return result, err
	}
	operation := walletstore.Operation{Kind: kind, Time: time.Now()}
	var earlier *walletstore.Operation
	if key != "" {
		digest := sha256.Sum256(parameters)
		if earlier, err = w.findEarlierOperation(kind, key, digest[:requestDigestSize]); err != nil {
			return result, err
		} else if earlier == nil {
			operation.Key, operation.RequestDigest = key, digest[:requestDigestSize]
		}
	}
	reference := w.store.BeginOperation(operation)
	defer w.store.EndOperation(reference)
	return run(change{reference, earlier})
}

// findEarlierOperation returns the operation that a request with key repeats, or nil if key is free.
func (w *Wallet) findEarlierOperation(kind walletstore.OperationKind, key string, digest []byte) (*walletstore.Operation, error) {
	earlier, err := w.store.FindOperationByKey(key)
	switch {
	case earlier == nil, earlier.Kind == kind && bytes.Equal(earlier.RequestDigest, digest):
		return earlier, err
	case earlier.Kind == walletstore.KindReceive && earlier.StatusCounts[walletstore.StatusGone] == len(earlier.Coins):
		return nil, nil
	}
	return nil, fmt.Errorf("%w: it belongs to operation %d, a %s with other parameters; use a new key", ErrKeyReused, earlier.ID, operationKinds[earlier.Kind])
}

// OperationByKey returns the newest operation with the idempotency key. The error to expect is [ErrNotFound].
func (w *Wallet) OperationByKey(key string) (Operation, error) {
	operation, err := w.store.FindOperationByKey(key)
	if operation == nil {
		return Operation{}, cmp.Or(err, fmt.Errorf("%w: the history has no operation with that idempotency key", ErrNotFound))
	}
	return convertOperation(operation), nil
}

// FindOperation is [Wallet.OperationByKey] that reports false after any error.
func (w *Wallet) FindOperation(key string) (Operation, bool) {
	operation, err := w.OperationByKey(key)
	return operation, err == nil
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
func (w *Wallet) ReleaseIdempotencyKey(ctx context.Context, key string) error {
	release, err := w.keyLocks.acquire(ctx, key)
	if err != nil {
		return err
	}
	defer release()
	for {
		if err := w.store.Sync(); err != nil {
			return err
		}
		operation, err := w.store.FindOperationByKey(key)
		if operation == nil {
			return err
		}
		w.store.ReleaseKey(operation.ID)
	}
}
