// Package relaynode is a separate relay as a state machine: a gateway.Gateway for one operator's server, on a machine
// of its own. It has no coin, AN or ticket key, and stores nothing. Like a server.Node it has no goroutines, sockets
// or clock: its driver calls HandlePackets, HandleServerMessages and Tick, which are safe for concurrent use.
package relaynode

import (
	"cmp"
	"crypto/rand"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/entropy"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/gateway"
	"example.com/lodestone/internal/server/overload"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/wire"
)

// Config describes one process of one relay.
type Config struct {
	// Operator is the server for which the relay works. Wallets take the relay's word as that server's.
	Operator coin.ServerIndex
	Size     quorum.Size
	// Driver has the contract of server.Driver. Its peers are all servers, Operator included.
	Driver relay.Network
	// Redial, if not nil, ends the backoff of the link to a server that has a new process. It must not block.
	Redial func(server coin.ServerIndex)
	// OnActivity, if not nil, follows each step of a repair and each new view. Without those, Tick may be rare.
	// It must not block.
	OnActivity func()
	// Random is crypto/rand.Reader if nil.
	Random io.Reader
}

// Node is one process of one relay.
type Node struct {
	operator   coin.ServerIndex
	size       quorum.Size
	driver     relay.Network
	random     entropy.Source
	onActivity func()
	// id and key are fresh for each process, so a restart ends every session.
	id         uint32
	key        channel.RelayKey
	gateway    *gateway.Gateway
	links      [coin.MaxServers]*relay.SeparateLink
	views      viewTracker
	congestion overload.Detector

	// mutex guards pingedAt, which holds when each of pinged last sent a ping.
	mutex    sync.Mutex
	pinged   quorum.Set
	pingedAt [coin.MaxServers]time.Duration
	// Only Tick uses the next four. unlinked holds the live servers whose current process the relay has not heard
	// since unlinkedAt.
	sentStatus wire.RelayStatus
	unlinked   quorum.Set
	unlinkedAt [coin.MaxServers]time.Duration
	redial     func(server coin.ServerIndex)

	isReady                                             atomic.Bool
	pollCount, collectCount, fixCount                   atomic.Uint64
	refusedCount, malformedCount, malformedMessageCount atomic.Uint64
}

// New returns the Node for config.
func New(config Config) *Node {
	n := &Node{
		operator: config.Operator, size: config.Size, driver: config.Driver, redial: config.Redial,
		random: entropy.Source{Reader: cmp.Or(config.Random, rand.Reader)},
	}
	n.onActivity = config.OnActivity
	if n.onActivity == nil {
		n.onActivity = func() {}
	}
	n.views.initialize(config.Operator)
	n.id = max(uint32(n.random.Uint64()), 1)
	n.random.Fill(n.key[:])
	var seed [32]byte
	n.random.Fill(seed[:])
	for server := range n.size.All().Members() {
		n.links[server] = relay.NewSeparateLink(n.driver, func(message []byte, urgent bool) {
			n.driver.SendPeer(server, message, urgent)
		})
	}
	n.gateway = gateway.New(gateway.Config{
		Self: n.operator, Size: n.size, Clock: &n.views, Forwarder: (*forwarder)(n), Seed: seed,
	})
	return n
}

// forwarder implements gateway.Forwarder.
type forwarder Node

func (f *forwarder) ForwardFixes(target coin.ServerIndex, fixes []wire.RelayedFrame) {
	f.fixCount.Add(uint64(len(fixes)))
	f.links[target].SendFrames(fixes...)
}

// HandleServerMessages handles messages that arrived on the authenticated link of server from.
// It does not retain them.
func (n *Node) HandleServerMessages(from coin.ServerIndex, messages [][]byte) {
	var out gateway.Output
	var pings []*wire.Ping
	now := n.driver.Now()
	for _, data := range messages {
		if wire.IsRelayed(data) {
			var replies []wire.RelayedFrame
			for frame := range wire.ParseRelayed(data) {
				replies = append(replies, frame)
			}
			n.gateway.HandleFixReplies(&out, from, replies, now)
			continue
		}
		message, err := wire.ParseMessageToRelay(data)
		if err != nil {
			n.malformedMessageCount.Add(1)
			continue
		}
		switch message := message.(type) {
		case *wire.Ping:
			pings = append(pings, message)
		case *wire.IssueReply:
			n.gateway.HandleIssueReply(&out, from, message, now)
		case *wire.RelayView:
			// With another server's view, that server would be a wallet's reporter under a second name.
			//safeguard:true separate-relay-has-one-view from == n.operator
			if from == n.operator && n.views.applyView(message, now) {
				n.onActivity()
			}
		}
	}
	n.sendOutput(&out, now)
	for _, ping := range pings {
		n.links[from].HandlePing(ping)
		n.mutex.Lock()
		n.pinged, n.pingedAt[from] = n.pinged.With(from), now
		n.mutex.Unlock()
	}
}

// findLinkedServers returns the servers with a recent ping.
func (n *Node) findLinkedServers(now time.Duration) quorum.Set {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for server := range n.pinged.Members() {
		if now-n.pingedAt[server] > wire.RelayTimeout {
			n.pinged = n.pinged.Without(server)
		}
	}
	return n.pinged
}

// Tick advances the repairs, and writes to the links. Calls must not overlap.
func (n *Node) Tick() {
	now := n.driver.Now()
	linked := n.findLinkedServers(now)
	if !linked.Has(n.operator) {
		n.views.dropView()
	}
	view := n.views.getView()
	n.isReady.Store(view.Serving.Has(n.operator) && (view.Serving&linked).Len() >= n.size.Quorum())
	var delays flowcontrol.Links
	for server := range linked.Members() {
		delays[server] = n.links[server].GetDelay()
		delays[server].Repair.Issuers &= linked
	}
	awaited := n.awaitNewProcesses(view, &delays, now)
	for server := range linked.Members() {
		//safeguard:replace separate-relay-awaits-its-link awaited => awaited & 0
		delays[server].Repair.Targets &^= awaited
	}
	var out gateway.Output
	n.gateway.SetSocketQueue(n.congestion.HasSocketQueue(now))
	summary := n.gateway.Tick(&out, &view.View, &delays, false, now)
	n.sendOutput(&out, now)
	if len(out.Orders)+len(out.Pushes) > 0 || summary.HeldCoins != [coin.MaxServers]uint32{} || summary.IsBacklogged ||
		awaited != 0 {
		n.onActivity()
	}

	status := wire.RelayStatus{ID: n.id, IsReady: n.isReady.Load()}
	hasChanged := status != n.sentStatus
	n.sentStatus = status
	for server := range n.size.All().Members() {
		n.links[server].Announce(summary.Load.Queueing, wire.RepairStatus{
			HeldCoins: summary.HeldCoins[server], IsBacklogged: summary.IsBacklogged,
			LaggingGroups: summary.LaggingGroups,
		}, wire.OverloadStatus{})
		// An unchanged status shares the write of the ping.
		if hasChanged || n.links[server].IsPingDue(now) {
			n.driver.SendPeer(server, n.encodeStatus(server, status, view, linked), hasChanged)
		}
		n.links[server].Tick(now)
	}
}

// awaitNewProcesses returns the servers whose links are probably about to come up. A restarted server dials its
// peers, but no relay. Meanwhile the gateway must not send the wallets to the servers that already reach it.
func (n *Node) awaitNewProcesses(
	view *operatorView, delays *flowcontrol.Links, now time.Duration,
) (awaited quorum.Set) {
	previous := n.unlinked
	n.unlinked = 0
	for server := range (view.Live & n.size.All()).Members() {
		if delays[server].Repair.Process == view.Processes[server] {
			continue
		}
		n.unlinked = n.unlinked.With(server)
		if !previous.Has(server) {
			n.unlinkedAt[server] = now
			if n.redial != nil {
				n.redial(server)
			}
		}
		if now-n.unlinkedAt[server] < wire.RelayLinkTime {
			awaited = awaited.With(server)
		}
	}
	return awaited
}

// encodeStatus returns the message of status for server, with the session key if that is the operator.
func (n *Node) encodeStatus(
	server coin.ServerIndex, status wire.RelayStatus, view *operatorView, linked quorum.Set,
) []byte {
	//safeguard:true separate-relay-key-goes-to-its-server
	if server == n.operator {
		status.SessionKey, status.ViewProcess, status.ViewVersion = n.key, view.process, view.version
		status.Linked, status.Subscribers = linked, uint32(n.gateway.GetCounts().Subscribers)
	}
	return wire.EncodePeerMessage(&status)
}

// Status is a Node's state at one moment. It holds no secret.
type Status struct {
	// IsReady means that the relay serves wallets: its server serves, and it has links to a quorum that does.
	IsReady bool
	Linked  quorum.Set
	Gateway gateway.Counts
	// Totals since the process started. A refused request was under an unknown or expired session,
	// or arrived while the relay was not ready.
	Polls, Collects, ForwardedFixes                             uint64
	RefusedRequests, MalformedRequests, MalformedServerMessages uint64
}

// GetStatus returns the current Status.
func (n *Node) GetStatus() Status {
	return Status{
		IsReady: n.isReady.Load(), Linked: n.findLinkedServers(n.driver.Now()), Gateway: n.gateway.GetCounts(),
		Polls: n.pollCount.Load(), Collects: n.collectCount.Load(), ForwardedFixes: n.fixCount.Load(),
		RefusedRequests: n.refusedCount.Load(), MalformedRequests: n.malformedCount.Load(),
		MalformedServerMessages: n.malformedMessageCount.Load(),
	}
}
