// Package walletnet connects wallets to the real clock and to the sockets of one fleet.
package walletnet

import (
	"errors"
	"net/netip"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/capacity"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/wire"
)

// maxSocketCount bounds the UDP sockets of a shared Connection. With one TCP
// connection from each to each server, they and the BulkNetwork take 130 file descriptors.
const maxSocketCount = 4

// Connection implements client.Driver, except for Append, for any number of wallets.
type Connection struct {
	// Limiter bounds the work of all wallets of the Connection.
	Limiter capacity.Limiter

	fleet     *client.Fleet
	isShared  bool
	handle    func(wire.Envelope)
	startTime time.Time
	transport atomic.Pointer[transport.Client]
	// bulkTransport is nil unless isShared.
	bulkTransport atomic.Pointer[transport.Client]

	timers TimerQueue

	// mutex orders SetFleet and Close.
	mutex     sync.Mutex
	isClosed  bool
	addresses []string
}

// Open returns a Connection to servers, which calls handle, from several goroutines, with each
// envelope that it receives. If isShared, it merges the packets of its wallets into shared datagrams.
func Open(servers *fleet.Fleet, isShared bool, handle func(wire.Envelope)) (c *Connection, err error) {
	c = &Connection{isShared: isShared, handle: handle, startTime: time.Now()}
	c.Limiter.GetMemoryLimit = func() int64 { return debug.SetMemoryLimit(-1) } // A negative argument only reads the limit.
	c.timers.IsBacklogged = func() bool { return c.GetTransport().IsBacklogged() }
	if c.fleet, err = servers.BuildClientFleet(); err != nil {
		return nil, err
	}
	c.fleet.GetLiveStreams = func() quorum.Set { return c.GetTransport().GetLiveStreams() }
	return c, c.SetFleet(servers)
}

// SetFleet follows the keys and addresses of servers. New addresses get new sockets; after an error the old ones stay in use.
func (c *Connection) SetFleet(servers *fleet.Fleet) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return client.ErrClosed
	}
	addresses := servers.GetAddresses()
	if err := servers.UpdateClientFleet(c.fleet); err != nil || slices.Equal(addresses, c.addresses) {
		return err
	}
	var options transport.ClientOptions
	if c.isShared {
		options = transport.ClientOptions{SocketCount: min(runtime.GOMAXPROCS(0), maxSocketCount), MergePackets: true}
	}
	opened, err := transport.NewClient(addresses, options, c.handle)
	if err != nil {
		return err
	}
	var bulk *transport.Client
	if c.isShared {
		bulk, err = transport.NewClient(addresses, transport.ClientOptions{}, c.handle)
	}
	if err != nil {
		return errors.Join(err, opened.Close())
	}
	c.addresses = addresses
	_ = closeTransports(c.transport.Swap(opened), c.bulkTransport.Swap(bulk)) // The protocol retransmits what they held.
	return nil
}

// closeTransports closes those of transports that are not nil, at the same time.
func closeTransports(transports ...*transport.Client) error {
	var group errgroup.Group
	for _, opened := range transports {
		if opened != nil {
			group.Go(opened.Close)
		}
	}
	return group.Wait()
}

// BuildConfig returns the configuration, without Driver and Observer, of a new run of the wallet with id and seed.
func (c *Connection) BuildConfig(id uint32, seed coin.Seed) client.Config {
	return client.Config{
		Fleet: c.fleet, Seed: seed, ID: id, GetSlowStreams: c.getSlowStreams,
		Limiter: &c.Limiter, DisablePollSpread: !c.isShared, SharesDatagrams: c.isShared,
	}
}

func (c *Connection) getSlowStreams() quorum.Set { return c.GetTransport().GetSlowStreams() }

// GetTransport returns the current sockets.
func (c *Connection) GetTransport() *transport.Client { return c.transport.Load() }

// Now implements client.Driver.
func (c *Connection) Now() time.Duration { return time.Since(c.startTime) }

// AfterFunc implements client.Driver. If the Connection is shared, callback waits for a backlog of datagrams.
func (c *Connection) AfterFunc(delay time.Duration, callback func()) client.Timer {
	if !c.isShared {
		return time.AfterFunc(delay, callback)
	}
	return time.AfterFunc(delay, func() { c.timers.Add(callback) })
}

// Send implements client.Driver.
func (c *Connection) Send(server coin.ServerIndex, packet []byte, useStream bool) {
	c.GetTransport().Send(server, packet, useStream)
}

// SendToRelay implements engine.RelayDriver.
func (c *Connection) SendToRelay(server coin.ServerIndex, address netip.AddrPort, packet []byte) {
	c.GetTransport().SendToRelay(server, address, packet)
}

// AccountNetwork is a shared Connection for a wallet that has no subscription of its own, and so no constant address.
type AccountNetwork struct{ *Connection }

// Send implements client.Driver.
func (n AccountNetwork) Send(server coin.ServerIndex, packet []byte, useStream bool) {
	n.GetTransport().SendOnAnySocket(server, packet, useStream)
}

// Close closes the sockets. No call of the handler runs after it returns.
func (c *Connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	return closeTransports(c.GetTransport(), c.bulkTransport.Load())
}
