package daemon

import (
	"sync/atomic"
	"time"
)

// readTimeout is how long a status waits for the data directory.
const readTimeout = 250 * time.Millisecond

// timedRead reads a value from a volume that may hang. The zero value is ready, and safe for concurrent use.
type timedRead[Value any] struct {
	// running is nil, or is closed when the running read ends.
	running atomic.Pointer[chan struct{}]
	latest  atomic.Pointer[Value]
}

// get returns the result of read, or after readTimeout the previous result. At most one read runs at a time.
func (r *timedRead[Value]) get(read func() *Value) *Value {
	done := make(chan struct{})
	if r.running.CompareAndSwap(nil, &done) {
		go func() {
			r.latest.Store(read())
			r.running.Store(nil)
			close(done)
		}()
	}
	if running := r.running.Load(); running != nil {
		select {
		case <-*running:
		case <-time.After(readTimeout):
		}
	}
	return r.latest.Load()
}
