package client

import (
	"errors"

	"example.com/lodestone/internal/client/capacity"
	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/repair"
	"example.com/lodestone/internal/client/restore"
	"example.com/lodestone/internal/client/transfer"
)

// Errors of operations.
var (
	ErrClosed            = errors.New("wallet is closed")
	ErrBusy              = capacity.ErrBusy
	ErrNoQuorum          = restore.ErrNoQuorum
	ErrInsufficientCoins = ledger.ErrInsufficientCoins
	ErrNotOwned          = ledger.ErrNotOwned
	ErrUndecided         = ledger.ErrUndecided
	ErrRestoredCoins     = ledger.ErrRestoredCoins
	ErrInvalidOffer      = transfer.ErrInvalidOffer
)

// The types in the methods of a Client. The packages that define them document them.
type (
	Config   = engine.Config
	Fleet    = engine.Fleet
	Driver   = engine.Driver
	Observer = engine.Observer
	Timer    = engine.DriverTimer
	Cancel   = engine.Cancel

	Entry        = ledger.Entry
	EntryKind    = ledger.EntryKind
	Holding      = ledger.Holding
	HoldingState = ledger.HoldingState
	Balance      = ledger.Balance

	Claim       = check.Claim
	CoinStatus  = check.CoinStatus
	Health      = check.Health
	ServerState = check.ServerState

	Offer          = transfer.Offer
	Outcome        = transfer.Outcome
	TransferResult = transfer.Result

	RepairResult = repair.Result
	ScanError    = restore.Error
)

// The values of EntryKind.
const (
	EntryIntent      = ledger.EntryIntent
	EntrySaved       = ledger.EntrySaved
	EntryRejected    = ledger.EntryRejected
	EntrySent        = ledger.EntrySent
	EntrySpent       = ledger.EntrySpent
	EntryUnconfirmed = ledger.EntryUnconfirmed
	EntryChecked     = ledger.EntryChecked
	EntryAdopted     = ledger.EntryAdopted
	EntryRecreated   = ledger.EntryRecreated
	EntryRestoring   = ledger.EntryRestoring
	EntryRestored    = ledger.EntryRestored
	EntryRecovery    = ledger.EntryRecovery
	EntryAuditDue    = ledger.EntryAuditDue
	EntryReleased    = ledger.EntryReleased
	EntryKindLimit   = ledger.EntryKindLimit
)

// The values of Entry.Fate.
const (
	FateRetained  = ledger.FateRetained
	FateClaimed   = ledger.FateClaimed
	FateUncertain = ledger.FateUncertain
)

// The values of HoldingState.
const (
	StateOwned    = ledger.StateOwned
	StateSent     = ledger.StateSent
	StateIncoming = ledger.StateIncoming
	StateRotating = ledger.StateRotating
)

// The values of Health.
const (
	HealthNoQuorum    = check.HealthNoQuorum
	HealthHealthy     = check.HealthHealthy
	HealthFractured   = check.HealthFractured
	HealthPending     = check.HealthPending
	HealthSpent       = check.HealthSpent
	HealthUnknownCoin = check.HealthUnknownCoin
)

// The values of ServerState.
const (
	ServerUnreachable = check.ServerUnreachable
	ServerPass        = check.ServerPass
	ServerOlder       = check.ServerOlder
	ServerNoNumber    = check.ServerNoNumber
	ServerVoted       = check.ServerVoted
	ServerSuperseded  = check.ServerSuperseded
	ServerFenced      = check.ServerFenced
)

// The values of Outcome.
const (
	OutcomePending         = transfer.OutcomePending
	OutcomeSaved           = transfer.OutcomeSaved
	OutcomeAlreadyReceived = transfer.OutcomeAlreadyReceived
	OutcomeTaken           = transfer.OutcomeTaken
	OutcomeInvalid         = transfer.OutcomeInvalid
)
