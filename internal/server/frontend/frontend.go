// Package frontend receives a server's input on any number of goroutines. It opens wallet requests,
// answers polls and requests for tickets, verifies fixes, and hands the rest to a [Writer].
package frontend

import (
	"crypto/hpke"
	"runtime"
	"sync"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/entropy"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/freeid"
	"example.com/lodestone/internal/server/gateway"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/outbox"
	"example.com/lodestone/internal/server/overload"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/relaytable"
	"example.com/lodestone/internal/server/repair"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
	"example.com/lodestone/internal/workqueue"
)

// Writer does the work that needs the writer lock. Each method is called without it.
type Writer interface {
	// PrepareCall does the work of c that needs no lock.
	PrepareCall(c *step.Call)
	// ServeCalls takes ownership of each of calls, and answers it now or after a query.
	ServeCalls(calls []*step.Call)
	// InstallFix applies the coins of fix from index start up to end, which are those of requestCount requests, and appends their results to results.
	// It also returns the View and the time of that step. The View is nil if Progress does not allow the fix.
	InstallFix(results []replica.Result, fix *repair.Fix, start, end, requestCount int) ([]replica.Result, *membership.View, time.Duration)
	// HandleStateMessages handles the peer messages that are not repair traffic.
	HandleStateMessages(from coin.ServerIndex, messages []wire.PeerMessage)
}

// Config holds the dependencies of a Frontend. All are safe for concurrent use.
type Config struct {
	Self       coin.ServerIndex
	Size       quorum.Size
	ChannelKey hpke.PrivateKey
	Network    relay.Network
	Random     entropy.Source
	Store      *store.Store
	Members    *membership.Shared
	Relay      *relay.Relay
	Relays     *relaytable.Table
	Outbox     *outbox.Outbox
	Gateway    *gateway.Gateway
	Issuer     *repair.Issuer
	Target     *repair.Target
	Writer     Writer
	// StartWorker is that of server.Config.
	StartWorker func(run func())
	// ObserveLatency receives the round-trip time of each ticket check. It may be nil.
	ObserveLatency func(peer coin.ServerIndex, latency time.Duration)
}

// Frontend is safe for concurrent use.
type Frontend struct {
	config Config
	// others is the set of all peers.
	others         quorum.Set
	bindings       channel.BindingCache
	fixes          fixPipeline
	flow           repairFlow
	publicKeyQueue requestQueue
	freeIDs        freeid.Finder

	congestion overload.Detector
	syncMeter  overload.SyncMeter
	gate       overload.Gate

	mutex           sync.Mutex
	publicKeyBudget flow.TokenBucket
	counters        Counters
}

// New returns the Frontend for config.
func New(config Config) *Frontend {
	return &Frontend{
		config: config, others: config.Size.All().Without(config.Self),
		flow: repairFlow{allowance: flowcontrol.NewAllowance()},
		fixes: fixPipeline{
			verifiers: requestQueue{workers: workqueue.New(config.StartWorker, max(runtime.GOMAXPROCS(0)/2, 1)), maxBytes: maxSealedFixBytes},
			installer: workqueue.New(config.StartWorker, 1),
		},
		publicKeyQueue: requestQueue{workers: workqueue.New(config.StartWorker, 1), maxBytes: maxPublicKeyBytes},
	}
}

// HandlePackets serves or relays the frames of packets, which it does not retain.
func (f *Frontend) HandlePackets(packets []wire.Packet) {
	b := f.newRequestBatch()
	if len(packets) > 0 && packets[0].Endpoint.Stream == 0 {
		f.congestion.ObserveRead(len(packets), b.now)
	}
	f.config.Relay.RoutePackets(&b.inbound, packets, b.view.Live)
	f.handleRepairBundles(b)
	f.finishRequestBatch(b)
}

// Tick advances the repairs, and runs the timeouts of fixes and of the relay. If isPingDue, the relay
// pings its peers. Calls must not overlap.
func (f *Frontend) Tick(isPingDue bool, progress Progress) {
	f.fixes.progress.Store(&progress)
	f.tickTarget()
	f.tickDeferredFixes()
	b := f.newRequestBatch()
	f.tickRepairs(b, progress.ServingDelay)
	f.tickOverload(b)
	f.config.Relay.Tick(isPingDue)
	f.finishRequestBatch(b)
}

// GetCounters returns the current Counters.
func (f *Frontend) GetCounters() Counters {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.counters
}
