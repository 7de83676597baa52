// Package route describes the way from a server back to the wallet that sent a request.
package route

import (
	"example.com/lodestone/internal/channel"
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
	// PeerRepair returns the reply to a pulled fix to Peer.
	PeerRepair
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
	// HasPassed means that the reply on a PeerRepair route refuses no coin.
	HasPassed bool
	// RelaySlot is 0 unless a separate relay of Peer has forwarded the fix, and otherwise tells its relays apart.
	RelaySlot uint8
}

// NewDirect returns the route of a frame of up to maxFrameSize bytes to client at endpoint.
func NewDirect(endpoint wire.Endpoint, client uint32, maxFrameSize int) Route {
	return Route{Endpoint: endpoint, Client: client, MaxFrameSize: int32(maxFrameSize)}
}

// IsRelayed reports whether a peer relayed the request.
func (r *Route) IsRelayed() bool { return r.Kind >= PeerGroup }

// Request is a frame for this server. Frame aliases the driver's buffer.
type Request struct {
	Route Route
	Frame []byte
}

// Reply is a frame of this server.
type Reply struct {
	Route Route
	Frame []byte
}

// PushPath reaches a wallet after its request, within the amplification limit.
type PushPath struct {
	Endpoint wire.Endpoint
	Client   uint32
	// remainingBytes is what may still be sent to Endpoint unless IsProven.
	remainingBytes int32
	// IsProven means that the wallet is known to receive at Endpoint.
	IsProven bool
}

// Renew points p at the sender of a request of requestSize bytes.
func (p *PushPath) Renew(endpoint wire.Endpoint, client uint32, requestSize int) {
	//safeguard:true relay-new-address-not-proven p.Endpoint == endpoint
	*p = PushPath{
		Endpoint: endpoint, Client: client, remainingBytes: int32(wire.MaxAmplification * min(requestSize, wire.MaxDatagramSize)),
		IsProven: p.IsProven && p.Endpoint == endpoint || endpoint.Stream != 0,
	}
}

// Allows reports whether the limit leaves room for size bytes.
func (p *PushPath) Allows(size int) bool { return p.IsProven || int(p.remainingBytes) >= size }

// Spend returns the route of a packet of up to packetSize bytes, or false if the limit forbids it.
func (p *PushPath) Spend(packetSize int) (Route, bool) {
	if !p.Allows(packetSize) {
		return Route{}, false
	}
	if !p.IsProven {
		p.remainingBytes -= int32(packetSize)
	}
	return NewDirect(p.Endpoint, p.Client, packetSize-wire.PacketHeaderSize-wire.MaxEnvelopeOverhead), true
}

// Origin is the sender of an authenticated request.
type Origin struct {
	Route   Route
	Session channel.Session
	// KeyCoin is the coin whose AN sealed the request, if IsKeyed.
	KeyCoin coin.ID
	IsKeyed bool
	// SessionExpiry is 0 except at a separate relay, whose sessions outlast the ownership of KeyCoin.
	SessionExpiry uint32
	// Size is that of the request's frame, in bytes.
	Size int
}

// Push is a further reply to an earlier request. One of Notice and Collect is set.
type Push struct {
	Route   Route
	Session channel.Session
	Notice  *wire.Notice
	Collect *wire.CollectReply
}
