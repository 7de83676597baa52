package transport

import (
	"net/netip"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func isPublic(address netip.AddrPort) bool {
	return address.Addr().IsGlobalUnicast() && !address.Addr().IsPrivate()
}

// isPermittedRelay reports whether a server at serverAddresses may refer a wallet to address.
// A server on the Internet must not make a wallet send to its own machine or local network.
func isPermittedRelay(address netip.AddrPort, serverAddresses []netip.AddrPort) bool {
	isLoopback := func(address netip.AddrPort) bool { return address.Addr().IsLoopback() }
	switch {
	case isLoopback(address):
		return slices.ContainsFunc(serverAddresses, isLoopback)
	case address.Addr().IsPrivate():
		return slices.ContainsFunc(serverAddresses, func(address netip.AddrPort) bool { return !isPublic(address) })
	default:
		return isPublic(address)
	}
}

// SendToRelay queues packet as one datagram for the separate relay of server at address, and never blocks.
// The Client owns packet afterwards. It uses the same socket as Send.
func (c *Client) SendToRelay(server coin.ServerIndex, address netip.AddrPort, packet []byte) {
	shard := c.selectShard(packet)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.isClosed || c.options.IsStreamOnly || isLargePacket(packet) ||
		len(shard.relayDatagrams) >= coin.MaxServers*datagramQueueLimit ||
		!isPermittedRelay(address, c.servers[server].host.listAddresses()) {
		c.dropped.Add(1)
		return
	}
	datagram := wire.Packet{Endpoint: wire.Endpoint{Address: address}, Data: packet}
	shard.relayDatagrams = append(shard.relayDatagrams, datagram)
	signal(shard.wakeup)
}

// sendRelayDatagrams sends the queue of SendToRelay. A relay's silence is no evidence that the socket is stale.
func (s *clientShard) sendRelayDatagrams() {
	s.mutex.Lock()
	batch := s.relayDatagrams
	s.relayDatagrams = nil
	s.mutex.Unlock()
	if len(batch) > 0 {
		s.sockets.current.send(batch)
	}
}
