package wallet

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/internal/wire"
)

// DefaultTimeout bounds a call whose context has no deadline, plus 1 ms for each coin.
const DefaultTimeout = 10 * time.Second

// connection runs a client.Client on the real clock and sockets. It implements client.Host.
type connection struct {
	*transport.Client
	fleet *client.Fleet
	// store is nil for a watch-only check, which stores nothing.
	store     *walletstore.Store
	client    atomic.Pointer[client.Client]
	startTime time.Time
}

func openConnection(servers *fleet.Fleet, store *walletstore.Store) (c *connection, err error) {
	c = &connection{store: store, startTime: time.Now()}
	if c.fleet, err = servers.BuildClientFleet(); err != nil {
		return nil, err
	}
	c.Client, err = transport.NewClient(servers.GetAddresses(), transport.ClientOptions{}, func(envelope wire.Envelope) {
		if receiver := c.client.Load(); receiver != nil {
			receiver.HandleEnvelope(envelope)
		}
	})
	return c, err
}

func (c *connection) buildConfig(seed coin.Seed, observer client.Observer) client.Config {
	return client.Config{Fleet: c.fleet, Seed: seed, Host: c, RandomSeed: generateSecret(), Observer: observer, ForEach: runInParallel}
}

func (c *connection) startClient(seed coin.Seed, observer client.Observer, entries iter.Seq[client.Entry]) *client.Client {
	c.client.Store(client.New(c.buildConfig(seed, observer), entries))
	return c.client.Load()
}

func (c *connection) close() error {
	c.client.Load().Close()
	return c.Close()
}

// Now implements client.Host.
func (c *connection) Now() time.Duration { return time.Since(c.startTime) }

// AfterFunc implements client.Host.
func (c *connection) AfterFunc(delay time.Duration, callback func()) client.Timer {
	return time.AfterFunc(delay, callback)
}

// Append implements client.Host.
func (c *connection) Append(entries []client.Entry, done func(error)) {
	if c.store != nil {
		c.store.Append(entries, done)
	} else if done != nil {
		go done(nil)
	}
}

// startFunc starts a client operation that calls done exactly once.
type startFunc[Result any] func(timeout time.Duration, done func(Result, error)) client.Cancel

// awaitResult runs an operation on coinCount coins within ctx, as the package comment describes.
func awaitResult[Result any](ctx context.Context, coinCount int, start startFunc[Result]) (result Result, err error) {
	if err := ctx.Err(); err != nil {
		return result, err
	}
	timeout := DefaultTimeout + time.Duration(coinCount)*time.Millisecond
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = max(time.Until(deadline), time.Nanosecond) // The client takes 0 as no timeout.
	}
	finished := make(chan struct{})
	cancel := start(timeout, func(value Result, operationErr error) {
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
	return result, convertError(err)
}
