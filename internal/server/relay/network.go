// Package relay carries frames between wallets and servers. A wallet sends one
// packet with frames for several servers; the relay forwards them, unopened, in
// batches on the peer links, and merges the replies. Start with [New].
package relay

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// Network is the relay's clock and sockets, with the contract of server.Driver.
type Network interface {
	Now() time.Duration
	SendPackets(packets []wire.Packet)
	SendPeer(peer coin.ServerIndex, message []byte, urgent bool)
}

// getReplyLimit returns how many bytes may answer requestSize bytes from endpoint. Only TCP proves an address.
func getReplyLimit(endpoint wire.Endpoint, requestSize int) int {
	if endpoint.Stream != 0 {
		return maxPacketFrames * wire.MaxPacketSize
	}
	return wire.MaxAmplification * requestSize
}

// fitsPacket reports whether frame fits a packet to endpoint that already has usedSize bytes.
func fitsPacket(endpoint wire.Endpoint, usedSize int, frame []byte) bool {
	limit := wire.MaxDatagramSize
	if endpoint.Stream != 0 {
		limit = wire.MaxPacketSize
	}
	return usedSize+wire.MaxEnvelopeOverhead+len(frame) <= limit
}
