// Package route describes the way from a server back to the wallet that sent a request.
package route

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// Kind says how a Route reaches its wallet.
type Kind uint8

// The kinds of routes.
const (
	// Direct carries a frame to Endpoint, alone in its packet.
	Direct Kind = iota
	// OwnGroup adds a frame to a reply group of this server.
	OwnGroup
	// PeerGroup returns a frame to a reply group of Peer.
	PeerGroup
)

// Route leads back to the wallet that sent a request.
type Route struct {
	// Endpoint is zero if a peer relayed the request.
	Endpoint      wire.Endpoint
	Client, Group uint32
	// MaxFrameSize limits a reply of this server. It is not pooled with the group's limit
	// on the replies of peers, because a poll keeps the rest of its own for pushes.
	MaxFrameSize int32
	Kind         Kind
	Peer         coin.ServerIndex
}

// NewDirect returns the route of a frame of up to maxFrameSize bytes to client at endpoint.
func NewDirect(endpoint wire.Endpoint, client uint32, maxFrameSize int) Route {
	return Route{Endpoint: endpoint, Client: client, MaxFrameSize: int32(maxFrameSize)}
}

// IsRelayed reports whether a peer relayed the request.
func (r *Route) IsRelayed() bool { return r.Kind >= PeerGroup }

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
