package server

import (
	"sync"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/repair"
	"example.com/lodestone/internal/wire"
)

const (
	// publicKeyRate and publicKeyBurst limit HPKE opens, at about 90 µs each, to less than half a core.
	publicKeyRate  = 4000
	publicKeyBurst = 400
	// sliceSize is how many requests are opened, served and sent together. Their cache misses overlap.
	sliceSize = 32
)

// frontendState is what the goroutines that open requests share.
type frontendState struct {
	mutex           sync.Mutex
	publicKeyBudget tokenBucket
	counters        FrontendCounters
}

// requestBatch is one goroutine's scratch space while it serves requests without the Node's lock.
type requestBatch struct {
	view *membership.View
	now  time.Duration

	requests, publicKeyRequests []relay.Request
	headers                     [sliceSize]channel.Header
	ids                         []coin.ID
	parser                      wire.RequestParser
	request                     wire.Request
	results                     []replica.Result
	claims                      ticket.Claims
	shares                      channel.Shares
	sealer                      replySealer
	plaintext                   []byte

	calls          []*call
	fixes, decided []*repair.Fix
	pushes         []flowcontrol.Push
	counters       FrontendCounters
}

var requestBatchPool = sync.Pool{New: func() any { return new(requestBatch) }}

func (n *Node) newRequestBatch() *requestBatch {
	b, _ := requestBatchPool.Get().(*requestBatch)
	b.view, b.now, b.sealer.random = n.view.Load(), n.config.Host.Now(), n.random
	return b
}

// finishRequestBatch serves the requests of b, then recycles it. Public-key requests go last, since each delays the rest.
func (n *Node) finishRequestBatch(b *requestBatch) {
	for start := 0; start < len(b.requests); start += sliceSize {
		n.serveKeyedRequests(b, b.requests[start:min(start+sliceSize, len(b.requests))])
		n.sendOutput(b)
	}
	for index := range b.publicKeyRequests {
		n.servePublicKeyRequest(b, &b.publicKeyRequests[index])
		n.sendOutput(b)
	}
	if len(b.fixes) > 0 {
		b.decided = n.target.Submit(b.decided, b.fixes, n.config.Host.Now())
	}
	n.applyFixes(b)
	if b.counters != (FrontendCounters{}) {
		n.frontend.mutex.Lock()
		n.frontend.counters.add(&b.counters)
		n.frontend.mutex.Unlock()
	}
	b.requests, b.publicKeyRequests, b.fixes = truncate(b.requests), truncate(b.publicKeyRequests), truncate(b.fixes)
	b.counters, b.sealer.unusedNonces = FrontendCounters{}, nil
	requestBatchPool.Put(b)
}

// HandlePackets serves or relays the frames of packets, which it does not retain.
func (n *Node) HandlePackets(packets []wire.Packet) {
	b := n.newRequestBatch()
	b.requests = n.relay.RoutePackets(b.requests, packets, b.view.Live)
	n.finishRequestBatch(b)
}

// sendOutput dispatches the calls of b under the Node's lock, and sends the replies that needed none.
func (n *Node) sendOutput(b *requestBatch) {
	if len(b.calls) > 0 {
		n.dispatchCalls(b.calls)
		b.calls = truncate(b.calls)
	}
	n.outbox.submitReplies(n.store.Position(), &b.sealer)
}

func (n *Node) serveKeyedRequests(b *requestBatch, requests []relay.Request) {
	b.view, b.now, b.ids = n.view.Load(), n.config.Host.Now(), b.ids[:0]
	for index := range requests {
		if b.headers[index], _ = channel.ParseHeader(requests[index].Frame); b.headers[index].Kind == channel.KindKeyed {
			b.ids = append(b.ids, b.headers[index].KeyCoin)
		}
	}
	n.store.Prefetch(b.ids)
	b.sealer.expectedCount = len(requests)
	for index := range requests {
		request, header := &requests[index], &b.headers[index]
		var session channel.Session
		var plaintext []byte
		err := channel.ErrUnauthenticated
		switch header.Kind {
		case channel.KindKeyed:
			// A frame opens under the record's AN or the vote's.
			state := n.store.Get(header.KeyCoin)
			if state.HasNumber {
				session, plaintext, err = channel.OpenKeyedRequest(b.plaintext[:0], request.Frame, state.Number)
			}
			if err != nil && state.HasVote {
				session, plaintext, err = channel.OpenKeyedRequest(b.plaintext[:0], request.Frame, state.VoteNumber)
			}
		case channel.KindTicketKeyed:
			if n.target.DeriveShares(&b.shares, header, b.view) {
				session, plaintext, err = channel.OpenTicketKeyedRequest(b.plaintext[:0], request.Frame, &b.shares)
			}
		case channel.KindPublicKey:
			b.publicKeyRequests = append(b.publicKeyRequests, *request)
			continue
		default:
			b.counters.MalformedRequests++
			continue
		}
		if err != nil {
			b.counters.UnknownKeyFrames++
			b.sealer.immediate = append(b.sealer.immediate, relay.Reply{Route: request.Route, Frame: channel.BuildUnknownKeyFrame(*header)})
			continue
		}
		b.plaintext = plaintext
		n.serveRequest(b, request, header, &session, plaintext)
	}
}

func (n *Node) servePublicKeyRequest(b *requestBatch, request *relay.Request) {
	b.view, b.now = n.view.Load(), n.config.Host.Now()
	n.frontend.mutex.Lock()
	n.frontend.publicKeyBudget.refill(b.now, publicKeyRate, publicKeyBurst)
	isAllowed := n.frontend.publicKeyBudget.take()
	n.frontend.mutex.Unlock()
	if !isAllowed {
		b.counters.RateLimitedFrames++
		return
	}
	session, plaintext, err := channel.OpenPublicKeyRequest(request.Frame, n.config.ChannelKey)
	if err != nil {
		b.counters.MalformedRequests++
		return
	}
	n.serveRequest(b, request, &channel.Header{Kind: channel.KindPublicKey}, &session, plaintext)
}

// serveRequest answers a poll or a request for a ticket, queues a fix, and makes a call of anything else.
func (n *Node) serveRequest(b *requestBatch, origin *relay.Request, header *channel.Header, session *channel.Session, plaintext []byte) {
	var err error
	b.request, err = b.parser.Parse(plaintext)
	request := &b.request
	// A relay knows the wallet's transport, and limits the reply to a check itself.
	needsStream := request.Op.NeedsStream(header.Kind == channel.KindKeyed || origin.Route.IsRelayed())
	if err != nil || request.Op == wire.OpTicket && !n.others.Has(request.Target) || needsStream && origin.Route.Endpoint.Stream == 0 ||
		header.Kind == channel.KindTicketKeyed && request.Op != wire.OpFix {
		b.counters.MalformedRequests++
		return
	}
	reply := n.buildReply(request.Op, b.view, b.now)
	switch {
	case !b.view.Serving.Has(n.config.Self):
		reply.Status = wire.StatusRecovering
	case n.outbox.isFull():
		reply.Status = wire.StatusBusy
	case request.Op == wire.OpPoll:
		reply.Notice = n.grants.HandlePoll(request.Poll, &flowcontrol.PollOrigin{
			Route: origin.Route, Session: *session, KeyCoin: header.KeyCoin, IsKeyed: header.Kind == channel.KindKeyed, Size: len(origin.Frame),
		}, b.view, b.now)
	case request.Op == wire.OpTicket:
		reply.Results = b.results[:0]
		if n.issuer.IssueTicket(request, &reply, b.view.Epoch, &b.claims, b.now) {
			b.counters.TicketsIssued++
		}
		b.results = reply.Results
	case request.Op == wire.OpFix:
		fix := n.target.VerifyFix(request, b.view, &b.claims)
		if fix == nil {
			reply.Status = wire.StatusBusy
			break
		}
		fix.Route, fix.Session, b.fixes = origin.Route, *session, append(b.fixes, fix)
		b.counters.Requests[request.Op]++
		return
	default:
		b.calls = append(b.calls, n.prepareCall(b, origin.Route, header, session))
		b.counters.Requests[request.Op]++
		return
	}
	switch reply.Status {
	case wire.StatusOK:
		b.counters.Requests[request.Op]++
	case wire.StatusBusy:
		b.counters.BusyReplies++
	default:
	}
	if request.Op != wire.OpPoll || !request.Poll.IsKeepalive {
		b.sealer.addReply(&origin.Route, session, &reply)
	}
}

// buildReply returns a reply without a body.
func (n *Node) buildReply(op wire.Op, view *membership.View, now time.Duration) wire.Reply {
	return wire.Reply{Op: op, Epoch: view.Epoch, Incarnations: view.Incarnations[n.config.Self], Stamp: n.clock.GetStamp(now)}
}

// pushGrants sends the grants that flow control allows now.
func (n *Node) pushGrants(b *requestBatch) {
	b.pushes = n.grants.Tick(b.pushes, b.view, n.relay.GetDelays(), b.now)
	b.sealer.expectedCount = len(b.pushes)
	for index := range b.pushes {
		push, reply := &b.pushes[index], n.buildReply(wire.OpPoll, b.view, b.now)
		reply.Notice = &push.Notice
		b.sealer.addReply(&push.Route, &push.Session, &reply)
	}
	b.pushes = truncate(b.pushes)
	n.sendOutput(b)
}
