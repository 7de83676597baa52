package wallets

import (
	"bytes"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/delay"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

type request struct {
	sender    *wallet
	server    coin.ServerIndex
	packet    []byte
	useStream bool
	isPayment bool
	// relay is the address of a separate relay of server, or zero.
	relay netip.AddrPort
}

func (r *request) isDatagram() bool { return !r.useStream && len(r.packet) <= wire.MaxDatagramSize }

type reply struct {
	source   transport.Source
	envelope wire.Envelope
}

// network is the shard's transport behind the workload's loss, delay, duplication and NAT.
// With hosts it applies none of them, since the servers then do.
type network struct {
	shard       *shard
	links       [coin.MaxServers]workload.Network
	natTimeout  time.Duration
	sockets     *sockets
	connections *connectionTable
	// relayNumbers maps the address of each separate relay to its index plus 1.
	relayNumbers map[netip.AddrPort]uint8
	// The lines are empty without a delay. A wallet's ID selects its line.
	requestLines []*delay.Line[request]
	replyLines   []*delay.Line[reply]
	natDropCount atomic.Int64
}

func newNetwork(s *shard, servers *fleet.Fleet) (*network, error) {
	n, conditions := &network{shard: s}, s.workload
	if conditions.Hosts > 0 {
		conditions = &workload.Workload{}
	}
	n.natTimeout = conditions.NATTimeout.Duration()
	for server := range coin.ServerIndex(coin.MaxServers) {
		n.links[server] = conditions.GetWalletNetwork(server)
	}
	if conditions.GetSlowestNetwork().GetMaxRoundTrip() > 0 {
		for range runtime.GOMAXPROCS(0) {
			n.requestLines = append(n.requestLines, delay.NewLine(s.ctx, n.transmit))
			n.replyLines = append(n.replyLines, delay.NewLine(s.ctx, n.deliver))
		}
	}
	n.relayNumbers = map[netip.AddrPort]uint8{}
	for index := range s.plan.RelayAddresses {
		address, err := s.plan.ResolveRelayAddress(index)
		if err != nil {
			return n, err
		}
		n.relayNumbers[address] = uint8(index + 1)
	}
	capacity, err := getConnectionLimit()
	if err == nil {
		n.connections, err = newConnectionTable(servers.GetAddresses(), capacity, n.receive)
	}
	if err == nil {
		n.sockets, err = openSockets(s, servers.GetAddresses(), n.relayNumbers, n.receive)
	}
	return n, err
}

// takeMaxLag returns the longest that a message was overdue since its last call.
func (n *network) takeMaxLag() time.Duration {
	lag := n.sockets.takeMaxLag()
	for index := range n.requestLines {
		lag = max(lag, n.requestLines[index].TakeMaxLag(), n.replyLines[index].TakeMaxLag())
	}
	return lag
}

func (n *network) send(r request) {
	if n.natTimeout > 0 && r.isDatagram() {
		destination := transport.Source{Server: r.server, Relay: n.relayNumbers[r.relay]}
		r.sender.nat.extend(destination, n.shard.getTime()+n.natTimeout)
	}
	link := &n.links[r.server]
	for remaining := link.DrawCopyCount(link.RequestLoss); remaining > 0; remaining-- {
		message := r
		if remaining > 1 {
			message.packet = bytes.Clone(r.packet)
		}
		if len(n.requestLines) == 0 {
			n.transmit(message)
		} else {
			n.requestLines[int(r.sender.clientID)%len(n.requestLines)].Add(link.DrawDelay(), message)
		}
	}
}

func (n *network) transmit(r request) {
	if r.isDatagram() {
		n.sockets.send(r)
	} else if err := n.connections.send(connectionKey{r.sender.clientID, r.server}, r.packet); err != nil {
		n.shard.fail(err)
	}
}

// getCounts returns the totals of datagrams, stream replies and connections.
func (n *network) getCounts() control.Counts {
	stats := n.sockets.getStats()
	return control.Counts{
		Datagrams: int64(stats.DatagramsSent + stats.DatagramsReceived), Connections: n.connections.createdCount.Load(),
		StreamMessages: int64(stats.MessagesReceived) + n.connections.messageCount.Load(),
		NATDrops:       n.natDropCount.Load(),
	}
}

func (n *network) receive(r reply) {
	if r.source.Relay != 0 {
		r.source.Server = workload.GetRelayServer(int(r.source.Relay) - 1)
	}
	link := &n.links[r.source.Server]
	for range link.DrawCopyCount(link.ReplyLoss) {
		if len(n.replyLines) == 0 {
			n.deliver(r)
			continue
		}
		r.envelope.Frame = bytes.Clone(r.envelope.Frame)
		n.replyLines[int(r.envelope.Client)%len(n.replyLines)].Add(link.DrawDelay(), r)
	}
}

func (n *network) deliver(r reply) {
	switch w := n.shard.findWallet(r.envelope.Client); {
	case w == nil || w.isSilent.Load():
	case n.natTimeout > 0 && !r.source.IsStream && !w.nat.isOpen(r.source, n.shard.getTime()):
		n.natDropCount.Add(1)
	default:
		w.receive(r.envelope)
	}
}
