package check

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/tally"
	"example.com/lodestone/internal/wire"
)

const (
	// MaxSharedCoins is the most coins of one wallet in a shared request.
	MaxSharedCoins = 64
	// sharingDelay is how long the coins of a wallet wait for those of others.
	sharingDelay = 25 * time.Millisecond
)

// SharedReports are the servers' answers for the coins of several wallets. They are immutable.
type SharedReports struct {
	// coins ascend, and name each coin once.
	coins   []coin.Version
	set     tally.ReportSet
	reports [coin.MaxServers][]quorum.Report
}

// ReportSource asks the servers about the coins of many wallets at once.
type ReportSource interface {
	// FetchReports calls done later, without any lock. versions are at most MaxSharedCoins.
	FetchReports(versions []coin.Version, done func(*SharedReports))
}

// ReportBatcher collects the coins of a ReportSource. Its Caller must belong to no tenant, whose keys would
// open the frames. Its methods run under that Caller's lock.
type ReportBatcher struct {
	caller *rpc.Caller
	// next is nil while no coin waits.
	next *sharedRequest
}

type sharedRequest struct {
	SharedReports
	callbacks []func(*SharedReports)
	timer     *engine.Timer
	operation *engine.Operation
}

// NewReportBatcher returns a ReportBatcher that sends through c.
func NewReportBatcher(c *rpc.Caller) *ReportBatcher { return &ReportBatcher{caller: c} }

// Add is [ReportSource.FetchReports].
func (b *ReportBatcher) Add(versions []coin.Version, done func(*SharedReports)) {
	e := b.caller.Engine
	if e.GetCloseError() != nil {
		e.QueueCallback(func() { done(&SharedReports{}) })
		return
	}
	if b.next != nil && len(b.next.coins)+len(versions) > wire.MaxRequestCoins {
		b.sendNext()
	}
	if b.next == nil {
		r := &sharedRequest{timer: e.StartTimer(sharingDelay, b.sendNext)}
		r.operation = e.StartOperation(0, func(error) {
			reports := r.SharedReports
			for _, callback := range r.callbacks {
				e.QueueCallback(func() { callback(&reports) })
			}
		})
		b.next = r
	}
	b.next.coins, b.next.callbacks = append(b.next.coins, versions...), append(b.next.callbacks, done)
}

func (b *ReportBatcher) sendNext() {
	r, size := b.next, b.caller.Engine.Size
	b.next = nil
	r.timer.Stop()
	slices.SortFunc(r.coins, ledger.CompareVersions)
	r.coins = slices.CompactFunc(r.coins, func(a, b coin.Version) bool { return a.Coin == b.Coin })
	// A bare quorum and one spare suffice, since most coins are claimed by then.
	servers := size.All()
	if b.caller.Serving.Len() > size.Quorum() {
		servers = b.caller.ChooseServers(b.caller.Serving, size.Quorum()+1)
	}
	b.askServers(r, servers)
}

// askServers asks all servers again unless a quorum of servers answers in one epoch.
func (b *ReportBatcher) askServers(r *sharedRequest, servers quorum.Set) {
	c, size := b.caller, b.caller.Engine.Size
	r.set = tally.ReportSet{}
	hasQuorum := func() bool { return quorum.FindLargestEpoch(r.set.Answered, &r.set.Epochs).Len() >= size.Quorum() }
	e := &rpc.Exchange{Caller: c, MaxSendCount: 2}
	e.OnReply = func(k *rpc.Call, reply *wire.Reply) {
		hadQuorum := hasQuorum()
		r.reports[k.Server] = reply.Reports
		r.set.Add(k.Server, reply.Epoch, quorum.Report{})
		if !hadQuorum && hasQuorum() {
			e.EndAfter(e.GetElapsed() + sharingDelay)
		}
	}
	e.OnEnd = func() {
		c.Serving &^= e.FindUnanswered()
		e.Close()
		if hasQuorum() || servers == size.All() {
			r.operation.End(nil)
		} else {
			b.askServers(r, size.All())
		}
	}
	request := &wire.Request{Op: wire.OpCheck, Coins: r.coins}
	for server := range servers.Members() {
		e.Add(server, request)
	}
	e.Start(rpc.Path{})
}

// UseReports replaces Advance: it classifies the coins of k from shared, which was fetched for them, and reports.
// The replies are another client's, so they confirm no server for any coin.
func (k *Check) UseReports(shared *SharedReports) {
	k.classifyCoins(0, k.statuses, &shared.set, nil, func(server coin.ServerIndex, index int) quorum.Report {
		position, _ := slices.BinarySearchFunc(shared.coins, k.statuses[index].Coin, compareCoinID)
		return shared.reports[server][position]
	})
	k.onDone(k.statuses)
}

func compareCoinID(version coin.Version, id coin.ID) int { return cmp.Compare(version.Coin, id) }
