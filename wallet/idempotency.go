package wallet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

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
// A receive, mint or cancel without a key is stored as unreported until a call has returned its final outcome: the same
// request, [Wallet.Resume], [Wallet.History] or [Wallet.Operation]; see also [Delivery]. Until then, also after a restart, the
// same request continues it and reports all its coins, with IsRepeat set, as it does for a pending rotate. The repeat
// of a receive, or of a pending cancel or rotate of named coins, may add a key, and then only that key reports it.
const MaxIdempotencyKeySize = 255

// TemporaryKeyPrefix starts the idempotency keys that [Wallet.ListTemporaryOperations] finds.
const TemporaryKeyPrefix = walletstore.TemporaryKeyPrefix

const requestDigestSize = 16

// keyLocks serializes the calls that share a key. The empty key locks nothing.
type keyLocks struct{ released sync.Map }

// acquire takes a free lock also after the deadline of ctx, which limits only the wait.
func (k *keyLocks) acquire(ctx context.Context, key string) (release func(), err error) {
	for !errors.Is(ctx.Err(), context.Canceled) {
		release, released := k.tryAcquire(key)
		if release != nil {
			return release, nil
		}
		select {
		case <-released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, ctx.Err()
}

// tryAcquire returns either release, or a channel that the holder closes.
func (k *keyLocks) tryAcquire(key string) (release func(), released <-chan struct{}) {
	if key == "" {
		return func() {}, nil
	}
	own := make(chan struct{})
	if holder, isHeld := k.released.LoadOrStore(key, own); isHeld {
		return nil, holder.(chan struct{})
	}
	return func() { k.released.Delete(key); close(own) }, nil
}

// requestIdentity holds what decides whether a call repeats an earlier one.
type requestIdentity struct {
	kind       walletstore.OperationKind
	key        string
	parameters []byte
	// namesCoins means that parameters determine the coins to transfer, so that a request with a key can take over one without.
	namesCoins  bool
	hasDelivery bool
	// coinCount sets the default timeout of the wait for other calls.
	coinCount int
}

// change is one call that may add an operation to the history.
type change struct {
	// earlier is the stored operation that the call repeats. If it is nil, operation is the one to store.
	earlier   *walletstore.Operation
	operation walletstore.Operation
	// unkeyed holds, oldest first, the operations that a call without a key continues. earlier is the last of them.
	unkeyed []*walletstore.Operation
	// paymentSize is the number of coins of the payment that the request names, or 0.
	paymentSize int
}

// runChange calls run under the idempotency rules. The wait for other calls with the key or request counts against the timeout of run's context.
func runChange[Result any](ctx context.Context, w *Wallet, request requestIdentity, run func(context.Context, change) (Result, error)) (result Result, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", operationKinds[request.kind], err)
		}
	}()
	if len(request.key) > MaxIdempotencyKeySize {
		return result, fmt.Errorf("%w: the idempotency key has %d bytes, expected at most %d", ErrInvalidRequest, len(request.key), MaxIdempotencyKeySize)
	}
	startTime := time.Now()
	waitCtx, cancel := context.WithTimeout(ctx, computeTimeout(ctx, request.coinCount))
	defer cancel()
	releaseKey, err := w.keyLocks.acquire(waitCtx, request.key)
	if err != nil {
		return result, explainKeyWait(err)
	}
	defer releaseKey()
	c := change{operation: request.buildOperation()}
	// A call syncs its operation before it releases its locks. After a failed sync, the operation may be on disk without being in the history.
	if err := w.host.Err(); err != nil {
		return result, err
	}
	if request.key != "" {
		c.earlier, err = w.findKeyedOperation(&c.operation)
		if err == nil && c.earlier == nil && request.namesCoins {
			c.earlier, err = w.claimUnkeyedOperation(waitCtx, &c.operation)
			err = explainKeyWait(err)
		} else if err == nil && c.earlier != nil && isUnreported(c.earlier) {
			// The stored key looked like one of a command, and has turned out to be the caller's.
			w.store.SetKey(c.earlier.ID, request.key)
			err = w.store.Sync()
		}
	} else if request.kind != walletstore.KindSend || request.hasDelivery {
		// Two running calls must not report one operation.
		releaseRequest, lockErr := w.taskLocks.acquire(waitCtx, getRequestLockName(&c.operation))
		if errors.Is(lockErr, context.DeadlineExceeded) {
			return result, buildLockTimeoutError(ErrNoQuorum, lockErr)
		} else if lockErr != nil {
			return result, lockErr
		}
		defer releaseRequest()
		if c.unkeyed, err = w.listUnkeyedOperations(&c.operation); len(c.unkeyed) > 0 {
			c.earlier = c.unkeyed[len(c.unkeyed)-1]
		}
	}
	if err = cmp.Or(err, w.checkAccount(&c)); err != nil {
		return result, err
	}
	return run(withLockWait(ctx, time.Since(startTime)), c)
}

// explainKeyWait returns err, which ended the wait of a call with a key, and wraps [ErrBusy] around a timeout.
// [ErrNoQuorum] would imply that a send made no payment, which only the other call knows.
func explainKeyWait(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return buildLockTimeoutError(ErrBusy, err)
	}
	return err
}

func buildLockTimeoutError(kind, cause error) error {
	return fmt.Errorf("%w: another call with the same key or request was still running (%w), and may have stored its change; repeat this call for the result", kind, cause)
}

// buildOperation returns the operation that r stores unless it is a repeat.
func (r requestIdentity) buildOperation() walletstore.Operation {
	digest := sha256.Sum256(r.parameters)
	operation := walletstore.Operation{Kind: r.kind, Time: time.Now(), Key: r.key, RequestDigest: digest[:requestDigestSize], ReportState: r.getReportState()}
	if r.kind == walletstore.KindSend && isUnreported(&operation) {
		operation.RequestDigest = digest[:walletstore.SendDigestSize]
	}
	return operation
}

// listUnkeyedOperations returns the operations without a key that request continues. The caller holds its request lock.
func (w *Wallet) listUnkeyedOperations(request *walletstore.Operation) ([]*walletstore.Operation, error) {
	if err := w.host.Err(); err != nil {
		return nil, err
	}
	return w.store.ListUnkeyedOperations(request.Kind, request.RequestDigest)
}

// findKeyedOperation returns the operation that request repeats under its key, or nil if the key is free.
func (w *Wallet) findKeyedOperation(request *walletstore.Operation) (*walletstore.Operation, error) {
	operations, err := w.store.ListOperationsByKey(request.Key)
	var repeated *walletstore.Operation
	for _, earlier := range operations {
		if earlier.Kind == request.Kind && bytes.Equal(earlier.RequestDigest, request.RequestDigest) {
			repeated = earlier
		} else if isKeyHolder(earlier) {
			return nil, fmt.Errorf("%w: it belongs to operation %d, a %s with other parameters; use a new key", ErrKeyReused, earlier.ID, operationKinds[earlier.Kind])
		}
	}
	return repeated, err
}

// isKeyHolder reports whether operation has used up its key.
func isKeyHolder(operation *walletstore.Operation) bool {
	counts := &operation.StatusCounts
	return operation.Kind != walletstore.KindReceive || counts[walletstore.StatusOpen]+counts[walletstore.StatusSaved] > 0
}

// claimUnkeyedOperation returns the pending transfer or unreported receive that request continues, or nil, and durably gives it the key of request.
func (w *Wallet) claimUnkeyedOperation(ctx context.Context, request *walletstore.Operation) (*walletstore.Operation, error) {
	release, err := w.taskLocks.acquire(ctx, getRequestLockName(request))
	if err != nil {
		return nil, err
	}
	defer release()
	operations, err := w.listUnkeyedOperations(request)
	for _, earlier := range slices.Backward(operations) {
		// An interrupted Delivery may have written the outcome of a finished receive.
		if isPendingTransfer(earlier) || earlier.Kind == walletstore.KindReceive && earlier.ReportState == walletstore.ReportDue {
			w.store.SetKey(earlier.ID, request.Key)
			return earlier, w.store.Sync()
		}
	}
	return nil, err
}

// OperationByKey returns the operation that holds the idempotency key, or else the newest with it. The error to expect is [ErrNotFound].
func (w *Wallet) OperationByKey(key string) (Operation, error) {
	operations, err := w.store.ListOperationsByKey(key)
	if len(operations) == 0 {
		return Operation{}, cmp.Or(err, fmt.Errorf("%w: the history has no operation with that idempotency key", ErrNotFound))
	}
	if index := slices.IndexFunc(operations, isKeyHolder); index >= 0 {
		return convertOperation(operations[index]), nil
	}
	return convertOperation(operations[len(operations)-1]), nil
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
// It asks no server and has no default timeout: it waits for a running call with key until ctx ends.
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
		w.store.SetKey(operation.ID, "")
	}
}
