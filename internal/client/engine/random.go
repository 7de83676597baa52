package engine

import (
	"encoding/binary"
	"io"
	"sync"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/flow"
)

// nonceBuffer holds random bytes for the calls of one hold of an Engine's lock. It is not
// kept longer, so that a resumed memory image of an idle wallet repeats no nonce.
type nonceBuffer struct {
	storage [16 * len(channel.Nonce{})]byte
	unused  []byte
}

var nonceBufferPool = sync.Pool{New: func() any { return new(nonceBuffer) }}

// FillRandom fills buffer, which is no longer than a nonce, with secret random bytes.
func (e *Engine) FillRandom(buffer []byte) {
	if e.nonces == nil {
		e.nonces, _ = nonceBufferPool.Get().(*nonceBuffer)
		e.nonces.unused = nil
	}
	if len(e.nonces.unused) < len(buffer) {
		e.nonces.unused = e.nonces.storage[:]
		if _, err := io.ReadFull(e.Config.Random, e.nonces.unused); err != nil {
			panic(err) // crypto/rand.Reader never fails.
		}
	}
	e.nonces.unused = e.nonces.unused[copy(buffer, e.nonces.unused):]
}

// DrawSecret returns 64 bits of Config.Random.
func (e *Engine) DrawSecret() uint64 {
	var secret [8]byte
	e.FillRandom(secret[:])
	return binary.LittleEndian.Uint64(secret[:])
}

// DrawDuration returns a random duration up to limit.
func (e *Engine) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(e.Jitter.Uint64() % uint64(limit+1))
}

// AddJitter returns a random duration from delay to 1.5 times delay.
func (e *Engine) AddJitter(delay time.Duration) time.Duration {
	return flow.AddJitter(delay, e.Jitter.Uint64())
}

// ComputeBackoff returns the jittered delay before retry number retryCount, which starts at 0.
func (e *Engine) ComputeBackoff(minDelay, maxDelay time.Duration, retryCount int) time.Duration {
	return e.AddJitter(flow.Backoff{Min: minDelay, Max: maxDelay}.ComputeDelay(retryCount))
}
