package server

import (
	"context"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// sealPulledFix returns the fix of ids that a wallet builds from the replies of a quorum of issuers.
func (f *repairFleet) sealPulledFix(ids []coin.ID, ticketReplies []*wire.Reply) []byte {
	request := f.buildRequest(wire.OpFix, ids, repairTarget)
	shares := channel.Shares{Target: repairTarget, Version: request.Coins[0]}
	for _, reply := range ticketReplies {
		request.Tickets = append(request.Tickets, reply.Ticket)
		shares.Issuers, shares.Values[reply.Ticket.Issuer] = shares.Issuers.With(reply.Ticket.Issuer), reply.Share
	}
	request.AggregateTickets()
	_, frame := channel.NewTicketKeyedSession(&shares, channel.Nonce{}, request.Append(nil))
	return frame
}

// BenchmarkPulledFix reports the target's time for a fix of a storm, which has 1.7 coins. It leaves out sockets and
// disks. In a CPU profile, the target's samples have the label role=target.
func BenchmarkPulledFix(b *testing.B) {
	const coinCount, fixesPerRelay, relayCount = 1 << 18, 200, coin.MaxServers - 1
	f, ids := newRepairFleet(b, coinCount), rand.New(rand.NewPCG(1, 1)).Perm(coinCount-1)
	target := f.drivers[repairTarget]
	var batches [coin.MaxServers][]byte
	var fixedIDs []coin.ID
	for relay := 1; relay <= relayCount; relay++ {
		var coins [fixesPerRelay][]coin.ID
		var replies [fixesPerRelay][]*wire.Reply
		for index := range coins {
			for range []int{1, 1, 1, 1, 1, 1, 2, 2, 3, 4}[index%10] {
				coins[index], ids = append(coins[index], coin.ID(1+ids[0])), ids[1:]
			}
			slices.Sort(coins[index])
			replies[index], fixedIDs = f.requestTickets(coins[index], chooseIssuers(13, relay)), append(fixedIDs, coins[index]...)
		}
		f.awaitReplies()
		for index := range coins {
			frame := f.sealPulledFix(coins[index], replies[index])
			batches[relay] = wire.AppendRelayed(batches[relay], wire.RelayedFrame{Kind: wire.RelayedPulledFix, Frame: frame})
		}
	}
	countPasses := func() uint64 { return target.node.GetStatus().Counters.FixResults[replica.ResultPass] }
	var busyTime time.Duration
	for b.Loop() {
		for _, id := range fixedIDs {
			target.node.store.Put(id, replica.State{Report: quorum.Report{Record: f.records[id]}})
		}
		for relay := 1; relay <= relayCount; relay++ {
			target.queues[relay] = append(target.queues[relay], batches[relay])
		}
		target.busyNanoseconds.Store(0)
		for expected := countPasses() + uint64(len(fixedIDs)); countPasses() < expected; f.now += TickInterval {
			if f.now > 30*time.Second {
				b.Fatal("the tickets have expired; use a -benchtime of at most 400x")
			}
			pprof.Do(context.Background(), pprof.Labels("role", "target"), func(context.Context) { f.runMember(repairTarget) })
			for relay := 1; relay <= relayCount; relay++ {
				f.runMember(coin.ServerIndex(relay))
			}
		}
		busyTime += target.getBusyTime()
	}
	b.ReportMetric(float64(busyTime)/float64(b.N*relayCount*fixesPerRelay), "target-ns/fix")
}
