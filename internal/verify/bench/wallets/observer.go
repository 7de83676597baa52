package wallets

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/verify/bench/record"
	"example.com/lodestone/internal/wire"
)

func (w *wallet) ObserveRequest(server coin.ServerIndex, request *wire.Request) {
	if w.isSendingVote = request.Op == wire.OpVote || request.Op == wire.OpAdmit; !w.isSendingVote {
		w.isAwaitingReply.Store(true)
	}
	if request.Op == wire.OpCollect {
		w.repairingUntil.Store(int64(w.Now() + ticket.TTL))
	}
	if w.shard.recorder.IsRequestRecorded(request.Op) {
		w.queueEvent("request", server, func(e *record.Event) { e.SetRequest(request) })
	}
	if w.isSilent.Load() {
		return
	}
	m := w.shard.measurement.Load()
	m.requestCount.Add(1)
	switch {
	case request.Op == wire.OpPoll && w.Now() < m.quietEnd:
		m.quietPollCount.Add(1)
	case request.Op == wire.OpPoll, w.isSendingVote:
	case request.Op != wire.OpCheck || w.shard.ledger.ownsAny(w, request.Coins):
		m.repairRequestCount.Add(1)
	}
}

func (w *wallet) ObserveReply(server coin.ServerIndex, request *wire.Request, reply *wire.Reply, sentAt time.Duration) {
	w.shard.follower.NoteSequence(server, int(reply.FleetSequence))
	w.queueEvent("reply", server, func(e *record.Event) { e.SetReply(request, reply, sentAt) })
	if request.Op == wire.OpPoll || request.Op == wire.OpFix {
		w.isAwaitingReply.Store(false)
	}
	if reply.Status != wire.StatusOK {
		return
	}
	m := w.shard.measurement.Load()
	w.noteIncarnations(server, reply.Incarnations)
	switch request.Op {
	case wire.OpPoll:
		w.observeNotice(reply.Notice)
	case wire.OpVote:
		m.observeVoteReply(w, server, request)
	case wire.OpFix:
		m.addRequestTime(&m.fixes, sentAt, w.Now())
	case wire.OpTicket:
		if slices.Contains(reply.Results, replica.ResultPass) {
			m.ticketCount.Add(1)
		}
	default:
	}
}

func (w *wallet) ObserveTickets(target coin.ServerIndex, coins []coin.Version, epoch quorum.Epoch, tickets []wire.Ticket, requestedAt time.Duration) {
	m := w.shard.measurement.Load()
	m.ticketCount.Add(int64(len(tickets)))
	// A fix follows at once, whereas its result may wait for a poll.
	m.fixCount.Add(1)
	// Pushed tickets follow no request but a poll.
	if time.Duration(w.repairingUntil.Load()) > w.Now() {
		m.addRequestTime(&m.ticketRequests, requestedAt, w.Now())
	}
	for first, end := 0, 1; end <= len(tickets); end++ {
		if end == len(tickets) || !slices.Equal(tickets[end].Omitted, tickets[first].Omitted) {
			w.queueEvent("tickets", 0, func(e *record.Event) { e.SetTickets(target, coins, epoch, tickets[first:end], requestedAt) })
			first = end
		}
	}
}

func (w *wallet) ObserveRepair(server coin.ServerIndex, coins []coin.Version) {
	w.queueEvent("repair", server, func(e *record.Event) { e.AddCoins(coins...) })
}

func (w *wallet) ObserveExpiredTickets(ticketCount int) {
	w.shard.measurement.Load().expiredTicketCount.Add(int64(ticketCount))
}

func (w *wallet) observeNotice(notice *wire.Notice) {
	if notice.Referral == nil {
		w.isSubscribed.Store(true)
	}
	for _, recovery := range notice.Recoveries {
		w.noteIncarnations(recovery.Server, recovery.To)
	}
}

// noteIncarnations records the first sign of the awaited recovery.
func (w *wallet) noteIncarnations(server coin.ServerIndex, incarnations uint32) {
	awaited := w.shard.measurement.Load().awaitedRecovery.Load()
	if awaited != nil && awaited.server == server && incarnations > awaited.lostIncarnations && w.noticedAt.Load() < int64(awaited.lostAt) {
		w.noticedAt.Store(int64(w.Now()))
	}
}
