package server

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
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
	outbox      outbox
	relayWindow relayWindow
	scanBudget  scanBudget
	// fixBatches maps the exchange ID of each unanswered batch to its *fixBatch.
	fixBatches sync.Map

	// mutex serializes the store's writers, and guards every field below.
	mutex    *sync.Mutex
	random   *rand.ChaCha8
	process  uint64
	nextID   uint64
	phase    Phase
	lineage  replica.Lineage
	epoch    quorum.Epoch
	counters Counters

	peers           peerTable
	linkDelays      linkDelays
	publicKeyBudget tokenBucket
	setRead         setRead
	catchUp         catchUp
	digestCache     *digestCache
	queries         queryTable
	roundTrips      roundTripTable
	antiEntropy     antiEntropy
	conflicts       conflictTable
	certifier       certifier
	admission       admission
	pacer           pacer
	fixes           fixTable
	notices         noticeTable
	lookups         lookupTable
}

// NewNode returns the Node for config. It serves at once if the store's witness
// shows that nothing was lost, and recovers first otherwise.
func NewNode(config Config) (*Node, error) {
	config.HeartbeatInterval = cmp.Or(config.HeartbeatInterval, defaultHeartbeatInterval)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	n := &Node{
		config:          config,
		store:           config.Store,
		mutex:           new(sync.Mutex),
		startedAt:       config.Host.Now(),
		others:          config.Size.All().Without(config.Self),
		random:          rand.NewChaCha8(config.RandomSeed),
		publicKeyBudget: tokenBucket{tokens: publicKeyBurst},
	}
	lineage, err := replica.ParseLineage(n.store.GetMeta())
	if err != nil {
		return nil, fmt.Errorf("start server %d: %w", config.Self, err)
	}
	n.lineage, n.epoch = lineage, lineage.ComputeEpoch()
	n.process, n.nextID = n.random.Uint64(), n.random.Uint64()
	n.outbox.initialize(config.Host, n.store.Position(), uint32(n.random.Uint64()))
	for peer := range n.others.Members() {
		var secret [32]byte
		n.fillRandom(secret[:])
		n.signingKeys[peer] = ticket.NewKey(secret)
	}

	t := n.beginTurn()
	defer n.endTurn(t)
	n.resetExchanges(t)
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
		n.tickFixes(t)
		n.tickAdmission(t)
		n.pacer.tick(t.now, n.config.HeartbeatInterval)
		n.tickNotices(t)
		n.tickLookups(t)
	}
	n.tickHeartbeats(t)
	now, fixes := t.now, n.takeQueuedFixes(true)
	n.endTurn(t)
	n.checkFixes(fixes)
	n.outbox.expireGroups(now)
	n.relayWindow.decay(now)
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
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.counters.RelayedFrames = n.relayWindow.totalCount.Load()
	return Status{
		Server: n.config.Self, Phase: n.phase, Epoch: n.epoch, Incarnations: n.countIncarnations(),
		ComparedBlocks: n.catchUp.finishedCount, TotalBlocks: len(n.catchUp.finished),
		LivePeers: n.peers.live, ServingPeers: n.peers.serving,
		Coins:            n.store.GetCounts(),
		UnsyncedMessages: int(n.outbox.heldCount.Load()), PendingFixes: n.fixes.pendingCount,
		PendingQueryCoins: n.queries.coinCount, SlotsInUse: len(n.admission.slots), Subscribers: n.notices.subscribers.Len(),
		Counters: n.counters,
	}
}

// resetExchanges forgets every unanswered query and proposal. The wallets that waited for one retry.
func (n *Node) resetExchanges(t *turn) {
	n.queries = queryTable{stalls: stallTable{}}
	n.antiEntropy = antiEntropy{checksums: checksumCache{}}
	n.conflicts = conflictTable{open: map[coin.Version]openConflict{}}
	n.certifier = certifier{}
	n.lookups = lookupTable{}
	n.admission = newAdmission(t.now, uint32(n.random.Uint64()))
	n.pacer = pacer{noticeRate: initialNoticeRate}
}

// beginServing ends recovery, or starts a process whose disk is intact.
func (n *Node) beginServing(t *turn) {
	if n.lineage.LastServed != n.lineage.Current {
		n.lineage.BeginServing()
		n.store.PutMeta(n.lineage.Encode())
	}
	n.store.SetWitness(n.lineage.Current)
	n.phase = PhaseServing
	n.peers.heartbeatsDue = n.others
	n.scheduleActiveCoins(t)
	n.config.Logger.Info("serving", "incarnations", n.countIncarnations(), "uptime", t.now-n.startedAt,
		"fractured_coins", n.store.GetCounts().WithoutNumber, "fenced_coins", n.store.GetCounts().Fenced)
}

func (n *Node) countIncarnations() uint32 { return uint32(len(n.lineage.Accounted)) }

func (n *Node) fillRandom(buffer []byte) { _, _ = n.random.Read(buffer) }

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
