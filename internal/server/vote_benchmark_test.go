package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// queueBallots gives every server a one-coin payment that spends version, keyed by generation 1 of keyCoin.
func (f *repairFleet) queueBallots(version coin.Version, keyCoin coin.ID) {
	var tree coin.Tree
	tree.Build(version.Next(), f.seed.DeriveTokens(version.Next(), coin.MaxServers))
	tokens := f.seed.DeriveTokens(version, coin.MaxServers)
	root := coin.ComputeRoot(version, tokens)
	for server := range f.size.All().Members() {
		request := wire.Request{Op: wire.OpVote, Coins: []coin.Version{version}, Ballots: []wire.Ballot{{
			Number: f.seed.DeriveNumber(version.Next(), server), Path: tree.Path(server), Token: tokens[server].BindToRoot(root),
		}}}
		_, frame := channel.NewKeyedSession(keyCoin, f.deriveNumber(keyCoin, server), channel.Nonce{}, request.Append(nil))
		f.requests[server] = append(f.requests[server], wire.Packet{Data: wire.AppendEnvelope(nil, wire.Envelope{Server: server, Frame: frame})})
	}
}

// BenchmarkVote reports what a server spends on each of 40,000 one-coin payments a second, from the
// request's frame to the final record. That excludes system calls and the log's write.
func BenchmarkVote(b *testing.B) {
	b.Run("25 servers", func(b *testing.B) { measureVotes(b, quorum.Size(25).All()) })
	b.Run("15 servers", func(b *testing.B) { measureVotes(b, quorum.Size(15).All()) })
}

func measureVotes(b *testing.B, running quorum.Set) {
	b.Helper()
	const paidCoinCount, paymentsPerTick, stride = 1 << 17, int(40_000 * TickInterval / time.Second), 40503
	f := startRepairFleet(b, 2*paidCoinCount)
	for id := range coin.ID(2 * paidCoinCount) {
		(&walletFleet{repairFleet: f}).setTargetNumber(id, true)
	}
	f.runUntil(f.isServing)
	coordinator, voter, paymentCount := f.drivers[0], f.drivers[coin.MaxServers/2], 0
	coordinatorBefore, voterBefore := coordinator.getBusyTime(), voter.getBusyTime()
	for b.Loop() {
		for range paymentsPerTick {
			id := coin.ID(paymentCount * stride % paidCoinCount)
			f.queueBallots(coin.Version{Coin: id, Generation: coin.Generation(1 + paymentCount/paidCoinCount)}, id+paidCoinCount)
			paymentCount++
		}
		for server := range f.size.All().Members() {
			if running.Has(server) {
				f.runServer(server, f.requests[server])
			} else {
				f.drivers[server].takeQueues()
			}
			f.requests[server] = nil
		}
		f.now += TickInterval
	}
	b.ReportMetric(float64(coordinator.getBusyTime()-coordinatorBefore)/float64(paymentCount), "coordinator-ns/payment")
	b.ReportMetric(float64(voter.getBusyTime()-voterBefore)/float64(paymentCount), "voter-ns/payment")
	if count := int(voter.node.GetStatus().Counters.Confirms); count < paymentCount-20*paymentsPerTick {
		b.Fatalf("%d of %d payments are confirmed, expected all but those of the last 20 ticks", count, paymentCount)
	}
}
