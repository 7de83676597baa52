package membership

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/entropy"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// Config describes the server of a Table.
type Config struct {
	Self              coin.ServerIndex
	Size              quorum.Size
	Fleet             coin.FleetID
	IdentityKey       ed25519.PrivateKey
	ListIdentityKeys  func(server coin.ServerIndex) []ed25519.PublicKey
	Store             *store.Store
	Random            entropy.Source
	Logger            *slog.Logger
	HeartbeatInterval time.Duration
	// GetRoundTrip returns the round trip of the link to peer, or 0 if that is unknown.
	GetRoundTrip func(peer coin.ServerIndex) time.Duration
}

// Table is a server's own phase, lineage and epoch, and what heartbeats have shown of its peers.
// Its methods run under the writer lock.
type Table struct {
	// Self, Size and Others, the set of all peers, never change.
	Self   coin.ServerIndex
	Size   quorum.Size
	Others quorum.Set

	signer                       replica.Signer
	listIdentityKeys             func(server coin.ServerIndex) []ed25519.PublicKey
	getRoundTrip                 func(peer coin.ServerIndex) time.Duration
	store                        *store.Store
	random                       entropy.Source
	logger                       *slog.Logger
	heartbeatInterval, startedAt time.Duration
	shared                       Shared

	process uint64
	nextID  uint64
	phase   Phase
	lineage replica.Lineage
	epoch   quorum.Epoch
	// setRevision is the revision of the own set, and viewRevision that of the latest View's.
	setRevision, viewRevision uint64
	// taken is the incarnation that this process took last.
	taken        replica.Incarnation
	discardCause DiscardCause
	// activeKeys holds the oldest key of each server that the epoch covers.
	activeKeys replica.KeyNumbers
	// storedStamp is the last logged stamp, and stampPosition the log position behind it.
	storedStamp   replica.Stamp
	stampPosition uint64
	hasServed     bool
	// nextWaitLogAt is when LogRecoveryWait next logs, unless the recovery has its quorum by then.
	nextWaitLogAt time.Duration

	peers     peerTable
	setRead   setRead
	rollbacks rollbackCheck
}

// Shared is the part of a Table that needs no lock.
type Shared struct {
	Clock *Clock
	// SigningKeys holds this process's key for each peer.
	SigningKeys [coin.MaxServers]atomic.Pointer[ticket.Key]
	view        atomic.Pointer[View]
}

// GetView returns the latest View.
func (s *Shared) GetView() *View { return s.view.Load() }

// NewTable returns the Table of a process that started at now. BeginServing or BeginRecovery must follow.
func NewTable(config Config, now time.Duration) (*Table, error) {
	lineage, err := replica.ParseLineage(config.Store.GetMeta())
	if err != nil {
		return nil, err
	}
	keyIndex := slices.IndexFunc(config.ListIdentityKeys(config.Self), func(key ed25519.PublicKey) bool { return key.Equal(config.IdentityKey.Public()) })
	if keyIndex < 0 {
		return nil, fmt.Errorf("IdentityKey is none of the identity keys of server %d", config.Self)
	}
	t := &Table{
		Self: config.Self, Size: config.Size, Others: config.Size.All().Without(config.Self),
		store: config.Store, random: config.Random, logger: config.Logger, heartbeatInterval: config.HeartbeatInterval, startedAt: now,
		lineage: lineage, storedStamp: replica.Stamp(config.Store.GetStamp()), listIdentityKeys: config.ListIdentityKeys,
		getRoundTrip: config.GetRoundTrip,
		signer:       replica.Signer{Fleet: config.Fleet, Server: config.Self, KeyNumber: uint16(keyIndex + 1), Key: config.IdentityKey},
	}
	// A process of 0 stands for a server that does not serve.
	t.process, t.nextID = max(t.random.Uint64(), 1), t.random.Uint64()
	for peer := range t.Others.Members() {
		t.drawSigningKey(peer)
		t.peers.entryQuotas[peer] = newEntryQuota()
	}
	t.deriveFromSet()
	t.shared.Clock = NewClock(t.storedStamp, now)
	t.shared.view.Store(&View{})
	return t, nil
}

func (t *Table) drawSigningKey(peer coin.ServerIndex) {
	var secret [32]byte
	//safeguard:replace restart-voids-tickets t.random.Fill(secret[:]) => secret[0], secret[1] = byte(t.Self), byte(peer)
	t.random.Fill(secret[:])
	t.shared.SigningKeys[peer].Store(ticket.NewKey(secret))
}

// ApplySuccession follows a fleet file with sequence. The servers in replaced get new signing
// keys, because their former operators could derive the key of any fix from the old ones.
func (t *Table) ApplySuccession(sequence uint8, replaced quorum.Set) {
	for peer := range (replaced & t.Others).Members() {
		//safeguard:drop succession-issuers-draw-new-keys
		t.drawSigningKey(peer)
		t.peers.heartbeatsDue = t.peers.heartbeatsDue.With(peer)
	}
	t.peers.members.FleetSequence = sequence
	t.deriveFromSet() // The set may already have an ID of a successor.
	t.publishView()
}

// GetShared returns the part of t that needs no lock.
func (t *Table) GetShared() *Shared { return &t.shared }

// GetPhase returns the stage of recovery.
func (t *Table) GetPhase() Phase { return t.phase }

// IsServing reports whether the phase is PhaseServing.
func (t *Table) IsServing() bool { return t.phase == PhaseServing }

// GetEpoch returns the epoch of the known incarnation set.
func (t *Table) GetEpoch() quorum.Epoch { return t.epoch }

// GetProcess returns an ID that changes with each start and each recovery.
func (t *Table) GetProcess() uint64 { return t.process }

// GetLineage returns the lineage, which the caller must not modify.
func (t *Table) GetLineage() *replica.Lineage { return &t.lineage }

// CountIncarnations returns the number of the own incarnation.
func (t *Table) CountIncarnations() uint32 { return t.lineage.Number }

// IsDiskIntact reports whether the store's witness shows that nothing was lost since the server last served.
func (t *Table) IsDiskIntact() bool {
	return t.HasCurrentWitness() && t.lineage.Current == t.lineage.LastServed
}

// HasCurrentWitness reports whether the store's witness matches the disk and the latest own incarnation.
func (t *Table) HasCurrentWitness() bool {
	//safeguard:replace witness-checked t.store.GetIntactIncarnation() => t.lineage.Current
	intact := t.store.GetIntactIncarnation()
	return intact != 0 && intact == t.lineage.Current && !t.lineage.IsSuperseded(t.signer)
}

// BeginServing ends recovery, or starts a process whose disk is intact.
func (t *Table) BeginServing(now time.Duration) {
	if t.lineage.LastServed != t.lineage.Current {
		t.lineage.BeginServing()
		//safeguard:drop served-id-stored-first
		t.store.PutMeta(t.lineage.Encode())
	}
	t.store.SetWitness(t.lineage.Current)
	t.phase, t.hasServed = PhaseServing, true
	t.StoreStamp(now)
	t.publishView()
	t.peers.heartbeatsDue = t.Others
	t.logger.Info("serving", "incarnations", t.CountIncarnations(), "uptime", now-t.startedAt,
		"fractured_coins", t.store.GetCounts().WithoutNumber, "fenced_coins", t.store.GetCounts().Fenced)
}

// NewExchange returns the header of a new request to peers.
func (t *Table) NewExchange() wire.Exchange {
	t.nextID++
	return wire.Exchange{ID: t.nextID, Epoch: t.epoch}
}

// AnswerExchange returns the header of the reply to request.
func (t *Table) AnswerExchange(request wire.Exchange) wire.Exchange {
	return wire.Exchange{ID: request.ID, Epoch: t.epoch}
}

// publishView shows the current epoch, phase and peers to the components that take no lock.
// It follows each change of them, after the log entry that the change needs.
func (t *Table) publishView() {
	self, previous, members := t.Self, t.shared.view.Load(), &t.peers.members
	members.Live, members.Serving, members.Processes[self] = t.peers.live.With(self), t.peers.serving, t.process
	if t.phase == PhaseServing {
		members.Serving, members.Incarnations[self] = members.Serving.With(self), t.CountIncarnations()
	}
	if previous.Members != *members || t.viewRevision != t.setRevision {
		set := previous.Set
		if t.viewRevision != t.setRevision {
			set, t.viewRevision = t.lineage.Set.SelectAnnounced(), t.setRevision
		}
		t.shared.view.Store(&View{Version: previous.Version + 1, Epoch: t.epoch, Set: set, Members: *members})
	}
}

// AnswerCall queues c.Reply with the current epoch, incarnation number and stamp.
func (t *Table) AnswerCall(s *step.Step, c *step.Call) {
	c.Reply.Op, c.Reply.Epoch, c.Reply.Incarnations, c.Reply.Stamp = c.Request.Op, t.epoch, t.CountIncarnations(), t.shared.Clock.GetStamp(s.Now)
	c.Reply.FleetSequence = t.peers.members.FleetSequence
	s.Reply(c)
}
