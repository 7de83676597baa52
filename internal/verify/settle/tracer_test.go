package settle

import (
	"flag"
	"log/slog"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

var (
	tracedWallet = flag.Int("trace-wallet", -1, "index of a wallet whose requests and replies are logged")
	logsServers  = flag.Bool("log-servers", false, "print the servers' logs")
)

// newServerLogger returns a logger whose times are those of the workload.
func newServerLogger(m *machine) *slog.Logger {
	if !*logsServers {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(m.Now() - warmUpTime)
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(m.world.t.Output(), &slog.HandlerOptions{ReplaceAttr: replaceTime})).With("server", m.index)
}

// tracer counts a wallet's requests, and logs the traffic of tracedWallet.
type tracer struct{ *wallet }

func (t tracer) ObserveRequest(server coin.ServerIndex, request *wire.Request) {
	w, m := t.world, t.world.machines[server]
	w.requestCounts[request.Op]++
	if request.Op == wire.OpVote && m.node != nil && !m.isPaused() && w.findFaults(workload.Partition, m) == 0 {
		w.ballotCount += len(request.Coins)
	}
	if int(t.id) != *tracedWallet {
		return
	}
	t.world.t.Logf("%v %v to %d: %v %+v", t.world.now-warmUpTime, request.Op, server, request.Coins, request.Poll)
}

func (t tracer) ObserveReply(server coin.ServerIndex, request *wire.Request, reply *wire.Reply, _ time.Duration) {
	if int(t.id) != *tracedWallet {
		return
	}
	t.world.t.Logf("%v %v from %d: %v %v %v %+v",
		t.world.now-warmUpTime, reply.Op, server, request.Coins, reply.Status, reply.Results, reply.Notice)
	if progress := reply.Collect; progress != nil {
		t.world.t.Logf("  state %d, wait %v, collection %d, %d tickets", progress.State, progress.Wait, progress.Collection, len(progress.Tickets))
	}
}

func (t tracer) ObserveRepair(server coin.ServerIndex, coins []coin.Version) {
	if int(t.id) == *tracedWallet {
		t.world.t.Logf("%v repaired to %d: %v", t.world.now-warmUpTime, server, coins)
	}
}

func (tracer) ObserveExpiredTickets(int) {}

func (tracer) ObserveTickets(coin.ServerIndex, []coin.Version, quorum.Epoch, []wire.Ticket, time.Duration) {
}
