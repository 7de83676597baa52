package walletnet

import (
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// BulkNetwork carries the repairs of a shared Connection. It has its own socket, TCP connections and readers, so that
// no payment waits behind its frames. Its replies go to the Connection's handler.
type BulkNetwork struct{ connection *Connection }

// GetBulkNetwork returns the BulkNetwork of c, which must be shared.
func (c *Connection) GetBulkNetwork() BulkNetwork { return BulkNetwork{c} }

// BuildConfig is [Connection.BuildConfig] for a client that sends through n.
func (n BulkNetwork) BuildConfig(id uint32, seed coin.Seed) client.Config {
	config := n.connection.BuildConfig(id, seed)
	config.GetSlowStreams = func() quorum.Set { return n.connection.bulkTransport.Load().GetSlowStreams() }
	config.SharesDatagrams = false
	return config
}

// Now is [Connection.Now].
func (n BulkNetwork) Now() time.Duration { return n.connection.Now() }

// AfterFunc gives callback a goroutine of its own.
func (n BulkNetwork) AfterFunc(delay time.Duration, callback func()) client.Timer {
	return time.AfterFunc(delay, callback)
}

// Send is [Connection.Send] on the sockets of n.
func (n BulkNetwork) Send(server coin.ServerIndex, packet []byte, useStream bool) {
	n.connection.bulkTransport.Load().Send(server, packet, useStream)
}
