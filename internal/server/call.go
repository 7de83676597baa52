package server

import (
	"sync"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/wire"
)

// call is one wallet request that needs the Node's lock, and may wait for a query of the peers.
type call struct {
	route   relay.Route
	session channel.Session
	// request aliases parser.
	request wire.Request
	parser  wire.RequestParser
	reply   wire.Reply
	// ballots is the request's hashes and signatures, evaluated outside the lock.
	ballots []replica.Ballot
	// epoch is the epoch in which a scan began.
	epoch quorum.Epoch
	// hasQueried means that the peers' reports have been applied for this call.
	hasQueried bool
}

var callPool = sync.Pool{New: func() any { return new(call) }}

func recycleCall(c *call) {
	*c = call{parser: c.parser, ballots: c.ballots[:0]}
	callPool.Put(c)
}

// prepareCall moves the request of b to a call, and does its work that needs no lock. endTurn recycles the call once it is answered.
func (n *Node) prepareCall(b *requestBatch, route relay.Route, header *channel.Header, session *channel.Session) *call {
	c, _ := callPool.Get().(*call)
	c.route, c.session, c.request = route, *session, b.request
	c.parser, b.parser = b.parser, c.parser
	n.evaluateBallots(c)
	n.evaluateScan(c)
	if c.request.HandledSum != 0 && header.Kind == channel.KindKeyed {
		c.reply.CoveredStamp = n.grants.CoverBallot(header.KeyCoin, c.request.HandledSum, b.now)
	}
	return c
}

func (n *Node) dispatchCalls(calls []*call) {
	ids := make([]coin.ID, 0, 2*sliceSize)
	for _, c := range calls {
		for _, version := range c.request.Coins {
			ids = append(ids, version.Coin)
		}
	}
	n.store.Prefetch(ids)
	t := n.beginTurn()
	defer n.endTurn(t)
	for _, c := range calls {
		if n.phase == PhaseServing {
			n.dispatch(t, c)
		} else {
			n.refuse(t, c, wire.StatusRecovering)
		}
	}
}

// dispatch serves c, now or after a query of the peers.
func (n *Node) dispatch(t *turn, c *call) {
	if c.request.Op == wire.OpScan {
		n.serveScan(t, c)
	} else {
		n.serveVote(t, c)
	}
}
