package wallets

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

func (w *wallet) ObserveRequest(server coin.ServerIndex, request *wire.Request) {
	if w.trafficClass = getTrafficClass(request.Op); w.trafficClass == classDiscovery {
		w.isPolling.Store(true)
	}
	w.shard.recorder.ObserveRequest(w.newEvent("request", server), request)
	if w.isSilent.Load() {
		return
	}
	m := w.shard.measurement.Load()
	m.requestCount.Add(1)
	switch {
	case request.Op == wire.OpPoll && w.Now() < m.quietEnd:
		m.quietPollCount.Add(1)
	case request.Op == wire.OpPoll, request.Op == wire.OpVote:
	case request.Op != wire.OpCheck || w.shard.ledger.ownsAny(w, request.Coins):
		m.repairRequestCount.Add(1)
	}
}

func (w *wallet) ObserveReply(server coin.ServerIndex, request *wire.Request, reply *wire.Reply, sentAt time.Duration) {
	w.shard.recorder.ObserveReply(w.newEvent("reply", server), request, reply, sentAt)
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
	case wire.OpTicket:
		if slices.Contains(reply.Results, replica.ResultPass) {
			m.ticketCount.Add(1)
		}
	default:
	}
}

func (w *wallet) ObserveRepair(server coin.ServerIndex, coins []coin.Version) {
	w.shard.measurement.Load().fixCount.Add(1)
	w.shard.recorder.ObserveCoins(w.newEvent("repair", server), coins...)
}

func (w *wallet) ObserveExpiredTickets(ticketCount int) {
	w.shard.measurement.Load().expiredTicketCount.Add(int64(ticketCount))
}

func (w *wallet) observeNotice(notice *wire.Notice) {
	w.isSubscribed.Store(true)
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

func (w *wallet) ObserveTickets(target coin.ServerIndex, coins []coin.Version, epoch quorum.Epoch, tickets []wire.Ticket, requestedAt time.Duration) {
	w.shard.measurement.Load().ticketCount.Add(int64(len(tickets)))
	request := &wire.Request{Op: wire.OpTicket, Target: target, Coins: coins}
	for _, ticket := range tickets {
		reply := &wire.Reply{Op: wire.OpTicket, Epoch: epoch, Ticket: ticket, Results: make([]replica.Result, len(coins))}
		for _, index := range ticket.Omitted {
			// A relayed ticket gives no reason for an omission, so it shows no generation.
			reply.Results[index] = replica.ResultTicketRefused
		}
		w.shard.recorder.ObserveReply(w.newEvent("reply", ticket.Issuer), request, reply, requestedAt)
	}
}
