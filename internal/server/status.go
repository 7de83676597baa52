package server

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// Phase is a Node's stage of recovery.
type Phase uint8

// The phases, in order. A Node with a valid witness starts in PhaseServing.
const (
	// PhaseIncarnation reads the incarnation set from peers and takes a new ID.
	PhaseIncarnation Phase = iota
	// PhaseCatchUp compares every coin with peers.
	PhaseCatchUp
	// PhaseServing answers wallets.
	PhaseServing
)

// String returns the snake-case name of p.
func (p Phase) String() string { return [...]string{"incarnation", "catch_up", "serving"}[p] }

// Counters are totals since the process started.
type Counters struct {
	// Requests counts authenticated requests, indexed by wire.Op.
	Requests [wire.OpCount]uint64
	// FixResults counts the coins of OpFix requests, indexed by replica.Result.
	FixResults [replica.ResultCount]uint64

	Votes, Confirms, Queries, RoundAdvances      uint64
	TicketsIssued, TicketsChecked                uint64
	TicketsExpired, TicketsInvalid               uint64
	SlotsGranted, SlotsRefused                   uint64
	UnknownKeyFrames, MalformedMessages          uint64
	RateLimitedFrames, BusyReplies               uint64
	RelayedFrames, NoticesPushed                 uint64
	CoinsAdopted, CatchUpBytes, DiscardedAtStart uint64

	// RollbackConflicts counts the coins whose newest record more servers have lost than the rollback bound allows.
	RollbackConflicts uint64
	// MissedRecords counts the records that the server learned from its peers while serving, without their ANs.
	MissedRecords uint64
	// Abstentions counts the votes that the server cast to end an abandoned round.
	Abstentions uint64
}

// Status is a Node's state at one moment. It holds no secret.
type Status struct {
	Server       coin.ServerIndex
	Phase        Phase
	Epoch        quorum.Epoch
	Incarnations uint32
	// ComparedBlocks of TotalBlocks is the progress of PhaseCatchUp.
	ComparedBlocks, TotalBlocks int
	// LivePeers sent a recent heartbeat; ServingPeers is the subset that serves.
	LivePeers, ServingPeers quorum.Set
	// Coins.WithoutNumber counts the coins that the server knows to be fractured.
	Coins store.Counts
	// Queue depths.
	UnsyncedMessages, PendingFixes, PendingQueryCoins, SlotsInUse, Subscribers int
	Counters                                                                   Counters
}
