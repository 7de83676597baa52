// Package relay carries frames between wallets and servers. A wallet sends one
// packet with frames for several servers; the relay forwards them, unopened, in
// batches on the peer links, and merges the replies. Start with [New].
package relay

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// Network is the relay's clock and sockets, with the contract of server.Host.
type Network interface {
	Now() time.Duration
	SendPackets(packets []wire.Packet)
	SendPeer(peer coin.ServerIndex, message []byte, urgent bool)
}

type routeKind uint8

const (
	// routeDirect carries a frame to Endpoint, alone in its packet.
	routeDirect routeKind = iota
	// routeGroup adds a frame to a reply group of this server.
	routeGroup
	// routePeer returns a frame to a reply group of peer.
	routePeer
)

// Route leads back to the wallet that sent a request.
type Route struct {
	// Endpoint is zero if a peer relayed the request.
	Endpoint wire.Endpoint
	Client   uint32
	group    uint32
	// maxFrameSize limits a reply of this server. It is not pooled with the group's limit
	// on the replies of peers, because a poll keeps the rest of its own for pushes.
	maxFrameSize int32
	kind         routeKind
	peer         coin.ServerIndex
}

// NewDirectRoute returns the route of a frame of up to maxFrameSize bytes to client at endpoint.
func NewDirectRoute(endpoint wire.Endpoint, client uint32, maxFrameSize int) Route {
	return Route{Endpoint: endpoint, Client: client, maxFrameSize: int32(maxFrameSize)}
}

// IsRelayed reports whether a peer relayed the request.
func (r *Route) IsRelayed() bool { return r.kind == routePeer }

// Request is a frame for this server. Frame aliases the host's buffer.
type Request struct {
	Route Route
	Frame []byte
}

// Reply is a frame of this server.
type Reply struct {
	Route Route
	Frame []byte
	// IsFixed means that Frame answers a fix that made at least one coin pass.
	IsFixed bool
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
