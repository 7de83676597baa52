package server

import (
	"example.com/lodestone/internal/migrate/votes"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/frontend"
	"example.com/lodestone/internal/server/gateway"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/relaytable"
	"example.com/lodestone/internal/server/transfer"
	"example.com/lodestone/internal/store"
)

// Phase is a Node's stage of recovery.
type Phase = membership.Phase

// The phases, in order. A Node with a valid witness starts in PhaseServing.
const (
	PhaseIncarnation = membership.PhaseIncarnation
	PhaseCatchUp     = membership.PhaseCatchUp
	PhaseServing     = membership.PhaseServing
)

type (
	// FrontendCounters counts requests and refused frames.
	FrontendCounters = frontend.Counters
	// TransferCounters counts votes and queries.
	TransferCounters = transfer.Counters
)

// Counters are totals since the process started.
type Counters struct {
	FrontendCounters
	TransferCounters
	// FixResults counts the coins of OpFix requests, indexed by replica.Result.
	FixResults [replica.ResultCount]uint64

	TicketsChecked                 uint64
	TicketsExpired, TicketsInvalid uint64
	RelayedFrames, DroppedFrames   uint64
	CoinsAdopted, CatchUpBytes     uint64

	// RollbackConflicts counts the coins of which a peer held a record that only a faulty server or too many rollbacks explain,
	// and the times that peers have recovered without transfers that this server had stored.
	RollbackConflicts uint64
}

// Status is a Node's state at one moment. It holds no secret.
type Status struct {
	Server       coin.ServerIndex
	Phase        Phase
	Epoch        quorum.Epoch
	Incarnations uint32
	// DiscardCause is empty unless the process has discarded its disk.
	DiscardCause membership.DiscardCause
	// ComparedBlocks of TotalBlocks is the progress of PhaseCatchUp.
	ComparedBlocks, TotalBlocks int
	// Migration says what the migration of an earlier release's data waits for.
	Migration votes.Status
	// LivePeers sent a recent heartbeat; ServingPeers is the subset that serves.
	LivePeers, ServingPeers quorum.Set
	// Coins.WithoutNumber counts the coins that the server knows to be fractured.
	Coins store.Counts
	// HasConflict means that the latest of Counters.RollbackConflicts persists.
	HasConflict bool
	// AllowedFixCoins is the allowance of this server as a target.
	AllowedFixCoins int
	// Queue depths.
	UnsyncedMessages, PendingFixCoins, PendingQueryCoins int
	Gateway                                              gateway.Counts
	Counters                                             Counters
	// Relays describes this server's separate relays, and RelayLinks counts those of all servers that are linked.
	Relays     []relaytable.Description
	RelayLinks int
}

// GetStatus returns the current Status.
func (n *Node) GetStatus() Status {
	status := Status{Server: n.self, Gateway: n.gateway.GetCounts(), UnsyncedMessages: n.outbox.GetHeldCount()}
	counters := &status.Counters
	counters.FrontendCounters, counters.TicketsChecked = n.frontend.GetCounters(), n.issuer.GetCheckedCount()
	status.PendingFixCoins, counters.TicketsInvalid = n.target.GetCounts()
	counters.RelayedFrames, counters.DroppedFrames = n.relay.GetCounts()
	status.Relays, status.RelayLinks = n.relays.DescribeRelays()
	status.AllowedFixCoins = n.frontend.GetAllowance()
	n.writer.fillStatus(&status)
	return status
}

// GetIncarnationSet returns the incarnations that the server knows.
func (n *Node) GetIncarnationSet() replica.IncarnationSet {
	n.writer.mutex.Lock()
	defer n.writer.mutex.Unlock()
	return n.writer.members.GetLineage().Set
}

// fillStatus sets the fields of status that need the lock.
func (w *writer) fillStatus(status *Status) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	status.Phase, status.Epoch, status.Incarnations = w.members.GetPhase(), w.members.GetEpoch(), w.members.CountIncarnations()
	status.LivePeers, status.ServingPeers = w.members.GetLivePeers(), w.members.GetServingPeers()
	status.ComparedBlocks, status.TotalBlocks = w.catchUp.GetProgress()
	status.Coins, status.HasConflict = w.store.GetCounts(), w.conflicts.IsOpen()
	status.DiscardCause, status.Migration = w.members.GetDiscardCause(), w.migration.GetStatus()

	counters := &status.Counters
	counters.TransferCounters, status.PendingQueryCoins = w.transfers.GetCounts()
	counters.CoinsAdopted, counters.CatchUpBytes = w.catchUp.GetCounts()
	counters.FixResults, counters.TicketsExpired, counters.RollbackConflicts = w.fixResults, w.expiredTicketCount, w.conflicts.GetCount()+w.members.CountRollbackAlerts()
}
