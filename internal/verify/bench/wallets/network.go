package wallets

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/delay"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/walletnet"
	"example.com/lodestone/internal/wire"
)

type request struct {
	clientID  uint32
	server    coin.ServerIndex
	packet    []byte
	useStream bool
	isPayment bool
}

// sharedSockets carries packets for all wallets of a shard.
type sharedSockets interface {
	send(request)
	// runTimer runs the callback of a wallet's expired timer.
	runTimer(callback func())
	getStats() transport.Stats
	// takeMaxLag returns the longest that a received envelope waited since its last call.
	takeMaxLag() time.Duration
	close()
}

// network is the shard's transport behind the workload's loss, delay and
// duplication. Those depend on the timing of a run, so they are not seeded.
type network struct {
	workload.Network
	shard       *shard
	sockets     sharedSockets
	connections *connectionTable
	// The lines are empty without a delay. A wallet's ID selects its line.
	requestLines []*delay.Line[request]
	replyLines   []*delay.Line[wire.Envelope]
}

func newNetwork(s *shard, servers *fleet.Fleet) (n *network, err error) {
	n = &network{Network: s.workload.Network, shard: s}
	if n.GetMaxRoundTrip() > 0 {
		for range runtime.GOMAXPROCS(0) {
			n.requestLines = append(n.requestLines, delay.NewLine(s.ctx, n.transmit))
			n.replyLines = append(n.replyLines, delay.NewLine(s.ctx, n.deliver))
		}
	}
	capacity, err := getConnectionLimit()
	if err == nil {
		n.connections, err = newConnectionTable(servers.GetAddresses(), capacity, n.receive)
	}
	if err == nil && s.plan.IsGateway {
		var gateway gatewaySockets
		gateway.connection, err = walletnet.Open(servers, true, n.receive)
		n.sockets = gateway
	} else if err == nil {
		n.sockets, err = openSockets(s, servers.GetAddresses(), n.receive)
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

// drawCopyCount returns how often one message arrives.
func (n *network) drawCopyCount(loss float64) int {
	switch {
	case loss > 0 && rand.Float64() < loss:
		return 0
	case n.Duplicate > 0 && rand.Float64() < n.Duplicate:
		return 2
	}
	return 1
}

func (n *network) drawDelay() time.Duration {
	return (n.RoundTrip/2 + n.Jitter*workload.Milliseconds(rand.Float64())).Duration()
}

func (n *network) send(r request) {
	for remaining := n.drawCopyCount(n.RequestLoss); remaining > 0; remaining-- {
		message := r
		if remaining > 1 {
			message.packet = bytes.Clone(r.packet)
		}
		if len(n.requestLines) == 0 {
			n.transmit(message)
		} else {
			n.requestLines[int(r.clientID)%len(n.requestLines)].Add(n.drawDelay(), message)
		}
	}
}

func (n *network) transmit(r request) {
	if n.shard.plan.IsGateway || !r.useStream && len(r.packet) <= wire.MaxDatagramSize {
		n.sockets.send(r)
	} else if err := n.connections.send(connectionKey{r.clientID, r.server}, r.packet); err != nil {
		n.shard.fail(err)
	}
}

// getCounts returns the totals of datagrams, stream replies and connections.
func (n *network) getCounts() control.Counts {
	stats := n.sockets.getStats()
	return control.Counts{
		Datagrams: int64(stats.DatagramsSent + stats.DatagramsReceived), Connections: n.connections.createdCount.Load(),
		StreamMessages: int64(stats.MessagesReceived) + n.connections.messageCount.Load(),
	}
}

func (n *network) receive(envelope wire.Envelope) {
	for range n.drawCopyCount(n.ReplyLoss) {
		if len(n.replyLines) == 0 {
			n.deliver(envelope)
			continue
		}
		envelope.Frame = bytes.Clone(envelope.Frame)
		n.replyLines[int(envelope.Client)%len(n.replyLines)].Add(n.drawDelay(), envelope)
	}
}

func (n *network) deliver(envelope wire.Envelope) {
	if w := n.shard.findWallet(envelope.Client); w != nil {
		w.receive(envelope)
	}
}
