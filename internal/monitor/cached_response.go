package monitor

import (
	"sync"
	"time"
)

// cachedResponse bounds the work that requests to an unauthenticated route cause.
type cachedResponse[Value any] struct {
	mutex     sync.Mutex
	value     Value
	expiresAt time.Time
}

// get returns the last result of compute, or calls it if that result's lifetime has passed.
func (c *cachedResponse[Value]) get(compute func() (value Value, lifetime time.Duration)) Value {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !time.Now().Before(c.expiresAt) {
		value, lifetime := compute()
		c.value, c.expiresAt = value, time.Now().Add(lifetime)
	}
	return c.value
}
