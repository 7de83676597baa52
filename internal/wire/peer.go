package wire

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// MaxCheckedCoins is the most coins in one TicketCheck or IssueRequest.
const MaxCheckedCoins = 16 * MaxRequestCoins

// PeerMessage is a pointer to one of the message types that servers exchange.
type PeerMessage interface {
	getKind() uint8
	code(*codec)
}

// Exchange ties a peer's reply to its request. Epoch is the sender's.
type Exchange struct {
	// ID is chosen by the asker, from a random start in each process.
	ID    uint64
	Epoch quorum.Epoch
}

// LogPosition is a point in one incarnation's log.
type LogPosition struct {
	Incarnation uint64
	Position    uint64
}

// Heartbeat announces the sender's state to one peer.
type Heartbeat struct {
	Process uint64
	Epoch   quorum.Epoch
	// HasIncarnation means that the sender has finished the first step of recovery.
	HasIncarnation bool
	Serving        bool
	// IsDiscarded means that the sender has discarded its disk and does not serve yet.
	IsDiscarded bool
	// IsMigrating means that the sender has votes of an earlier release, so that no recovery may use its reports.
	IsMigrating bool
	// MACKey is the key of the tickets and endorsements that this process issues for the receiver.
	MACKey [32]byte
	// Own is the sender's position; Seen is the receiver's latest position that the sender saw.
	Own, Seen    LogPosition
	Incarnations uint32
	// Clock is the sender's logical time, from which stamps derive.
	Clock time.Duration
	// BlockCount is one more than the sender's highest non-empty block.
	BlockCount uint32
	// EmptyRanges holds, strictly ascending, the first index and the exclusive end of each run of ranges in which the sender
	// stores nothing. A range has MaxComparedBlocks blocks. It is empty unless the receiver may be catching up.
	EmptyRanges []uint16
	// Live holds the servers whose heartbeats reach the sender.
	Live quorum.Set
	// MergedRevision identifies the receiver's latest set that the sender has merged.
	MergedRevision uint64
	// Set is the sender's replica.IncarnationSet. It is empty if the receiver has merged it, or a copy is in flight.
	Set []replica.Incarnation
	// Sequence counts the sender's heartbeats to the receiver from 1, and Echo is the receiver's
	// latest Sequence that the sender has seen.
	Sequence, Echo uint64
	// GenerationCeiling is the replica.Lineage.GenerationCeiling of Own.Incarnation, or 0.
	GenerationCeiling uint64
}

// Ping measures the round trip of a peer link. Times are in microseconds on the
// clock of the server that first sent them.
type Ping struct {
	// IsBulk means that it measures ClassBulk, and otherwise ClassPayment. Only a Ping of the same class echoes it.
	IsBulk bool
	SentAt uint64
	// Echo is the receiver's latest SentAt plus the time since that arrived, or 0 if that was echoed before.
	Echo uint64
	// Queueing is the median queueing delay of the sender's links.
	Queueing uint32
	Repair   RepairStatus
	Overload OverloadStatus
}

// SetRead asks for the incarnation set.
type SetRead struct{ Exchange }

// SetReply answers SetRead.
type SetReply struct {
	Exchange
	Process uint64
	Serving bool
	Set     []replica.Incarnation
}

// TicketCheck asks an issuer whether it would issue tickets for Coins again now. Coins ascends by GetCheckOrder.
type TicketCheck struct {
	ID    uint64
	Coins []coin.Version
}

// TicketCheckReply answers TicketCheck.
type TicketCheckReply struct {
	Exchange
	// Process is the issuer's Heartbeat.Process, or 0 if it does not serve.
	Process uint64
	// Uptime is the issuer's clock, in the unit of Ticket.Expiry.
	Uptime uint32
	// Refused lists, ascending, the indexes of the coins for which the answer is no.
	Refused []uint16
}
