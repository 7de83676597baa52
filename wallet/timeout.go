package wallet

import (
	"context"
	"errors"
	"time"

	"example.com/lodestone/internal/client"
)

// DefaultTimeout bounds a call whose context has no deadline, plus 1 ms for each coin.
// It is extended, at most 25-fold, while a slow network connection is still carrying data.
const DefaultTimeout = 10 * time.Second

// computeTimeout returns the time that a call on coinCount coins may take within ctx.
func computeTimeout(ctx context.Context, coinCount int) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return max(time.Until(deadline), time.Nanosecond) // The client takes 0 as no timeout.
	}
	if timeout, exists := ctx.Value(searchTimeoutKey{}).(time.Duration); exists {
		return max(timeout, time.Nanosecond)
	}
	return max(DefaultTimeout+time.Duration(coinCount)*time.Millisecond-getLockWait(ctx), time.Nanosecond)
}

type searchTimeoutKey struct{}

// WithSearchTimeout returns a context for [Restore] and [Wallet.ResumeRestore] under which they give up once a step has
// not advanced for timeout, instead of 5 minutes. Unlike a deadline, which overrides it, that lets a slow search end.
func WithSearchTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, searchTimeoutKey{}, timeout)
}

type lockWaitKey struct{}

// withLockWait returns ctx for a call that has waited for locks for duration, which counts against its default timeout.
// A deadline in ctx would do that too, but would end the extension on a slow connection.
func withLockWait(ctx context.Context, duration time.Duration) context.Context {
	return context.WithValue(ctx, lockWaitKey{}, duration)
}

// getLockWait returns the duration of withLockWait, or 0.
func getLockWait(ctx context.Context) time.Duration {
	duration, _ := ctx.Value(lockWaitKey{}).(time.Duration)
	return duration
}

// startFunc starts a client operation that calls done exactly once.
type startFunc[Result any] func(timeout time.Duration, done func(Result, error)) client.Cancel

// awaitResult runs an operation on coinCount coins within ctx, as the package comment describes.
func awaitResult[Result any](ctx context.Context, coinCount int, start startFunc[Result]) (result Result, err error) {
	if err := ctx.Err(); errors.Is(err, context.Canceled) {
		return result, err
	}
	finished := make(chan struct{})
	cancel := start(computeTimeout(ctx, coinCount), func(value Result, operationErr error) {
		result, err = value, operationErr
		close(finished)
	})
	select {
	case <-finished:
	case <-ctx.Done():
		cancel()
		<-finished
		if err == nil && errors.Is(ctx.Err(), context.Canceled) {
			err = ctx.Err()
		}
	}
	return result, delayRefusal(convertError(err))
}
