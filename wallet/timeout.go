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
	return DefaultTimeout + time.Duration(coinCount)*time.Millisecond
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
