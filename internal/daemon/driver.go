package daemon

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/wire"
)

// runningNode is a Node with its store and sockets. It implements server.Driver.
type runningNode struct {
	node          *server.Node
	store         *store.Store
	wallets       *transport.Listener
	peers         *transport.Peers
	flushRequests chan struct{}
	// activity holds a signal if the Node has done more than exchange heartbeats since runTicks last looked.
	activity chan struct{}
	// successions holds the text of each succession of the fleet, oldest first.
	successions atomic.Pointer[[][]byte]
	// appliedFleet is nil until a succession. It has the new keys during Node.ApplySuccession, before the tracker has.
	appliedFleet atomic.Pointer[fleet.Fleet]
}

func (r *runningNode) Now() time.Duration { return readBootClock() }

func (r *runningNode) SendPackets(packets []wire.Packet) {
	r.wallets.SendPackets(packets)
	signal(r.activity)
}

func (r *runningNode) SendPeer(peer coin.ServerIndex, message []byte, urgent bool) {
	r.peers.Send(peer, wire.GetPeerClass(message), message, urgent)
	if !urgent {
		signal(r.activity)
	}
}

func (r *runningNode) RequestFlush() {
	signal(r.flushRequests)
	signal(r.activity)
}

// runLoops runs the commits and every periodic task until ctx ends or a commit fails.
// The requests that arrive during one sync share the next.
func (p *process) runLoops(ctx context.Context, running *runningNode) error {
	var loops sync.WaitGroup
	defer loops.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	checkpointRequests := make(chan struct{}, 1)
	loops.Go(func() { running.runTicks(ctx, p.self, checkpointRequests) })
	loops.Go(func() { p.runCheckpoints(ctx, running.store, checkpointRequests) })
	loops.Go(func() { p.maintainControlServer(ctx) })
	loops.Go(func() {
		if running.store.WaitLoaded() == nil {
			p.Logger.Info("loaded", "load_seconds", (readBootClock() - p.startedAt).Seconds(), "compared_blocks", running.node.GetStatus().ComparedBlocks)
		}
		signal(running.flushRequests) // The commit returns the error of a failed load.
		p.runSubscriptionJournals(ctx, running.node)
	})
	loops.Go(func() { p.runSelfChecks(ctx) })
	loops.Go(func() { p.runDiskProbes(ctx, running) })
	loops.Go(func() { p.runHealthChecks(ctx, running) })
	loops.Go(func() { p.watchRevocations(ctx) })
	loops.Go(func() {
		getLinked := func() quorum.Set { return running.peers.GetConnectedPeers().With(p.self) }
		pollSuccessions(ctx, p.tracker, getLinked, p.handleSuccession)
	})
	if p.FleetPath != "" {
		loops.Go(func() { p.tracker.WatchFile(ctx) })
	}
	var pacer commitPacer
	for isActive := true; isActive; {
		isActive = waitForValue(ctx, running.flushRequests)
		time.Sleep(pacer.computeDelay(running.store.Position(), readBootClock()))
		p.health.commitStartedAt.Store(int64(readBootClock()))
		if err := running.node.Flush(); err != nil {
			return fmt.Errorf("commit to %s: %w", p.DataDirectory, err)
		}
		p.metrics.SyncDuration.Observe((readBootClock() - time.Duration(p.health.commitStartedAt.Swap(0))).Seconds())
	}
	return nil
}

// signal wakes the receiver of wakeup, a channel with capacity 1, without blocking.
func signal(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}
