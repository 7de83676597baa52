package simulator

import (
	"net/netip"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	minLatency    = 500 * time.Microsecond
	defaultJitter = time.Millisecond
)

// linkRule drops, delays or holds the messages of kinds that go from a server of
// from to a server of to. For a wallet's request only to matters, and for its reply only from.
type linkRule struct {
	from, to quorum.Set
	kinds    KindSet
	action   Action
	delay    time.Duration
}

type heldMessage struct {
	kind    KindSet
	to      quorum.Set
	deliver func()
}

// network carries packets and peer messages, subject to the current faults.
type network struct {
	world *world
	rules []linkRule
	held  []heldMessage
	// lossPercent and duplicatePercent apply to each message, and jitter reorders messages.
	lossPercent, duplicatePercent int
	jitter                        time.Duration
	// repliesUntilDrop counts down the packets to wallets; the one that reaches 0 is lost.
	repliesUntilDrop int
}

// reset ends every network fault. Held messages stay held.
func (n *network) reset() {
	n.rules, n.lossPercent, n.duplicatePercent, n.jitter, n.repliesUntilDrop = nil, 0, 0, defaultJitter, 0
}

// release delivers the held messages of kinds that go to a server of to.
func (n *network) release(kinds KindSet, to quorum.Set) {
	var remaining []heldMessage
	for _, message := range n.held {
		if message.kind&kinds != 0 && message.to&to != 0 {
			n.world.queue.schedule(n.world.drawDuration(n.jitter), message.deliver)
		} else {
			remaining = append(remaining, message)
		}
	}
	n.held = remaining
}

// transmit calls deliver zero, one or two times. The latest matching rule applies.
func (n *network) transmit(from, to quorum.Set, kind KindSet, deliver func()) {
	w := n.world
	latency := minLatency
	for index := len(n.rules) - 1; index >= 0; index-- {
		rule := &n.rules[index]
		if rule.kinds&kind == 0 || rule.from&from == 0 || rule.to&to == 0 {
			continue
		}
		if rule.action == actionHold {
			n.held = append(n.held, heldMessage{kind, to, deliver})
		}
		if rule.action != actionDelay {
			return
		}
		latency += rule.delay
		break
	}
	if w.drawPercent(n.lossPercent) {
		return
	}
	w.queue.schedule(latency+w.drawDuration(n.jitter), deliver)
	if w.drawPercent(n.duplicatePercent) {
		w.queue.schedule(latency+w.drawDuration(50*n.jitter), deliver)
	}
}

func (n *network) sendPeer(from, to coin.ServerIndex, message []byte) {
	w, kind := n.world, getKind(message)
	n.transmit(newSet(from), newSet(to), kind, func() {
		w.mixDigest(int(from), int(to), int(kind), len(message))
		if w.log != nil {
			w.logf("S%d > S%d %s", from, to, describePeerMessage(message))
		}
		if w.faulty.servers.Has(to) {
			w.faulty.observeMessage(from, message)
		}
		w.machines[to].receive(func(p *process) {
			p.recordPeerRequest(message)
			p.node.HandlePeerMessages(from, [][]byte{message})
		})
	})
}

func (w *world) buildRequestPacket(port uint16, data []byte, useStream bool) wire.Packet {
	packet := wire.Packet{Data: data}
	packet.Endpoint.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(port)}), port)
	if useStream {
		packet.Endpoint.Stream = uint64(port)
	}
	w.checkPacketSize(packet)
	return packet
}

// sendRequest carries a packet from the wallet or attacker with the given port.
func (n *network) sendRequest(port uint16, to coin.ServerIndex, data []byte, useStream bool) {
	w := n.world
	packet := w.buildRequestPacket(port, data, useStream)
	n.transmit(w.layout.Size.All(), newSet(to), kindWalletRequest, func() {
		w.mixDigest(int(port), int(to), len(data))
		w.machines[to].receive(func(p *process) { p.node.HandlePackets([]wire.Packet{packet}) })
	})
}

func (n *network) sendReply(from coin.ServerIndex, packet wire.Packet) {
	w, port := n.world, packet.Endpoint.Address.Port()
	w.checkPacketSize(packet)
	if n.repliesUntilDrop--; n.repliesUntilDrop == 0 {
		w.coverage[pathReplyDropped]++
		return
	}
	n.transmit(newSet(from), w.layout.Size.All(), kindWalletReply, func() {
		w.mixDigest(int(from), int(port), len(packet.Data))
		for envelope := range wire.ParseEnvelopes(packet.Data) {
			w.deliverForgedResult(envelope, port)
			w.checker.beginReply(envelope.Frame)
			w.deliverEnvelope(envelope, port)
		}
	})
}

func (w *world) deliverEnvelope(envelope wire.Envelope, port uint16) {
	switch port {
	case attackerPort:
		w.attacker.handleEnvelope(envelope)
	case hostPort:
		w.host.handleEnvelope(envelope)
	default:
		w.findWallet(port).handleEnvelope(envelope)
	}
}

func (w *world) checkPacketSize(packet wire.Packet) {
	if packet.Endpoint.Stream == 0 && len(packet.Data) > wire.MaxDatagramSize {
		w.fail(ErrSafety, "datagram has %d bytes, expected at most %d", len(packet.Data), wire.MaxDatagramSize)
	}
}

func newSet(servers ...coin.ServerIndex) (set quorum.Set) {
	for _, server := range servers {
		set = set.With(server)
	}
	return set
}
