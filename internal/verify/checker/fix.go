package checker

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// evidenceLifetime bounds the tickets and fixes that a Wallet remembers. A fix
// with a ticket that is older has a ticket that the record does not show.
const evidenceLifetime = 10 * time.Minute

// issuedTicket is a ticket as the wallet received it. It was issued no later than receivedAt.
type issuedTicket struct {
	issuer, target coin.ServerIndex
	mac            [8]byte
	receivedAt     time.Duration
	coins          []coin.Version
	results        []replica.Result
}

// sentFix is the first transmission of an OpFix request.
type sentFix struct {
	request *wire.Request
	target  coin.ServerIndex
	sentAt  time.Duration
	// oldestTicketAt is when the wallet received the oldest ticket of the request.
	oldestTicketAt time.Duration
	// forbiddenBy holds, per coin, the rule that forbids the fix, or "".
	forbiddenBy []Rule
}

func findVersion(coins []coin.Version, version coin.Version) (int, bool) {
	position, isFound := slices.BinarySearchFunc(coins, version.Coin, func(v coin.Version, id coin.ID) int { return int(v.Coin) - int(id) })
	return position, isFound && coins[position] == version
}

func (w *Wallet) observeTicket(e exchange, request *wire.Request, reply *wire.Reply) {
	if !slices.Contains(reply.Results, replica.ResultPass) {
		return
	}
	if w.tickets == nil {
		w.tickets = make([]issuedTicket, 0, majority+3)
	}
	for len(w.tickets) > 0 && e.receivedAt-w.tickets[0].receivedAt > evidenceLifetime {
		w.tickets = w.tickets[1:]
	}
	w.tickets = append(w.tickets, issuedTicket{e.server, request.Target, reply.Ticket.MAC, e.receivedAt, request.Coins, reply.Results})
}

// observeFixRequest decides, as of the earliest moment at which the target can
// accept the fix, whether it may.
func (w *Wallet) observeFixRequest(target coin.ServerIndex, request *wire.Request) {
	c, now := w.checker, w.checker.config.Now()
	w.fixes = slices.DeleteFunc(w.fixes, func(fix sentFix) bool { return now-fix.sentAt > evidenceLifetime })
	if slices.ContainsFunc(w.fixes, func(fix sentFix) bool { return fix.request == request && fix.target == target }) {
		return
	}
	fix := sentFix{request, target, now, now, make([]Rule, len(request.Coins))}
	presented := make([]*issuedTicket, 0, serverCount)
	for index := range w.tickets {
		issued := &w.tickets[index]
		if issued.target == target && slices.ContainsFunc(request.Tickets, func(t wire.Ticket) bool { return t.Issuer == issued.issuer && t.MAC == issued.mac }) {
			presented = append(presented, issued)
			fix.oldestTicketAt = min(fix.oldestTicketAt, issued.receivedAt)
		}
	}
	for position, version := range request.Coins {
		fix.forbiddenBy[position] = checkTickets(presented, version, now)
		c.updateCoin(c.config.Coins.GetCoinIndex(version.Coin), func(state *coinState) {
			state.isTouched = true
			if version.Generation == state.generation {
				state.isFixSent = true
			} else if version.Generation < state.generation {
				fix.forbiddenBy[position] = RuleFixForEarlierOwner
			}
		})
	}
	w.fixes = append(w.fixes, fix)
}

func checkTickets(tickets []*issuedTicket, version coin.Version, now time.Duration) Rule {
	var issuers, unexpiredIssuers ServerSet
	for _, issued := range tickets {
		if position, isFound := findVersion(issued.coins, version); isFound && issued.results[position] == replica.ResultPass {
			issuers |= newServerSet(issued.issuer)
			if now-issued.receivedAt <= ticketLifetime {
				unexpiredIssuers |= newServerSet(issued.issuer)
			}
		}
	}
	switch {
	case issuers.count() < majority:
		return RuleFixWithoutTickets
	case unexpiredIssuers.count() < majority:
		return RuleFixWithOldTickets
	}
	return ""
}

// observeFixReply accepts a passing coin if any fix for it was allowed, because
// a repeated fix is a success.
func (w *Wallet) observeFixReply(e exchange, request *wire.Request, reply *wire.Reply) {
	isComplete := true
	for position, version := range request.Coins {
		if reply.Results[position] != replica.ResultPass {
			isComplete = false
			continue
		}
		forbiddenBy, oldestTicketAt := RuleFixWithoutTickets, e.receivedAt
		for _, fix := range w.fixes {
			// An allowed fix is dated by its own tickets, not by those of an earlier attempt.
			fixPosition, isFound := findVersion(fix.request.Coins, version)
			if isFound && fix.target == e.server && (forbiddenBy != "" || fix.request == request && fix.forbiddenBy[fixPosition] == "") {
				forbiddenBy, oldestTicketAt = fix.forbiddenBy[fixPosition], fix.oldestTicketAt
			}
		}
		if forbiddenBy != "" {
			w.checker.AddViolation(forbiddenBy, "server %d accepted a fix with %d tickets for generation %d of coin %d from wallet %d",
				e.server, len(request.Tickets), version.Generation, version.Coin, w.index)
		} else if e.receivedAt-oldestTicketAt > ticketLifetime {
			w.checker.lateFixCount.Add(1)
		}
	}
	if !isComplete {
		return
	}
	w.fixes = slices.DeleteFunc(w.fixes, func(fix sentFix) bool { return fix.request == request && fix.target == e.server })
	w.tickets = slices.DeleteFunc(w.tickets, func(t issuedTicket) bool { return t.target == e.server && slices.Equal(t.coins, request.Coins) })
	if len(w.fixes) == 0 && len(w.tickets) == 0 {
		w.fixes, w.tickets = nil, nil
	}
}
