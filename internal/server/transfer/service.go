// Package transfer is a server's part in moving a coin to a new owner. It casts votes, locks and confirms them in
// certified batches, queries the peers about what remains undecided, and closes stalled rounds.
package transfer

import (
	"crypto/ed25519"
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/recovery"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// Config holds the dependencies of a Service.
type Config struct {
	Fleet   coin.FleetID
	MintKey ed25519.PublicKey
	Members *membership.Table
	Store   *store.Store
	// Relay supplies the round-trip time of each peer.
	Relay       *relay.Relay
	Reporter    *recovery.Reporter
	AntiEntropy *recovery.AntiEntropy
	Conflicts   *recovery.Conflicts
	Logger      *slog.Logger
	// ObserveLatency receives the round-trip time of each query. It may be nil.
	ObserveLatency func(peer coin.ServerIndex, latency time.Duration)
}

// Counters are totals since the process started.
type Counters struct {
	Votes, Locks, Confirms, Queries, RoundAdvances uint64
	// MissedRecords counts the records that the server learned from its peers while serving, without their ANs.
	MissedRecords uint64
	// Completions counts the votes that the server cast without a ballot.
	Completions uint64
	// MintVotes counts the votes that the mint key authorized.
	MintVotes uint64
}

// environment is what the parts of a Service share.
type environment struct {
	members        *membership.Table
	store          *store.Store
	thresholds     *quorum.Thresholds
	replies        replyTracker
	load           loadMeter
	reporter       *recovery.Reporter
	antiEntropy    *recovery.AntiEntropy
	conflicts      *recovery.Conflicts
	observeLatency func(coin.ServerIndex, time.Duration)
	logger         *slog.Logger
	counters       Counters
}

// Service casts and confirms votes. Its methods run under the writer lock, except EvaluateBallots and PrefetchMessage.
type Service struct {
	environment
	fleet           coin.FleetID
	mintKey         atomic.Pointer[ed25519.PublicKey]
	values          atomic.Pointer[coin.ValueTable]
	certifier       certifier
	resolver        resolver
	certificateWait certificateWait
}

// New returns a Service without open exchanges.
func New(config Config) *Service {
	v := &Service{fleet: config.Fleet, environment: environment{
		members: config.Members, store: config.Store, thresholds: config.Members.Size.Thresholds(),
		replies: replyTracker{relay: config.Relay}, reporter: config.Reporter,
		antiEntropy: config.AntiEntropy, conflicts: config.Conflicts, observeLatency: config.ObserveLatency, logger: config.Logger,
	}}
	v.SetMintKey(config.MintKey)
	v.Reset()
	return v
}

// SetValueTable replaces the ranges in which coins with a value may be minted. It needs no lock.
func (v *Service) SetValueTable(table coin.ValueTable) { v.values.Store(&table) }

func (v *Service) getValueTable() coin.ValueTable {
	if table := v.values.Load(); table != nil {
		return *table
	}
	return nil
}

// SetMintKey replaces Config.MintKey. It needs no lock.
func (v *Service) SetMintKey(key ed25519.PublicKey) { v.mintKey.Store(&key) }

// Reset forgets every unanswered query and proposal. The wallets that waited for one retry.
func (v *Service) Reset() {
	v.certifier = certifier{environment: &v.environment, onCertificate: v.handleCertificate}
	v.certificateWait = certificateWait{}
	v.resolver = resolver{
		environment: &v.environment, resume: v.ServeVote, onCompletion: v.certifier.proposeIfCoordinator,
		window: newQueryWindow(), stalls: stallTable{stalls: map[votingRound]*stall{}},
	}
}

// BeginServing schedules a query of every coin that is not settled.
func (v *Service) BeginServing(s *step.Step) { v.resolver.scheduleActiveCoins(s) }

// Tick runs the timeouts of a serving server, and starts the due proposals and queries.
func (v *Service) Tick(s *step.Step) {
	v.replies.markSilentPeers(v.members.Others, v.members.Size, s.Now)
	v.replies.measurePaths(v.members.GetServingPeers(), v.members.Size)
	v.certifier.tick(s)
	v.releaseCertificateWaiters(s, func(w certificateWaiter) bool { return s.Now >= w.call.CertificateDeadline })
	v.resolver.tick(s)
}

// EndStep sends the query that s has gathered.
func (v *Service) EndStep(s *step.Step) { v.resolver.sendQuery(s) }

// PrefetchMessage brings the coins of message into the CPU cache. It runs without the lock.
func (v *Service) PrefetchMessage(message wire.PeerMessage) {
	switch message := message.(type) {
	case *wire.Query:
		v.store.PrefetchVotes(message.Coins)
	case *wire.Propose:
		v.prefetchProposals(message.Proposals)
	case *wire.Certify:
		v.prefetchProposals(message.Proposals)
	}
}

// HandleMessage handles a peer's message about votes, and ignores any other.
func (v *Service) HandleMessage(s *step.Step, from coin.ServerIndex, message wire.PeerMessage) {
	switch message := message.(type) {
	case *wire.Query:
		v.resolver.answerQuery(s, from, message)
	case *wire.QueryReply:
		v.replies.noteAlive(quorum.Set(0).With(from))
		v.resolver.handleQueryReply(s, from, message)
	case *wire.Close:
		v.resolver.handleClose(s, from, message)
	case *wire.Propose:
		v.certifier.answerPropose(s, from, message)
	case *wire.Endorse:
		v.replies.noteAlive(quorum.Set(0).With(from))
		v.certifier.handleEndorse(s, from, message)
	case *wire.Certify:
		v.certifier.handleCertify(s, message)
	}
}

// GetCounts returns the Counters, and the number of coins in the calls that wait for a query or a certificate.
func (v *Service) GetCounts() (counters Counters, pendingCoinCount int) {
	return v.counters, v.resolver.coinCount + v.certificateWait.coinCount
}

// ComputeCoordinatorRank returns 0 if this server is the coordinator, and less than CoordinatorCount if it is a backup.
func (v *Service) ComputeCoordinatorRank() int { return v.certifier.computeCoordinatorRank() }
