package record

import (
	"hash/maphash"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/wire"
)

// Event builds a checker.Event from the product's messages. It retains nothing of them.
type Event struct {
	event checker.Event
	// ballots holds those of the request, whose tags complete computes.
	ballots []wire.Ballot
}

// reset makes e a copy of base whose lists reuse the memory of e.
func (e *Event) reset(base *checker.Event, now time.Duration) {
	old := &e.event
	base.Time, base.Coins, base.Ballots, base.Tickets = checker.ToMicroseconds(now), old.Coins[:0], old.Ballots[:0], old.Tickets[:0]
	base.Reports, base.Results = append(old.Reports[:0], base.Reports...), append(old.Results[:0], base.Results...)
	e.event, e.ballots = *base, e.ballots[:0]
}

// AddCoins appends to the event's coins.
func (e *Event) AddCoins(coins ...coin.Version) {
	for _, version := range coins {
		e.event.Coins = append(e.event.Coins, checker.Version{uint32(version.Coin), uint32(version.Generation)})
	}
}

// SetRequest sets the fields that describe request.
func (e *Event) SetRequest(request *wire.Request) {
	e.AddCoins(request.Coins...)
	e.event.Op, e.ballots = request.Op.String(), append(e.ballots, request.Ballots...)
	e.addTickets(request.Tickets...)
	if request.Op == wire.OpTicket {
		e.event.Target = int(request.Target)
	}
}

// SetReply sets the fields that describe reply to request, which was first transmitted at sentAt.
func (e *Event) SetReply(request *wire.Request, reply *wire.Reply, sentAt time.Duration) {
	e.SetRequest(request)
	event := &e.event
	event.SentAt, event.Status = checker.ToMicroseconds(sentAt), describeStatus(reply.Status)
	event.Epoch, event.Incarnations = checker.Digest(reply.Epoch), reply.Incarnations
	for _, report := range reply.Reports {
		event.Reports = append(event.Reports, DescribeReport(report))
	}
	for _, result := range reply.Results {
		event.Results = append(event.Results, result.String())
	}
	if request.Op == wire.OpTicket && slices.Contains(reply.Results, replica.ResultPass) {
		e.addTickets(wire.Ticket{Issuer: coin.ServerIndex(event.Server), MAC: reply.Ticket.MAC})
	}
}

// SetTickets sets the fields of a tickets event. tickets has one or more, which omit the same coins.
func (e *Event) SetTickets(target coin.ServerIndex, coins []coin.Version, epoch quorum.Epoch, tickets []wire.Ticket, requestedAt time.Duration) {
	e.event.Target, e.event.Epoch, e.event.SentAt = int(target), checker.Digest(epoch), checker.ToMicroseconds(requestedAt)
	for index := range wire.ListCovered(len(coins), tickets[0].Omitted) {
		e.AddCoins(coins[index])
	}
	e.addTickets(tickets...)
}

// ticketNameSeed keys the hash of its MAC by which a ticket is named.
var ticketNameSeed = maphash.MakeSeed()

func (e *Event) addTickets(tickets ...wire.Ticket) {
	for _, ticket := range tickets {
		e.event.Tickets = append(e.event.Tickets, checker.TicketName{Issuer: int(ticket.Issuer), ID: checker.Digest(maphash.Bytes(ticketNameSeed, ticket.MAC[:]))})
	}
}

// complete computes the tags of the ballots and returns the event.
func (e *Event) complete() *checker.Event {
	event := &e.event
	for position := range e.ballots {
		ballot, spent := &e.ballots[position], event.Coins[position]
		next := coin.Version{Coin: coin.ID(spent[0]), Generation: coin.Generation(spent[1])}.Next()
		root := ballot.Path.ComputeRoot(next, coin.ServerIndex(event.Server), ballot.Number.DeriveToken())
		event.Ballots = append(event.Ballots, checker.Ballot{Round: uint32(ballot.Round), Tag: checker.Tag(coin.BuildTag(root, ballot.Memo))})
	}
	return event
}

// DescribeReport converts report.
func DescribeReport(report quorum.Report) checker.Report {
	described := checker.Report{
		Generation: uint32(report.Record.Generation), Tag: checker.Tag(report.Record.Tag),
		Round: uint32(report.VoteRound), HasNumber: report.HasNumber, IsFenced: report.Fenced,
	}
	if report.HasVote {
		described.Vote, described.VoteLacksNumber = checker.Tag(report.Vote), !report.HasVoteNumber
		described.HasLock, described.LockRound = report.HasLock, uint32(report.LockRound)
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
