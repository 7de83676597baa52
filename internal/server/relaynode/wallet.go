package relaynode

import (
	"encoding/binary"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/server/gateway"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

// batch is the scratch space and the output of one call of HandlePackets.
type batch struct {
	view      *operatorView
	now       time.Duration
	parser    wire.RequestParser
	plaintext []byte
	out       gateway.Output
	// hasRepair means that a request has asked for tickets or a notice.
	hasRepair bool
}

// HandlePackets serves the polls, requests for tickets, fixes and declined notices of wallets' datagrams.
// It does not retain packets, and forwards nothing else.
func (n *Node) HandlePackets(packets []wire.Packet) {
	b := &batch{view: n.views.getView(), now: n.driver.Now()}
	n.congestion.ObserveRead(len(packets), b.now)
	var bundles []relay.RepairBundle
	for _, packet := range packets {
		if packet.Endpoint.Stream != 0 {
			n.malformedCount.Add(1)
			continue
		}
		var header wire.BundleHeader
		for envelope := range wire.ParseEnvelopes(packet.Data) {
			next, isHeader := wire.ParseBundleHeader(envelope.Frame)
			switch {
			case isHeader && next.Declined != 0:
				bundles = append(bundles, relay.RepairBundle{Header: next, Endpoint: packet.Endpoint})
				next = wire.BundleHeader{}
			case isHeader:
			case header.Repair != 0:
				bundles = append(bundles,
					relay.RepairBundle{Header: header, Endpoint: packet.Endpoint, Envelope: envelope})
			default:
				n.serveRequest(b, packet.Endpoint, envelope)
			}
			header = next
		}
	}
	if len(bundles) > 0 {
		n.gateway.HandleBundles(bundles, b.now)
	}
	n.sendOutput(&b.out, b.now)
	if b.hasRepair || len(bundles) > 0 {
		n.onActivity()
	}
}

// serveRequest answers a request that it cannot serve with a hint, on which the wallet returns to the server.
func (n *Node) serveRequest(b *batch, endpoint wire.Endpoint, envelope wire.Envelope) {
	header, token, isRequest := channel.ParseRelayHeader(envelope.Frame)
	if !isRequest {
		n.malformedCount.Add(1)
		return
	}
	path := route.NewDirect(endpoint, envelope.Client, wire.MaxAmplification*len(envelope.Frame))
	session, plaintext, err := n.key.OpenRequest(b.plaintext[:0], envelope.Frame, b.view.fleetSequence)
	if err != nil || token.GetExpiry() <= uint32(n.views.GetStamp(b.now)) || !n.isReady.Load() {
		n.refusedCount.Add(1)
		n.addFrame(&b.out, &path, channel.BuildUnknownKeyFrame(header))
		return
	}
	b.plaintext = plaintext
	request, err := b.parser.Parse(plaintext)
	origin := route.Origin{
		Route: path, Session: session, KeyCoin: header.KeyCoin, IsKeyed: true, Size: len(envelope.Frame),
		SessionExpiry: token.GetExpiry(),
	}
	switch {
	case err == nil && request.Op == wire.OpPoll:
		n.pollCount.Add(1)
		b.hasRepair = b.hasRepair || request.Poll.Pending != 0
		if notice := n.gateway.HandlePoll(request.Poll, &origin, &b.view.View, b.now); notice != nil {
			b.out.Pushes = append(b.out.Pushes, route.Push{Route: path, Session: session, Notice: notice})
		}
	case err == nil && request.Op == wire.OpCollect && n.size.All().Without(n.operator).Has(request.Target):
		n.collectCount.Add(1)
		b.hasRepair = true
		n.gateway.HandleRequest(&b.out, binary.LittleEndian.Uint64(header.Nonce[:]), &request, &origin, b.now)
	default:
		n.malformedCount.Add(1)
	}
}

// addFrame adds the packet of frame to out, unless it exceeds a datagram or the amplification limit of path.
func (n *Node) addFrame(out *gateway.Output, path *route.Route, frame []byte) {
	size := wire.PacketHeaderSize + wire.MaxEnvelopeOverhead + len(frame)
	if len(frame) <= int(path.MaxFrameSize) && size <= wire.MaxDatagramSize {
		envelope := wire.Envelope{Client: path.Client, Server: n.operator, Frame: frame}
		data := wire.AppendEnvelope(make([]byte, 0, size), envelope)
		out.Packets = append(out.Packets, wire.Packet{Endpoint: path.Endpoint, Data: data})
	}
}

// sendOutput seals and sends out. Each reply has a fresh random nonce.
func (n *Node) sendOutput(out *gateway.Output, now time.Duration) {
	for _, order := range out.Orders {
		encoded := wire.EncodePeerMessage(order.Request)
		for issuer := range order.Issuers.Members() {
			n.driver.SendPeer(issuer, encoded, true)
		}
	}
	view, nonces := n.views.getView(), make([]byte, len(out.Pushes)*len(channel.Nonce{}))
	n.random.Fill(nonces)
	var plaintext []byte
	for index := range out.Pushes {
		push := &out.Pushes[index]
		reply := wire.Reply{
			Op: wire.OpPoll, Epoch: view.Epoch, Stamp: n.views.GetStamp(now), FleetSequence: view.fleetSequence,
			Incarnations: view.Incarnations[n.operator], Notice: push.Notice, Collect: push.Collect,
		}
		if push.Collect != nil {
			reply.Op, push.Collect.SentAt = wire.OpCollect, uint16(now.Milliseconds())
		}
		plaintext = reply.Append(plaintext[:0])
		nonce := channel.Nonce(nonces[index*len(channel.Nonce{}):])
		n.addFrame(out, &push.Route, push.Session.SealReply(nonce, plaintext))
	}
	if len(out.Packets) > 0 {
		n.driver.SendPackets(out.Packets)
	}
}
