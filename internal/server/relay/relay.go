package relay

import (
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

// maxPacketFrames is the most frames that are read from one packet.
const maxPacketFrames = 64

// FlushInterval is the time between two writes of a busy link. Wake-ups are most of a link's cost.
const FlushInterval = 20 * time.Millisecond

// CompletedFix is the reply to a fix under a grant, on its way back to the wallet.
type CompletedFix struct {
	Grant uint32
	// Delay is the time since the fix reached the relay.
	Delay time.Duration
}

// GrantObserver follows the repairs that pass a Relay under a grant. Its methods run concurrently.
type GrantObserver interface {
	// ObserveBundle receives the header of each bundle, and the bytes of its frames.
	ObserveBundle(header wire.BundleHeader, size int, now time.Duration)
	ObserveFixes(fixes []CompletedFix, now time.Duration)
	// GetBacklog returns the number of wallets that wait for a grant. It takes no lock.
	GetBacklog() uint32
}

// Relay routes the wallet frames of one server. It is safe for concurrent use.
type Relay struct {
	self      coin.ServerIndex
	others    quorum.Set
	network   Network
	observer  GrantObserver
	startedAt time.Duration
	links     [coin.MaxServers]link
	groups    groupTable
	// nextRank is the rank among others of the link that Tick flushes next. Only Tick uses it and tickedAt.
	nextRank int
	tickedAt time.Duration

	relayedCount, droppedCount atomic.Uint64
}

// New returns the Relay of server self. firstGroup is random, so that replies to an earlier process match no group.
func New(self coin.ServerIndex, size quorum.Size, network Network, observer GrantObserver, firstGroup uint32) *Relay {
	r := &Relay{self: self, others: size.All().Without(self), network: network, observer: observer, startedAt: network.Now()}
	r.groups.self, r.groups.firstID, r.groups.fixes = self, firstGroup, map[channel.Nonce]uint32{}
	return r
}

// delivery collects the output of one call.
type delivery struct {
	now     time.Duration
	packets []wire.Packet
	fixes   []CompletedFix
	// changedLinks holds the peers whose batches have grown.
	changedLinks quorum.Set
}

func (d *delivery) takePacket(group *replyGroup) {
	if group.packet != nil {
		d.packets, group.packet = append(d.packets, wire.Packet{Endpoint: group.endpoint, Data: group.packet}), nil
	}
}

func (r *Relay) send(out *delivery) {
	if len(out.packets) > 0 {
		r.network.SendPackets(out.packets)
	}
	if len(out.fixes) > 0 {
		r.observer.ObserveFixes(out.fixes, out.now)
	}
	for peer := range out.changedLinks.Members() {
		r.links[peer].flush(r.network, peer, flushIfIdleOrFull, r.observer.GetBacklog(), out.now)
	}
}

// RoutePackets forwards the frames of packets that are for live peers, and appends those for this server to requests.
func (r *Relay) RoutePackets(requests []route.Request, packets []wire.Packet, live quorum.Set) []route.Request {
	out := delivery{now: r.network.Now()}
	var unbundledStorage, bundleStorage [maxPacketFrames]wire.Envelope
	for _, packet := range packets {
		unbundled, bundle := unbundledStorage[:0], bundleStorage[:0]
		var header wire.BundleHeader
		bundleClient, isInBundle, frameCount := uint32(0), false, 0
		for envelope := range wire.ParseEnvelopes(packet.Data) {
			if frameCount++; frameCount > maxPacketFrames {
				break
			}
			if next, isHeader := wire.ParseBundleHeader(envelope.Frame); isHeader {
				requests = r.routeBundle(&out, requests, packet.Endpoint, header, bundle)
				header, bundle, bundleClient, isInBundle = next, bundle[:0], envelope.Client, true
				continue
			}
			switch {
			case !channel.IsRequest(envelope.Frame) || !live.With(r.self).Has(envelope.Server):
			case isInBundle && envelope.Client == bundleClient:
				bundle = append(bundle, envelope)
			default:
				unbundled = append(unbundled, envelope)
			}
		}
		requests = r.routeBundle(&out, requests, packet.Endpoint, header, bundle)
		requests = r.routeBundle(&out, requests, packet.Endpoint, wire.BundleHeader{}, unbundled)
	}
	r.send(&out)
	return requests
}

// routeBundle gives envelopes one reply group, unless they are a single frame for this server.
func (r *Relay) routeBundle(out *delivery, requests []route.Request, endpoint wire.Endpoint, header wire.BundleHeader, envelopes []wire.Envelope) []route.Request {
	if header.Grant != 0 {
		size := 0
		for index := range envelopes {
			size += len(envelopes[index].Frame)
		}
		r.observer.ObserveBundle(header, size, out.now)
	}
	if len(envelopes) == 0 {
		return requests
	}
	if first := &envelopes[0]; len(envelopes) == 1 && first.Server == r.self && header.Grant == 0 {
		return append(requests, route.Request{Route: route.NewDirect(endpoint, first.Client, getReplyLimit(endpoint, len(first.Frame))), Frame: first.Frame})
	}
	requestSize := 0
	for index := range envelopes {
		if envelopes[index].Server != r.self {
			requestSize += wire.MinEnvelopeOverhead + len(envelopes[index].Frame)
		}
	}
	var fix channel.Header
	if header.IsFix && len(envelopes) == 1 {
		fix, _ = channel.ParseHeader(envelopes[0].Frame)
	}
	group, ok := r.groups.open(replyGroup{
		endpoint: endpoint, openedAt: out.now, grant: header.Grant, fix: fix.Nonce,
		missingCount: int32(len(envelopes)), remainingBytes: int32(getReplyLimit(endpoint, requestSize)),
	})
	if !ok {
		return requests
	}
	relayedCount := uint64(0)
	for _, envelope := range envelopes {
		switch {
		case envelope.Server == r.self:
			path := route.NewDirect(endpoint, envelope.Client, getReplyLimit(endpoint, len(envelope.Frame)))
			path.Kind, path.Group = route.OwnGroup, group
			requests = append(requests, route.Request{Route: path, Frame: envelope.Frame})
		case r.links[envelope.Server].addRequest(wire.RelayedFrame{Group: group, Client: envelope.Client, Frame: envelope.Frame}):
			out.changedLinks = out.changedLinks.With(envelope.Server)
			relayedCount++
		default:
			r.droppedCount.Add(1)
			r.groups.addReply(out, group, wire.Envelope{}, false)
		}
	}
	r.relayedCount.Add(relayedCount)
	return requests
}

// RouteBatch returns the replies in a batch of peer from to their wallets, and appends its requests to requests.
func (r *Relay) RouteBatch(requests []route.Request, from coin.ServerIndex, batch []byte) []route.Request {
	out, previousCount := delivery{now: r.network.Now()}, len(requests)
	for relayed := range wire.ParseRelayed(batch) {
		if relayed.Kind == wire.RelayedRequest {
			requests = append(requests, route.Request{Route: route.Route{Client: relayed.Client, Kind: route.PeerGroup, Peer: from, Group: relayed.Group}, Frame: relayed.Frame})
		} else {
			r.groups.addReply(&out, relayed.Group, wire.Envelope{Client: relayed.Client, Server: from, Frame: relayed.Frame}, relayed.Kind == wire.RelayedFixReply)
		}
	}
	if len(requests) > previousCount {
		r.links[from].noteRequests()
	}
	r.send(&out)
	return requests
}

// SendReplies sends replies along their routes. It drops one that exceeds its packet or the amplification limit.
func (r *Relay) SendReplies(replies []route.Reply) {
	if len(replies) == 0 {
		return
	}
	out := delivery{now: r.network.Now()}
	for index := range replies {
		reply, path := &replies[index], &replies[index].Route
		envelope := wire.Envelope{Client: path.Client, Server: r.self, Frame: reply.Frame}
		switch path.Kind {
		case route.PeerGroup:
			relayed := wire.RelayedFrame{Kind: wire.RelayedReply, Group: path.Group, Client: path.Client, Frame: reply.Frame}
			if reply.IsFixed {
				relayed.Kind = wire.RelayedFixReply
			}
			r.links[path.Peer].addReply(relayed)
			out.changedLinks = out.changedLinks.With(path.Peer)
		case route.OwnGroup:
			if len(reply.Frame) > int(path.MaxFrameSize) {
				envelope.Frame = nil
			}
			r.groups.addReply(&out, path.Group, envelope, reply.IsFixed)
		case route.Direct:
			if len(reply.Frame) <= int(path.MaxFrameSize) && fitsPacket(path.Endpoint, wire.PacketHeaderSize, reply.Frame) {
				buffer := make([]byte, 0, wire.PacketHeaderSize+wire.MaxEnvelopeOverhead+len(reply.Frame))
				out.packets = append(out.packets, wire.Packet{Endpoint: path.Endpoint, Data: wire.AppendEnvelope(buffer, envelope)})
			}
		}
	}
	r.send(&out)
}

// HandlePing measures the link of peer from. The caller has handled the messages that preceded ping.
func (r *Relay) HandlePing(from coin.ServerIndex, ping *wire.Ping) {
	r.links[from].handlePing(ping, r.startedAt, r.network.Now())
}

// Tick sends the replies that have lingered, and the batches of the links that are next, so that each is written
// once per FlushInterval without a burst that payments would wait behind. With pingsAll, it writes to every link.
// Calls must not overlap.
func (r *Relay) Tick(pingsAll bool) {
	now, peerCount := r.network.Now(), r.others.Len()
	dueCount := min(int((time.Duration(peerCount)*min(now-r.tickedAt, FlushInterval)+FlushInterval/2)/FlushInterval), peerCount)
	due := r.others.Select(dueCount, r.nextRank)
	if dueCount > 0 {
		r.nextRank, r.tickedAt = (r.nextRank+dueCount)%peerCount, now
	}
	if pingsAll {
		due = r.others
	}
	r.flush(due, pingsAll)
}

func (r *Relay) flush(peers quorum.Set, pingsAll bool) {
	out, mode := delivery{now: r.network.Now()}, flushIfPending
	if pingsAll {
		mode = flushAlways
	}
	for peer := range peers.Members() {
		r.links[peer].flush(r.network, peer, mode, r.observer.GetBacklog(), out.now)
	}
	r.groups.expire(&out)
	r.send(&out)
}

// GetDelay returns the delay of the link to peer.
func (r *Relay) GetDelay(peer coin.ServerIndex) LinkDelay { return r.links[peer].getDelay() }

// GetDelays returns the delay of each peer's link.
func (r *Relay) GetDelays() (delays [coin.MaxServers]LinkDelay) {
	for peer := range r.others.Members() {
		delays[peer] = r.links[peer].getDelay()
	}
	return delays
}

// GetCounts returns how many requests were forwarded, and how many were dropped for an overloaded link.
func (r *Relay) GetCounts() (relayedCount, droppedCount uint64) {
	return r.relayedCount.Load(), r.droppedCount.Load()
}
