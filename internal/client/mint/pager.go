package mint

import (
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// retryDelay precedes the repetition of a request whose replies decided no ID.
const retryDelay = 200 * time.Millisecond

// pager asks every server for its free IDs, one page at a time.
type pager struct {
	*engine.Operation
	caller *rpc.Caller
	// next is the lowest ID that no page has decided.
	next       uint64
	page       *rpc.Exchange
	retryTimer *engine.Timer
}

// stopPages ends the requests of p.
func (p *pager) stopPages() {
	p.page.Close()
	p.retryTimer.Stop()
}

// startPage asks for count free IDs from p.next on. From quorumSize replies
// on it calls decide, which advances p.next. After the page it calls then.
func (p *pager) startPage(count, quorumSize int, decide func(coverage), then func()) {
	e, start := p.caller.Engine, p.next
	request := &wire.Request{Op: wire.OpFreeIDs}
	request.FreeIDs = wire.FreeIDsRequest{Start: coin.ID(start), Count: uint32(count)}
	var replies coverage
	page := &rpc.Exchange{Caller: p.caller}
	page.OnReply = func(_ *rpc.Call, reply *wire.Reply) {
		replies.addReply(start, reply.IDRuns)
		if len(replies) < quorumSize {
			return
		}
		decide(replies)
		switch {
		case len(replies) == quorumSize:
			page.EndAfter(page.Timeout) // One short reply may be all that limits the page.
		case p.next > start:
			page.End()
		}
	}
	page.OnEnd = func() {
		page.Close()
		if p.next > start {
			then()
		} else {
			p.retryTimer = e.StartTimer(retryDelay, then)
		}
	}
	for server := range e.Size.All().Members() {
		page.Add(server, request)
	}
	p.page = page
	page.Start(rpc.Path{})
}
