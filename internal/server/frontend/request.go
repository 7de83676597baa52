package frontend

import (
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/gateway"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/outbox"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/repair"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

const (
	// publicKeyRate and PublicKeyBurst limit HPKE opens, at about 90 µs each, to less than half a core.
	publicKeyRate  = 4000
	PublicKeyBurst = 400
	// maxPublicKeyBytes bounds the frames that wait for such an open.
	maxPublicKeyBytes = 8 << 20
	// sliceSize is how many requests are opened, served and sent together. Their cache misses overlap.
	sliceSize = outbox.MaxNonceCount
)

// requestBatch is one goroutine's scratch space while it serves requests without the writer lock.
type requestBatch struct {
	view *membership.View
	now  time.Duration

	inbound                        relay.Inbound
	publicKeyRequests, sealedFixes []route.Request
	headers                        [sliceSize]channel.Header
	ids                            []coin.ID
	parser                         wire.RequestParser
	request                        wire.Request
	results                        []replica.Result
	claims                         ticket.Claims
	shares                         channel.Shares
	sealer                         outbox.Sealer
	fixReplies                     wire.FixReplyEncoder
	plaintext                      []byte

	// copies holds the sealed fixes that wait for a verifier, and frames their bytes.
	copies []route.Request
	frames []byte

	calls          []*step.Call
	fixes, decided []*repair.Fix
	repairs        gateway.Output
	counters       Counters
}

var requestBatchPool = sync.Pool{New: func() any { return new(requestBatch) }}

func (f *Frontend) newRequestBatch() *requestBatch {
	b, _ := requestBatchPool.Get().(*requestBatch)
	b.view, b.now = f.config.Members.GetView(), f.config.Network.Now()
	return b
}

// finishRequestBatch serves the requests of b, then recycles it.
func (f *Frontend) finishRequestBatch(b *requestBatch) {
	b.inbound.Requests = slices.DeleteFunc(b.inbound.Requests, func(request route.Request) bool {
		isFix := request.Route.Kind == route.PeerRepair || channel.IsTicketKeyed(request.Frame)
		if isFix {
			b.sealedFixes = append(b.sealedFixes, request)
		}
		return isFix
	})
	f.serveSlices(b, b.inbound.Requests)
	for fixes := range slices.Chunk(b.sealedFixes, fixesPerTask) {
		f.queueSealedFixes(b, fixes)
	}
	if len(b.publicKeyRequests) > 0 {
		f.queuePublicKeyRequests(b)
	}
	if len(b.fixes) > 0 {
		f.submitFixes(slices.Clone(b.fixes))
	}
	f.sendRepairOutput(b)
	if b.counters != (Counters{}) {
		f.mutex.Lock()
		f.counters.add(&b.counters)
		f.mutex.Unlock()
	}
	b.inbound.Requests, b.publicKeyRequests, b.fixes = fifo.Truncate(b.inbound.Requests), fifo.Truncate(b.publicKeyRequests), fifo.Truncate(b.fixes)
	b.sealedFixes, b.counters = fifo.Truncate(b.sealedFixes), Counters{}
	b.sealer.DropNonces()
	requestBatchPool.Put(b)
}

func (f *Frontend) serveSlices(b *requestBatch, requests []route.Request) {
	for slice := range slices.Chunk(requests, sliceSize) {
		f.serveKeyedRequests(b, slice)
		f.sendOutput(b)
	}
}

// sendOutput dispatches the calls of b under the writer lock, and sends the replies that needed none.
func (f *Frontend) sendOutput(b *requestBatch) {
	if len(b.calls) > 0 {
		f.config.Writer.ServeCalls(b.calls)
		b.calls = fifo.Truncate(b.calls)
	}
	f.config.Outbox.SubmitReplies(f.config.Store.Position(), &b.sealer)
}

func (f *Frontend) serveKeyedRequests(b *requestBatch, requests []route.Request) {
	b.view, b.now, b.ids = f.config.Members.GetView(), f.config.Network.Now(), b.ids[:0]
	for index := range requests {
		if b.headers[index], _ = channel.ParseHeader(requests[index].Frame); b.headers[index].Kind == channel.KindKeyed {
			b.ids = append(b.ids, b.headers[index].KeyCoin)
		}
	}
	f.config.Store.Prefetch(b.ids)
	b.sealer.Expect(f.config.Random, len(requests))
	for index := range requests {
		request, header := &requests[index], &b.headers[index]
		var session channel.Session
		var plaintext []byte
		err := channel.ErrUnauthenticated
		switch header.Kind {
		case channel.KindKeyed:
			if header.IsBound && !f.bindings.Contains(request.Frame) {
				b.publicKeyRequests = append(b.publicKeyRequests, *request)
				continue
			}
			session, plaintext, err = f.openKeyedRequest(b, request, header)
		case channel.KindTicketKeyed:
			if f.config.Target.DeriveShares(&b.shares, header, b.view) {
				session, plaintext, err = channel.OpenTicketKeyedRequest(b.plaintext[:0], request.Frame, &b.shares)
			}
		case channel.KindPublicKey:
			if !header.IsBound || !f.bindings.Contains(request.Frame) {
				if request.Route.Kind == route.PeerRepair && len(request.Frame) >= minLargeFixSize {
					f.servePublicKeyRequest(b, request)
					continue
				}
				b.publicKeyRequests = append(b.publicKeyRequests, *request)
				continue
			}
			session, plaintext, err = f.bindings.OpenCoinlessRequest(b.plaintext[:0], request.Frame, f.config.ChannelKey)
			if err != nil {
				b.rejectMalformed(request, header)
				continue
			}
		default:
			b.counters.MalformedRequests++
			continue
		}
		if err != nil {
			b.rejectUnknownKey(request, header)
			continue
		}
		b.plaintext = plaintext
		f.serveRequest(b, request, header, &session, plaintext)
	}
}

// openKeyedRequest opens request under the AN of its key coin's record or vote.
func (f *Frontend) openKeyedRequest(b *requestBatch, request *route.Request, header *channel.Header) (session channel.Session, plaintext []byte, err error) {
	state, err := f.config.Store.Get(header.KeyCoin), channel.ErrUnauthenticated
	if state.HasNumber {
		session, plaintext, err = f.bindings.OpenRequest(b.plaintext[:0], request.Frame, state.Number, f.config.ChannelKey)
	}
	//safeguard:replace absent-an-opens-no-request && exists => && (exists || state.HasVote)
	if number, exists := state.GetVoteNumber(); err != nil && exists {
		session, plaintext, err = f.bindings.OpenRequest(b.plaintext[:0], request.Frame, number, f.config.ChannelKey)
	}
	return session, plaintext, err
}

func (b *requestBatch) rejectUnknownKey(request *route.Request, header *channel.Header) {
	b.counters.UnknownKeyFrames++
	b.sealer.AddFrame(&request.Route, channel.BuildUnknownKeyFrame(*header))
}

// queuePublicKeyRequests has a worker serve those of b that publicKeyRate allows.
func (f *Frontend) queuePublicKeyRequests(b *requestBatch) {
	f.mutex.Lock()
	f.publicKeyBudget.Refill(f.config.Network.Now(), publicKeyRate, PublicKeyBurst)
	allowedCount := f.publicKeyBudget.Take(len(b.publicKeyRequests))
	f.mutex.Unlock()
	if b.counters.RateLimitedFrames += uint64(len(b.publicKeyRequests) - allowedCount); allowedCount == 0 {
		return
	}
	f.queueRequests(b, &f.publicKeyQueue, b.publicKeyRequests[:allowedCount], func(queued *requestBatch, requests []route.Request) {
		queued.sealer.Expect(f.config.Random, len(requests))
		for index := range requests {
			f.servePublicKeyRequest(queued, &requests[index])
			f.sendOutput(queued)
		}
	})
}

// servePublicKeyRequest serves a request under the public key, or the first under a channel.Binding.
func (f *Frontend) servePublicKeyRequest(b *requestBatch, request *route.Request) {
	b.view, b.now = f.config.Members.GetView(), f.config.Network.Now()
	header, _ := channel.ParseHeader(request.Frame)
	if header.Kind == channel.KindKeyed {
		if session, plaintext, err := f.openKeyedRequest(b, request, &header); err == nil {
			f.serveRequest(b, request, &header, &session, plaintext)
		} else {
			b.rejectUnknownKey(request, &header)
		}
		return
	}
	session, plaintext, err := channel.OpenPublicKeyRequest(request.Frame, f.config.ChannelKey)
	if header.IsBound {
		session, plaintext, err = f.bindings.OpenCoinlessRequest(nil, request.Frame, f.config.ChannelKey)
	}
	if err != nil {
		b.rejectMalformed(request, &header)
		return
	}
	f.serveRequest(b, request, &header, &session, plaintext)
}

// rejectMalformed counts request. It answers only a pulled fix, which uses its relay's allowance until then.
func (b *requestBatch) rejectMalformed(request *route.Request, header *channel.Header) {
	//safeguard:false relay-malformed-fix-answered
	if b.counters.MalformedRequests++; request.Route.Kind == route.PeerRepair {
		b.sealer.AddFrame(&request.Route, channel.BuildUnknownKeyFrame(*header))
	}
}

// serveRequest answers a poll or a request for a ticket, queues a fix, and makes a call of anything else.
func (f *Frontend) serveRequest(b *requestBatch, origin *route.Request, header *channel.Header, session *channel.Session, plaintext []byte) {
	request := &b.request
	err := b.parser.ParseInto(request, plaintext)
	if errors.Is(err, wire.ErrUnknownKind) {
		b.sealer.AddReply(&origin.Route, session, &wire.Reply{Op: request.Op, Status: wire.StatusUnsupported})
		return
	}
	// A relay knows the wallet's transport, and limits the reply to a check itself.
	needsStream := request.Op.NeedsStream(header.Kind == channel.KindKeyed || origin.Route.IsRelayed())
	//safeguard:false ticket-key-opens-only-fix KindTicketKeyed && request
	if err != nil || (request.Op == wire.OpTicket || request.Op == wire.OpCollect) && !f.others.Has(request.Target) ||
		request.Op == wire.OpCollect && origin.Route.IsRelayed() || needsStream && origin.Route.Endpoint.Stream == 0 ||
		header.Kind == channel.KindTicketKeyed && request.Op != wire.OpFix || origin.Route.Kind == route.PeerRepair && request.Op != wire.OpFix {
		b.rejectMalformed(origin, header)
		return
	}
	if request.Op == wire.OpFix {
		f.serveFix(b, &origin.Route, session)
		return
	}
	reply := f.buildReply(request.Op, b.view, b.now)
	sender := route.Origin{Route: origin.Route, Session: *session, KeyCoin: header.KeyCoin, IsKeyed: header.Kind == channel.KindKeyed, Size: len(origin.Frame)}
	switch {
	case !b.view.Serving.Has(f.config.Self):
		reply.Status = wire.StatusRecovering
	case f.config.Outbox.IsFull():
		reply.Status = wire.StatusBusy
	case request.Op == wire.OpVote && !request.IsAdmitted && reply.Load.NeedsAdmission:
		if reply.Status = wire.StatusBusy; !f.answersRefusal(request, reply.Stamp) {
			b.counters.BusyReplies++
			return
		}
	case request.Op == wire.OpAdmit:
		reply.AdmissionDelay = f.gate.Admit(request.IsAdmitted, b.now)
	case request.Op == wire.OpFreeIDs:
		reply.IDRuns = f.freeIDs.ListRuns(f.config.Store, request.FreeIDs)
	case request.Op == wire.OpPoll:
		reply.Notice = f.servePoll(b, &sender)
	case request.Op == wire.OpCollect:
		f.serveCollect(b, &sender, header.Nonce)
		b.counters.Requests[request.Op]++
		return
	case request.Op == wire.OpTicket:
		reply.Results = b.results[:0]
		if f.config.Issuer.IssueTicket(request, &reply, b.view.Epoch, &b.claims, b.now) {
			b.counters.TicketsIssued++
		}
		b.results = reply.Results
	default:
		b.calls = append(b.calls, f.prepareCall(b, origin.Route, header, session))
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
	if request.Op != wire.OpPoll || !request.Poll.IsKeepalive || reply.Notice != nil {
		b.sealer.AddReply(&origin.Route, session, &reply)
	}
}

// buildReply returns a reply without a body.
func (f *Frontend) buildReply(op wire.Op, view *membership.View, now time.Duration) wire.Reply {
	return wire.Reply{
		Op: op, Epoch: view.Epoch, Incarnations: view.Incarnations[f.config.Self], Stamp: f.config.Members.Clock.GetStamp(now),
		Load: f.gate.GetLoad(), FleetSequence: view.FleetSequence,
	}
}

// prepareCall moves the request of b to a Call, and does its work that needs no lock.
func (f *Frontend) prepareCall(b *requestBatch, path route.Route, header *channel.Header, session *channel.Session) *step.Call {
	c := step.NewCall()
	c.Route, c.Session, c.Request = path, *session, b.request
	c.Parser, b.parser = b.parser, c.Parser
	c.Reply.Load = f.gate.GetLoad()
	f.config.Writer.PrepareCall(c)
	if c.Request.HandledSum != 0 && header.Kind == channel.KindKeyed {
		c.Reply.CoveredStamp = f.config.Gateway.CoverBallot(header.KeyCoin, c.Request.Coins, c.Request.HandledSum, b.now)
	}
	return c
}
