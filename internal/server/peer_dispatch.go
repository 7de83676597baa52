package server

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// HandlePeerMessages handles messages that arrived on the authenticated link of
// peer from. It does not retain them.
func (n *Node) HandlePeerMessages(from coin.ServerIndex, messages [][]byte) {
	if !n.others.Has(from) {
		return
	}
	calls := make([]*call, 0, maxPacketFrames)
	relayedReplies := make([]output, 0, maxPacketFrames)
	var parsed []wire.PeerMessage
	var decided []decidedFix
	malformedCount := 0
	for _, data := range messages {
		if relayed, isRelayed := wire.ParseRelayed(data); isRelayed {
			origin := route{kind: routeRelay, peer: from, group: relayed.Group, client: relayed.Client}
			if relayed.IsReply {
				origin.kind = routeGroup
				relayedReplies = append(relayedReplies, output{route: origin, server: from, data: relayed.Frame})
			} else {
				calls = appendCall(calls, origin, relayed.Frame)
			}
			continue
		}
		message, err := wire.ParsePeerMessage(data)
		switch verdicts, isVerdicts := message.(*wire.TicketCheckReply); {
		case err != nil:
			malformedCount++
		case isVerdicts:
			decided = n.countVerdicts(decided, from, verdicts)
		default:
			parsed = append(parsed, message)
		}
	}
	n.relayWindow.release(from, len(relayedReplies))
	n.outbox.deliver(relayedReplies)

	if len(parsed)+len(decided)+malformedCount > 0 {
		t := n.beginTurn()
		n.counters.MalformedMessages += uint64(malformedCount)
		for _, message := range parsed {
			n.handlePeerMessage(t, from, message)
		}
		n.finishFixes(t, decided)
		n.endTurn(t)
	}
	// Hashing a block takes tens of microseconds, so each has its own turns.
	for _, message := range parsed {
		switch message := message.(type) {
		case *wire.Compare:
			n.answerCompare(from, message)
		case *wire.CompareReply:
			n.handleCompareReply(from, message)
		}
	}
	n.serveCalls(calls)
}

func (n *Node) handlePeerMessage(t *turn, from coin.ServerIndex, message wire.PeerMessage) {
	switch message := message.(type) {
	case *wire.Heartbeat:
		n.handleHeartbeat(t, from, message)
	case *wire.Ping:
		n.handlePing(t, from, message)
	case *wire.SetRead:
		n.answerSetRead(t, from, message)
	case *wire.SetReply:
		n.handleSetReply(t, from, message)
	case *wire.Query:
		n.answerQuery(t, from, message)
	case *wire.QueryReply:
		n.handleQueryReply(t, from, message)
	case *wire.TicketCheck:
		n.answerTicketCheck(t, from, message)
	case *wire.Propose:
		n.answerPropose(t, from, message)
	case *wire.Endorse:
		n.handleEndorse(t, from, message)
	case *wire.Certify:
		n.handleCertify(t, message)
	case *wire.Diff:
		n.answerDiff(t, from, message)
	case *wire.DiffReply:
		n.handleDiffReply(t, message)
	case *wire.Abstain:
		n.handleAbstain(t, message)
	case *wire.FractureList:
		n.handleFractureList(t, message)
	}
}
