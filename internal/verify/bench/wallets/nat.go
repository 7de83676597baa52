package wallets

import (
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/transport"
)

// natMappings is the NAT in front of one wallet. Its zero value has no mapping. It is safe for concurrent use.
type natMappings struct{ table atomic.Pointer[natTable] }

// natTable holds the shard times, in milliseconds, at which the mappings end.
type natTable struct {
	serverExpiries [coin.MaxServers]atomic.Uint32
	// Only the latest separate relay has a mapping, since a wallet ignores the earlier ones.
	relay, relayExpiry atomic.Uint32
}

// extend keeps the mapping for destination until expiry.
func (n *natMappings) extend(destination transport.Source, expiry time.Duration) {
	table := n.table.Load()
	if table == nil {
		// Only the wallet's Client sends, under its lock.
		table = new(natTable)
		n.table.Store(table)
	}
	if destination.Relay == 0 {
		table.serverExpiries[destination.Server].Store(uint32(expiry.Milliseconds()))
		return
	}
	table.relay.Store(uint32(destination.Relay))
	table.relayExpiry.Store(uint32(expiry.Milliseconds()))
}

func (n *natMappings) isOpen(source transport.Source, now time.Duration) bool {
	switch table := n.table.Load(); {
	case table == nil:
		return false
	case source.Relay == 0:
		return now.Milliseconds() <= int64(table.serverExpiries[source.Server].Load())
	default:
		return table.relay.Load() == uint32(source.Relay) && now.Milliseconds() <= int64(table.relayExpiry.Load())
	}
}

func (n *natMappings) clear() { n.table.Store(nil) }
