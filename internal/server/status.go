package server

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/flowcontrol"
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

// FrontendCounters are the totals that need no lock of the Node.
type FrontendCounters struct {
	// Requests counts authenticated requests, indexed by wire.Op.
	Requests [wire.OpCount]uint64

	TicketsIssued, UnknownKeyFrames          uint64
	MalformedRequests, MalformedPeerMessages uint64
	RateLimitedFrames, BusyReplies           uint64
}

func (c *FrontendCounters) add(other *FrontendCounters) {
	for op, count := range other.Requests {
		c.Requests[op] += count
	}
	c.TicketsIssued += other.TicketsIssued
	c.UnknownKeyFrames += other.UnknownKeyFrames
	c.MalformedRequests += other.MalformedRequests
	c.MalformedPeerMessages += other.MalformedPeerMessages
	c.RateLimitedFrames += other.RateLimitedFrames
	c.BusyReplies += other.BusyReplies
}

// Counters are totals since the process started.
type Counters struct {
	FrontendCounters
	// FixResults counts the coins of OpFix requests, indexed by replica.Result.
	FixResults [replica.ResultCount]uint64

	Votes, Confirms, Queries, RoundAdvances      uint64
	TicketsChecked                               uint64
	TicketsExpired, TicketsInvalid               uint64
	RelayedFrames, DroppedFrames                 uint64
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
	UnsyncedMessages, PendingFixCoins, PendingQueryCoins int
	Grants                                               flowcontrol.Counts
	Counters                                             Counters
}
