package textinput

import "context"

// ReadInterruptibly returns the result of read, which may block on a pipe
// or terminal, or ctx.Err() if ctx ends first. In that case read keeps running.
func ReadInterruptibly[T any](ctx context.Context, read func() (T, error)) (T, error) {
	var value, zero T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}
