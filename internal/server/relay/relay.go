package relay

import (
	"slices"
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

// RepairBundle is a bundle that declines a notice, or holds the fix of a repair. Envelope.Frame aliases the driver's buffer.
type RepairBundle struct {
	Header   wire.BundleHeader
	Endpoint wire.Endpoint
	Envelope wire.Envelope
}

// Inbound is what a Relay leaves to the other components of its server.
type Inbound struct {
	Requests []route.Request
	Bundles  []RepairBundle
	// FixReplies are a target's replies to pulled fixes.
	FixReplies []wire.RelayedFrame
}

// SeparateRelays sends the reply to a fix whose path has a RelaySlot.
type SeparateRelays interface {
	SendFixReply(path *route.Route, reply wire.RelayedFrame)
}

// Relay routes the wallet frames of one server. It is safe for concurrent use.
type Relay struct {
	// SeparateRelays is set before the first route with a RelaySlot.
	SeparateRelays SeparateRelays

	ownSyncDelay atomic.Uint32
	self         coin.ServerIndex
	others       quorum.Set
	network      Network
	startedAt    time.Duration
	links        [coin.MaxServers]link
	groups       groupTable
	// nextRank is the rank among others of the link that Tick flushes next. Only Tick uses it and tickedAt.
	nextRank int
	tickedAt time.Duration

	relayedCount, droppedCount atomic.Uint64
}

// New returns the Relay of server self. firstGroup is random, so that replies to an earlier process match no group.
func New(self coin.ServerIndex, size quorum.Size, network Network, firstGroup uint32) *Relay {
	r := &Relay{self: self, others: size.All().Without(self), network: network, startedAt: network.Now()}
	r.groups.self, r.groups.firstID = self, firstGroup
	return r
}

// delivery collects the output of one call.
type delivery struct {
	now     time.Duration
	packets []wire.Packet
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
	for peer := range out.changedLinks.Members() {
		r.links[peer].flush(r.network, peer, flushIfIdleOrFull, out.now)
	}
}

// RoutePackets forwards the frames of packets that are for live peers, and adds the rest to in.
func (r *Relay) RoutePackets(in *Inbound, packets []wire.Packet, live quorum.Set) {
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
				r.routeBundle(&out, in, packet.Endpoint, header, bundle)
				header, bundle, bundleClient, isInBundle = next, bundle[:0], envelope.Client, next.Declined == 0
				continue
			}
			// A decline has no frame, and a repair one. Later frames are from packets that the driver has merged.
			isBundled := isInBundle && envelope.Client == bundleClient
			isInBundle = isInBundle && (!isBundled || header.Repair == 0)
			switch {
			case isBundled && header.Repair != 0 && wire.IsFragment(envelope.Frame):
				bundle = append(bundle, envelope)
			case !channel.IsRequest(envelope.Frame) || !live.With(r.self).Has(envelope.Server):
			case isBundled:
				bundle = append(bundle, envelope)
			default:
				unbundled = append(unbundled, envelope)
			}
		}
		r.routeBundle(&out, in, packet.Endpoint, header, bundle)
		r.routeBundle(&out, in, packet.Endpoint, wire.BundleHeader{}, unbundled)
	}
	r.send(&out)
}

func (r *Relay) routeBundle(out *delivery, in *Inbound, endpoint wire.Endpoint, header wire.BundleHeader, envelopes []wire.Envelope) {
	if header.Declined != 0 {
		in.Bundles = append(in.Bundles, RepairBundle{Header: header, Endpoint: endpoint})
		return
	}
	if len(envelopes) == 0 {
		return
	}
	switch first := envelopes[0]; {
	case header.Repair != 0:
		in.Bundles = append(in.Bundles, RepairBundle{header, endpoint, first})
	case len(envelopes) == 1 && first.Server == r.self:
		in.Requests = append(in.Requests, route.Request{Route: route.NewDirect(endpoint, first.Client, getReplyLimit(endpoint, len(first.Frame))), Frame: first.Frame})
	default:
		r.routeGroup(out, in, endpoint, envelopes)
	}
}

// routeGroup gives envelopes one reply group.
func (r *Relay) routeGroup(out *delivery, in *Inbound, endpoint wire.Endpoint, envelopes []wire.Envelope) {
	requestSize := 0
	for index := range envelopes {
		if envelopes[index].Server != r.self {
			requestSize += wire.MinEnvelopeOverhead + len(envelopes[index].Frame)
		}
	}
	group := r.groups.open(replyGroup{
		endpoint: endpoint, openedAt: out.now, missingCount: int32(len(envelopes)), remainingBytes: int32(getReplyLimit(endpoint, requestSize)),
	})
	relayedCount := uint64(0)
	for _, envelope := range envelopes {
		switch {
		case envelope.Server == r.self:
			path := route.NewDirect(endpoint, envelope.Client, getReplyLimit(endpoint, len(envelope.Frame)))
			path.Kind, path.Group = route.OwnGroup, group
			in.Requests = append(in.Requests, route.Request{Route: path, Frame: envelope.Frame})
		case r.links[envelope.Server].addRequest(wire.RelayedFrame{Group: group, Client: envelope.Client, Frame: envelope.Frame}):
			out.changedLinks = out.changedLinks.With(envelope.Server)
			relayedCount++
		default:
			r.droppedCount.Add(1)
			r.groups.addReply(out, group, wire.Envelope{})
		}
	}
	r.relayedCount.Add(relayedCount)
}

// RouteBatch returns the replies to bundles in a batch of peer from to their wallets, and adds its other frames to in.
func (r *Relay) RouteBatch(in *Inbound, from coin.ServerIndex, batch []byte) {
	out, previousCount := delivery{now: r.network.Now()}, len(in.Requests)
	for relayed := range wire.ParseRelayed(batch) {
		path := route.Route{Client: relayed.Client, Kind: route.PeerGroup, Peer: from, Group: relayed.Group}
		switch relayed.Kind {
		case wire.RelayedPulledFix:
			path.Kind = route.PeerRepair
			fallthrough
		case wire.RelayedRequest:
			in.Requests = append(in.Requests, route.Request{Route: path, Frame: relayed.Frame})
		case wire.RelayedReply:
			r.groups.addReply(&out, relayed.Group, wire.Envelope{Client: relayed.Client, Server: from, Frame: relayed.Frame})
		case wire.RelayedPulledFixReply, wire.RelayedPassedFixReply:
			in.FixReplies = append(in.FixReplies, relayed)
		}
	}
	if len(in.Requests) > previousCount && wire.GetPeerClass(batch) == wire.ClassPayment {
		r.links[from].noteRequests()
	}
	r.send(&out)
}

// ForwardFixes sends fixes to target, whose allowance bounds them.
func (r *Relay) ForwardFixes(target coin.ServerIndex, fixes []wire.RelayedFrame) {
	r.links[target].addFrames(fixes...)
	r.links[target].flush(r.network, target, flushIfIdleOrFull, r.network.Now())
}

// SendPeer is Network.SendPeer for a periodic message of wire.ClassBulk, whose write the replies to fixes then share.
func (r *Relay) SendPeer(peer coin.ServerIndex, message []byte, urgent bool) {
	r.links[peer].sendBulk(r.network, peer, message, urgent)
}

// Announce sets what the pings to peer say about this server.
func (r *Relay) Announce(peer coin.ServerIndex, queueing time.Duration, status wire.RepairStatus) {
	r.links[peer].announce(queueing, status)
}

// AnnounceOverload sets wire.Ping.Overload for all peers.
func (r *Relay) AnnounceOverload(status wire.OverloadStatus) {
	r.ownSyncDelay.Store(uint32(status.SyncDelay))
	for peer := range r.others.Members() {
		r.links[peer].announceOverload(status)
	}
}

// GetSyncDelay returns the latest delay that server, which may be this one, has announced.
func (r *Relay) GetSyncDelay(server coin.ServerIndex) wire.SyncDelay {
	if server == r.self {
		return wire.SyncDelay(r.ownSyncDelay.Load())
	}
	return r.GetDelay(server).Overload.SyncDelay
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
		case route.PeerGroup, route.PeerRepair:
			relayed := wire.RelayedFrame{Kind: wire.RelayedReply, Group: path.Group, Client: path.Client, Frame: reply.Frame}
			if path.Kind == route.PeerRepair {
				relayed.Kind = wire.RelayedPulledFixReply
			}
			if path.Kind == route.PeerRepair && path.HasPassed {
				relayed.Kind = wire.RelayedPassedFixReply
			}
			if path.RelaySlot != 0 {
				r.SeparateRelays.SendFixReply(path, relayed)
				continue
			}
			r.links[path.Peer].addFrames(relayed)
			out.changedLinks = out.changedLinks.With(path.Peer)
		case route.OwnGroup:
			if len(reply.Frame) > int(path.MaxFrameSize) {
				envelope.Frame = nil
			}
			r.groups.addReply(&out, path.Group, envelope)
		case route.Direct:
			if len(reply.Frame) <= int(path.MaxFrameSize) && fitsPacket(path.Endpoint, wire.PacketHeaderSize, reply.Frame) {
				buffer := make([]byte, 0, wire.PacketHeaderSize+wire.MaxEnvelopeOverhead+len(reply.Frame))
				out.packets = append(out.packets, wire.Packet{Endpoint: path.Endpoint, Data: wire.AppendEnvelope(buffer, envelope)})
			}
		}
	}
	r.send(&out)
}

// NoteBulk keeps wire.ClassBulk measured on the link of peer from, which has sent a message of it other than a ping.
func (r *Relay) NoteBulk(from coin.ServerIndex) { r.links[from].noteBulk(r.network.Now()) }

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
		r.links[peer].flush(r.network, peer, mode, out.now)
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

// GetMedianRoundTrip returns the upper median of the round trips to peers, or 0 if there are none.
func (r *Relay) GetMedianRoundTrip(peers quorum.Set) time.Duration {
	roundTrips := make([]time.Duration, 0, coin.MaxServers)
	for peer := range (peers & r.others).Members() {
		roundTrips = append(roundTrips, r.links[peer].getDelay().RoundTrip)
	}
	if len(roundTrips) == 0 {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)/2]
}

// GetCounts returns how many requests were forwarded, and how many were dropped for an overloaded link.
func (r *Relay) GetCounts() (relayedCount, droppedCount uint64) {
	return r.relayedCount.Load(), r.droppedCount.Load()
}
