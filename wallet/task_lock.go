package wallet

import (
	"context"
	"errors"
	"sync"
)

// taskLocks serializes the calls that share a task name.
type taskLocks struct{ released sync.Map }

// acquire takes a free lock also after the deadline of ctx, which limits only the wait.
func (l *taskLocks) acquire(ctx context.Context, name string) (release func(), err error) {
	own := make(chan struct{})
	for !errors.Is(ctx.Err(), context.Canceled) {
		holder, isHeld := l.released.LoadOrStore(name, own)
		if !isHeld {
			return func() { l.released.Delete(name); close(own) }, nil
		}
		select {
		case <-holder.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, ctx.Err()
}
