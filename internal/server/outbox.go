package server

import (
	"sync"
	"sync/atomic"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

type routeKind uint8

const (
	// routePeer carries an encoded peer message to peer.
	routePeer routeKind = iota
	// routeDirect carries a frame to endpoint, alone in its packet.
	routeDirect
	// routeGroup adds a frame to a reply group of this server.
	routeGroup
	// routeRelay returns a frame to a reply group of peer.
	routeRelay
)

// route says where an output goes.
type route struct {
	kind     routeKind
	peer     coin.ServerIndex
	client   uint32
	group    uint32
	endpoint wire.Endpoint
}

// output is a peer message, or a reply frame of server.
type output struct {
	route  route
	server coin.ServerIndex
	urgent bool
	data   []byte
	// position is the log position that must be durable first.
	position uint64
}

// outbox holds each message that shows a change until that change is synced.
type outbox struct {
	host                 Host
	heldCount, heldBytes atomic.Int64
	groups               groupTable

	mutex           sync.Mutex
	durablePosition uint64
	held            []output
	// released is scratch space of release, which has one caller at a time.
	released []output
}

func (b *outbox) initialize(host Host, durablePosition uint64, firstGroup uint32) {
	b.host, b.durablePosition = host, durablePosition
	b.groups.nextID, b.groups.groups = firstGroup, map[uint32]*replyGroup{}
}

// submit sends immediate now, and gated once position is durable. It retains neither slice.
func (b *outbox) submit(position uint64, gated, immediate []output) {
	if len(gated) > 0 {
		b.mutex.Lock()
		if position > b.durablePosition {
			for _, o := range gated {
				o.position = position
				b.held = append(b.held, o)
				b.heldBytes.Add(int64(len(o.data)))
			}
			b.heldCount.Store(int64(len(b.held)))
			gated = nil
		}
		b.mutex.Unlock()
	}
	b.deliver(gated)
	b.deliver(immediate)
}

// release sends everything that waited for a position up to durablePosition.
func (b *outbox) release(durablePosition uint64) {
	b.mutex.Lock()
	b.durablePosition = durablePosition
	keptCount := 0
	for _, o := range b.held {
		if o.position <= durablePosition {
			b.released = append(b.released, o)
			b.heldBytes.Add(-int64(len(o.data)))
		} else {
			b.held[keptCount] = o
			keptCount++
		}
	}
	clear(b.held[keptCount:])
	b.held = b.held[:keptCount]
	b.heldCount.Store(int64(keptCount))
	b.mutex.Unlock()

	b.deliver(b.released)
	b.released = truncate(b.released)
}

func (b *outbox) deliver(outputs []output) {
	var packets []wire.Packet
	for index := range outputs {
		o := &outputs[index]
		envelope := wire.Envelope{Client: o.route.client, Server: o.server, Frame: o.data}
		switch o.route.kind {
		case routePeer:
			b.host.SendPeer(o.route.peer, o.data, o.urgent)
		case routeRelay:
			relayed := wire.Relayed{Group: o.route.group, Client: o.route.client, IsReply: true, Frame: o.data}
			b.host.SendPeer(o.route.peer, wire.EncodeRelayed(relayed), false)
		case routeDirect:
			if fitsPacket(o.route.endpoint, wire.PacketHeaderSize, envelope) {
				buffer := make([]byte, 0, wire.PacketHeaderSize+wire.MaxEnvelopeOverhead+len(o.data))
				packets = append(packets, wire.Packet{Endpoint: o.route.endpoint, Data: wire.AppendEnvelope(buffer, envelope)})
			}
		case routeGroup:
			packets = b.groups.addReply(packets, o.route.group, envelope, b.host)
		}
	}
	b.sendPackets(packets)
}

func (b *outbox) sendPackets(packets []wire.Packet) {
	if len(packets) > 0 {
		b.host.SendPackets(packets)
	}
}

// fitsPacket reports whether envelope fits a packet to endpoint that already has usedSize bytes.
func fitsPacket(endpoint wire.Endpoint, usedSize int, envelope wire.Envelope) bool {
	limit := wire.MaxDatagramSize
	if endpoint.Stream != 0 {
		limit = wire.MaxPacketSize
	}
	return usedSize+wire.MaxEnvelopeOverhead+len(envelope.Frame) <= limit
}
