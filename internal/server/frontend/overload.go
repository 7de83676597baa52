package frontend

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/overload"
	"example.com/lodestone/internal/wire"
)

// One in refusalReplyPeriod servers answers a ballot that it refuses, since a reply is most of a refusal's cost.
const refusalReplyPeriod = 8

// tickOverload tells the peers of this server's load, and updates the gate from what they have told it.
func (f *Frontend) tickOverload(b *requestBatch) {
	links, counters := f.config.Relay.GetDelays(), f.GetCounters()
	sample := overload.Sample{
		BallotCount: counters.Requests[wire.OpVote], RefusalCount: counters.BusyReplies,
		RepairCount: counters.Requests[wire.OpPoll] + counters.Requests[wire.OpCollect] + counters.Requests[wire.OpTicket],
	}
	// A pushed repair has no request. A server issues a quorum of tickets for each one that it relays, on average.
	sample.RepairCount += counters.TicketsIssued / uint64(f.config.Size.Quorum())
	sample.LacksQuorum = b.view.Serving.Len() < f.config.Size.PaymentQuorum()
	linkQueueing := make([]time.Duration, 0, coin.MaxServers)
	for peer := range (b.view.Serving & f.others).Members() {
		linkQueueing = append(linkQueueing, links[peer].PaymentQueueing)
		sample.AddServer(links[peer].Overload)
	}
	own := wire.OverloadStatus{IsCongested: f.congestion.IsCongested(linkQueueing, b.now) || f.config.Outbox.IsFull(), IsLimiting: f.gate.IsLimiting(b.now)}
	own.SyncDelay = f.syncMeter.Update(f.config.Store.Position(), f.config.Outbox.GetDurablePosition(), b.now)
	sample.AddServer(own)
	f.config.Relay.AnnounceOverload(own)
	f.flow.overload = own
	f.gate.Update(sample, b.now)
}

// answersRefusal reports whether this server is one of those that answer the refused ballots of request at stamp.
// They change with the stamp, so that a retransmission gets an answer from any servers that the wallet reaches.
func (f *Frontend) answersRefusal(request *wire.Request, stamp replica.Stamp) bool {
	return (uint32(request.Coins[0].Coin)+uint32(f.config.Self)+uint32(stamp))%min(refusalReplyPeriod, uint32(f.config.Size)) == 0
}
