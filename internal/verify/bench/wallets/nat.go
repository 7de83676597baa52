package wallets

import (
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

// natMappings is the NAT in front of one wallet. Its zero value has no mapping. It is safe for concurrent use.
type natMappings struct {
	// expiries holds, per server, the shard time in milliseconds at which the mapping ends.
	expiries atomic.Pointer[[coin.MaxServers]atomic.Uint32]
}

// extend keeps the mapping for server until expiry.
func (n *natMappings) extend(server coin.ServerIndex, expiry time.Duration) {
	expiries := n.expiries.Load()
	if expiries == nil {
		// Only the wallet's Client sends, under its lock.
		expiries = new([coin.MaxServers]atomic.Uint32)
		n.expiries.Store(expiries)
	}
	expiries[server].Store(uint32(expiry.Milliseconds()))
}

func (n *natMappings) isOpen(server coin.ServerIndex, now time.Duration) bool {
	expiries := n.expiries.Load()
	return expiries != nil && now.Milliseconds() <= int64(expiries[server].Load())
}

func (n *natMappings) clear() { n.expiries.Store(nil) }
