package server

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// HandlePeerMessages handles messages that arrived on the authenticated link of
// peer from. It does not retain them. Repair traffic takes the Node's lock only to install ANs.
func (n *Node) HandlePeerMessages(from coin.ServerIndex, messages [][]byte) {
	if !n.others.Has(from) {
		return
	}
	b := n.newRequestBatch()
	var parsed []wire.PeerMessage
	var ping *wire.Ping
	for _, data := range messages {
		if wire.IsRelayed(data) {
			b.requests = n.relay.RouteBatch(b.requests, from, data)
			continue
		}
		message, err := wire.ParsePeerMessage(data)
		if err != nil {
			b.counters.MalformedPeerMessages++
			continue
		}
		switch message := message.(type) {
		case *wire.Ping:
			ping = message
		case *wire.TicketCheck:
			n.answerTicketCheck(from, message)
		case *wire.TicketCheckReply:
			decided, askedAt := n.target.HandleVerdicts(b.decided, from, message)
			if b.decided = decided; askedAt != 0 {
				n.observeLatency(from, b.now-askedAt)
			}
		default:
			parsed = append(parsed, message)
		}
	}
	n.handleStateMessages(from, parsed)
	n.finishRequestBatch(b)
	// The ping is handled last, so that its round trip includes the work that preceded it.
	if ping != nil {
		n.relay.HandlePing(from, ping)
	}
}

// answerTicketCheck answers only if the coins were read within one epoch of serving.
func (n *Node) answerTicketCheck(target coin.ServerIndex, check *wire.TicketCheck) {
	self, view := n.config.Self, n.view.Load()
	reply := n.issuer.ValidateTickets(check, view, n.config.Host.Now())
	if latest := n.view.Load(); !view.Serving.Has(self) || latest.Epoch != view.Epoch || latest.Processes[self] != view.Processes[self] {
		reply.Process = 0
	}
	n.config.Host.SendPeer(target, wire.EncodePeerMessage(reply), true)
}

// handleStateMessages handles the messages that need the Node's lock.
func (n *Node) handleStateMessages(from coin.ServerIndex, messages []wire.PeerMessage) {
	if len(messages) == 0 {
		return
	}
	t := n.beginTurn()
	for _, message := range messages {
		n.handlePeerMessage(t, from, message)
	}
	n.endTurn(t)
	// Hashing a block takes tens of microseconds, so each has its own turns.
	for _, message := range messages {
		switch message := message.(type) {
		case *wire.Compare:
			n.answerCompare(from, message)
		case *wire.CompareReply:
			n.handleCompareReply(from, message)
		}
	}
}

func (n *Node) handlePeerMessage(t *turn, from coin.ServerIndex, message wire.PeerMessage) {
	switch message := message.(type) {
	case *wire.Heartbeat:
		n.handleHeartbeat(t, from, message)
	case *wire.SetRead:
		n.answerSetRead(t, from, message)
	case *wire.SetReply:
		n.handleSetReply(t, from, message)
	case *wire.Query:
		n.answerQuery(t, from, message)
	case *wire.QueryReply:
		n.handleQueryReply(t, from, message)
	case *wire.Propose:
		n.answerPropose(t, from, message)
	case *wire.Endorse:
		n.handleEndorse(t, from, message)
	case *wire.Certify:
		n.handleCertify(message)
	case *wire.Diff:
		n.answerDiff(t, from, message)
	case *wire.DiffReply:
		n.handleDiffReply(t, message)
	case *wire.Abstain:
		n.handleAbstain(t, message)
	}
}
