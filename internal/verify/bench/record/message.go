package record

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/wire"
)

var eventPool = sync.Pool{New: func() any { return new(checker.Event) }}

// ObserveCoins takes the event base, with coins.
func (r *Recorder) ObserveCoins(base checker.Event, coins ...coin.Version) {
	e := newEvent(base, coins)
	r.Observe(e)
	eventPool.Put(e)
}

// ObserveRequest takes one transmission of request. base has the type, the wallet and the server.
func (r *Recorder) ObserveRequest(base checker.Event, request *wire.Request) {
	if r.file == nil && request.Op != wire.OpFix { // No rule reads the others.
		return
	}
	e := newRequestEvent(base, request)
	r.Observe(e)
	eventPool.Put(e)
}

// ObserveReply takes reply to request, which was first transmitted at sentAt. base is as for ObserveRequest.
func (r *Recorder) ObserveReply(base checker.Event, request *wire.Request, reply *wire.Reply, sentAt time.Duration) {
	e := newRequestEvent(base, request)
	e.SentAt, e.Status = checker.ToMicroseconds(sentAt), describeStatus(reply.Status)
	e.Epoch, e.Incarnations = checker.Digest(reply.Epoch), reply.Incarnations
	for _, report := range reply.Reports {
		e.Reports = append(e.Reports, DescribeReport(report))
	}
	for _, result := range reply.Results {
		e.Results = append(e.Results, result.String())
	}
	if request.Op == wire.OpTicket && slices.Contains(reply.Results, replica.ResultPass) {
		e.Tickets = append(e.Tickets, describeTicket(e.Server, reply.Ticket))
	}
	r.Observe(e)
	eventPool.Put(e)
}

// newEvent returns a copy of base whose lists reuse the memory of an earlier event.
func newEvent(base checker.Event, coins []coin.Version) *checker.Event {
	e, _ := eventPool.Get().(*checker.Event)
	base.Coins, base.Ballots, base.Tickets = e.Coins[:0], e.Ballots[:0], e.Tickets[:0]
	base.Reports, base.Results = append(e.Reports[:0], base.Reports...), append(e.Results[:0], base.Results...)
	*e = base
	for _, version := range coins {
		e.Coins = append(e.Coins, checker.Version{uint32(version.Coin), uint32(version.Generation)})
	}
	return e
}

func newRequestEvent(base checker.Event, request *wire.Request) *checker.Event {
	e := newEvent(base, request.Coins)
	e.Op = request.Op.String()
	for position := range request.Ballots {
		ballot := &request.Ballots[position]
		root := ballot.Path.ComputeRoot(request.Coins[position].Next(), coin.ServerIndex(e.Server), ballot.Number.DeriveToken())
		e.Ballots = append(e.Ballots, checker.Ballot{Round: uint32(ballot.Round), Tag: checker.Tag(coin.BuildTag(root, ballot.Memo))})
	}
	for _, ticket := range request.Tickets {
		e.Tickets = append(e.Tickets, describeTicket(int(ticket.Issuer), ticket))
	}
	if request.Op == wire.OpTicket {
		e.Target = int(request.Target)
	}
	return e
}

// DescribeReport converts report.
func DescribeReport(report quorum.Report) checker.Report {
	described := checker.Report{
		Generation: uint32(report.Record.Generation), Tag: checker.Tag(report.Record.Tag),
		Round: uint32(report.Round), HasNumber: report.HasNumber, IsFenced: report.Fenced,
	}
	if report.HasVote {
		described.Vote = checker.Tag(report.Vote)
	}
	return described
}

func describeStatus(status wire.Status) string {
	switch status {
	case wire.StatusOK:
		return "ok"
	case wire.StatusRecovering:
		return "recovering"
	default:
		return "busy"
	}
}

// describeTicket names a ticket by a hash of its MAC.
func describeTicket(issuer int, ticket wire.Ticket) checker.TicketName {
	digest := sha256.Sum256(ticket.MAC[:])
	return checker.TicketName{Issuer: issuer, ID: checker.Digest(binary.BigEndian.Uint64(digest[:]))}
}
