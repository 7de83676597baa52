package server

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/repair"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

const defaultHeartbeatInterval = 200 * time.Millisecond

// Node is one process of one server.
type Node struct {
	config    Config
	store     *store.Store
	startedAt time.Duration
	// others is the set of all peers.
	others quorum.Set
	// signingKeys holds this process's key for each peer.
	signingKeys [coin.MaxServers]*ticket.Key
	random      randomSource
	clock       *membership.Clock
	view        atomic.Pointer[membership.View]

	// These components have their own locks, and none takes the Node's.
	frontend   frontendState
	outbox     outbox
	relay      *relay.Relay
	grants     *flowcontrol.Controller
	issuer     repair.Issuer
	target     *repair.Target
	scanBudget scanBudget

	// mutex serializes the store's writers, and guards every field below.
	mutex    sync.Mutex
	process  uint64
	nextID   uint64
	phase    Phase
	lineage  replica.Lineage
	epoch    quorum.Epoch
	counters Counters
	// storedStamp is the last logged stamp, and stampPosition the log position behind it.
	storedStamp   replica.Stamp
	stampPosition uint64
	hasServed     bool

	peers       peerTable
	setRead     setRead
	catchUp     catchUp
	digestCache *digestCache
	queries     queryTable
	antiEntropy antiEntropy
	conflicts   conflictTable
	certifier   certifier
}

// NewNode returns the Node for config. It serves at once if the store's witness
// shows that nothing was lost, and recovers first otherwise.
func NewNode(config Config) (*Node, error) {
	config.HeartbeatInterval = cmp.Or(config.HeartbeatInterval, defaultHeartbeatInterval)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	n := &Node{
		config:    config,
		store:     config.Store,
		startedAt: config.Host.Now(),
		others:    config.Size.All().Without(config.Self),
		random:    randomSource{cmp.Or(config.Random, rand.Reader)},
	}
	lineage, err := replica.ParseLineage(n.store.GetMeta())
	if err != nil {
		return nil, fmt.Errorf("start server %d: %w", config.Self, err)
	}
	n.lineage, n.epoch = lineage, lineage.ComputeEpoch()
	// A process of 0 stands for a server that does not serve.
	n.process, n.nextID = max(n.random.Uint64(), 1), n.random.Uint64()
	var secret [32]byte
	for peer := range n.others.Members() {
		n.random.fill(secret[:])
		n.signingKeys[peer] = ticket.NewKey(secret)
	}
	n.storedStamp = replica.Stamp(n.store.GetStamp())
	n.clock = membership.NewClock(n.storedStamp, n.startedAt)
	n.view.Store(&membership.View{})
	n.random.fill(secret[:])
	n.grants = flowcontrol.New(config.Self, config.Size, n.clock, secret, n.startedAt)
	n.relay = relay.New(config.Self, config.Size, config.Host, n.grants, uint32(n.random.Uint64()))
	n.issuer.Self, n.issuer.Store, n.issuer.Keys, n.issuer.StartedAt = config.Self, n.store, &n.signingKeys, n.startedAt
	n.target = repair.NewTarget(config.Self, config.Size, config.Host, n.random.Uint64())
	n.outbox.host, n.outbox.relay, n.outbox.durablePosition = config.Host, n.relay, n.store.Position()
	n.frontend.publicKeyBudget.tokens = publicKeyBurst

	t := n.beginTurn()
	defer n.endTurn(t)
	n.resetExchanges()
	if intact := n.store.GetIntactIncarnation(); intact != 0 && intact == lineage.Current && intact == lineage.LastServed && !lineage.IsAbandoned(config.Self) {
		n.beginServing(t)
	} else {
		n.beginRecovery(t, "no witness matches the disk")
	}
	return n, nil
}

// Tick runs timeouts and background work.
func (n *Node) Tick() {
	t := n.beginTurn()
	n.updateLiveness(t)
	switch n.phase {
	case PhaseIncarnation:
		n.tickSetRead(t)
	case PhaseCatchUp:
		n.tickCatchUp(t)
	case PhaseServing:
		n.tickCertifier(t)
		n.tickQueries(t)
		n.tickAntiEntropy(t)
		n.storeStamp(t.now)
	}
	isHeartbeatDue := n.tickHeartbeats(t)
	n.endTurn(t)

	b := n.newRequestBatch()
	b.decided = n.target.Tick(b.decided, b.view.Live, b.now)
	n.relay.Tick(isHeartbeatDue)
	n.pushGrants(b)
	n.finishRequestBatch(b)
}

// Flush syncs all changes, then sends the messages that waited for them. Only
// one Flush may run at a time. After an error the Node acknowledges no further
// change, and the process must exit.
func (n *Node) Flush() error {
	durablePosition, err := n.store.Flush()
	if err != nil {
		return fmt.Errorf("commit changes of server %d: %w", n.config.Self, err)
	}
	n.outbox.release(durablePosition)
	return nil
}

// GetStatus returns the current Status.
func (n *Node) GetStatus() Status {
	n.frontend.mutex.Lock()
	frontendCounters := n.frontend.counters
	n.frontend.mutex.Unlock()
	grants := n.grants.GetCounts()
	pendingFixCoins, invalidTicketCount := n.target.GetCounts()

	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.counters.FrontendCounters, n.counters.TicketsInvalid, n.counters.TicketsChecked = frontendCounters, invalidTicketCount, n.issuer.GetCheckedCount()
	n.counters.RelayedFrames, n.counters.DroppedFrames = n.relay.GetCounts()
	return Status{
		Server: n.config.Self, Phase: n.phase, Epoch: n.epoch, Incarnations: n.countIncarnations(),
		ComparedBlocks: n.catchUp.finishedCount, TotalBlocks: len(n.catchUp.finished),
		LivePeers: n.peers.live, ServingPeers: n.peers.serving,
		Coins:            n.store.GetCounts(),
		UnsyncedMessages: int(n.outbox.heldCount.Load()), PendingFixCoins: pendingFixCoins,
		PendingQueryCoins: n.queries.coinCount, Grants: grants,
		Counters: n.counters,
	}
}

// resetExchanges forgets every unanswered query and proposal. The wallets that waited for one retry.
func (n *Node) resetExchanges() {
	n.queries = queryTable{stalls: stallTable{}}
	n.antiEntropy = antiEntropy{checksums: checksumCache{}}
	n.conflicts = conflictTable{open: map[coin.Version]openConflict{}}
	n.certifier = certifier{}
}

// beginServing ends recovery, or starts a process whose disk is intact.
func (n *Node) beginServing(t *turn) {
	if n.lineage.LastServed != n.lineage.Current {
		n.lineage.BeginServing()
		n.store.PutMeta(n.lineage.Encode())
	}
	n.store.SetWitness(n.lineage.Current)
	n.phase, n.hasServed = PhaseServing, true
	n.storeStamp(t.now)
	n.publishView()
	n.peers.heartbeatsDue = n.others
	n.scheduleActiveCoins(t)
	n.config.Logger.Info("serving", "incarnations", n.countIncarnations(), "uptime", t.now-n.startedAt,
		"fractured_coins", n.store.GetCounts().WithoutNumber, "fenced_coins", n.store.GetCounts().Fenced)
}

func (n *Node) countIncarnations() uint32 { return uint32(len(n.lineage.Accounted)) }

// newExchange returns the header of a new request to peers.
func (n *Node) newExchange() wire.Exchange {
	n.nextID++
	return wire.Exchange{ID: n.nextID, Epoch: n.epoch}
}

// answerExchange returns the header of the reply to request.
func (n *Node) answerExchange(request wire.Exchange) wire.Exchange {
	return wire.Exchange{ID: request.ID, Epoch: n.epoch}
}

// getReport returns what peers may learn about coin id: nothing that was
// discarded, and nothing unfenced before the server serves.
func (n *Node) getReport(id coin.ID) quorum.Report {
	var report quorum.Report
	if !n.isDiscarded(int(id / store.BlockSize)) {
		report = n.store.Get(id).Report
	}
	report.Fenced = report.Fenced || n.phase != PhaseServing
	return report
}

// tokenBucket limits a rate. Its zero value is empty.
type tokenBucket struct {
	tokens     float64
	refilledAt time.Duration
}

// refill adds ratePerSecond tokens for each second since the last refill, up to limit.
func (b *tokenBucket) refill(now time.Duration, ratePerSecond, limit float64) {
	b.tokens = min(b.tokens+max(now-b.refilledAt, 0).Seconds()*ratePerSecond, limit)
	b.refilledAt = now
}

// take removes one token and reports whether there was one.
func (b *tokenBucket) take() bool {
	if b.tokens < 1 {
		return false
	}
	b.tokens--
	return true
}
