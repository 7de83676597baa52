package client

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// EntryKind is the type of an Entry. The values are part of the wallet's stored format.
type EntryKind uint8

// The entry kinds. For a transfer, Entry.Version is the version being spent in
// EntryIntent and EntryRejected, and the version created in EntrySaved.
const (
	// EntryIntent starts a transfer of Version to this wallet. It has Tokens, or
	// MintSignature for generation 0, or neither for a self-transfer.
	EntryIntent EntryKind = iota + 1
	// EntrySaved makes Version owned, with UnconfirmedServers, and ends the intent that created it, if any.
	EntrySaved
	// EntryRejected ends the intent for Version without a coin.
	EntryRejected
	// EntrySent records that the spend tokens of Version were handed out.
	EntrySent
	// EntrySpent records that a quorum holds a later owner than Version.
	EntrySpent
	// EntryUnconfirmed replaces the UnconfirmedServers of Version.
	EntryUnconfirmed
	// EntryChecked records that every coin was checked on Server at its Incarnations count.
	EntryChecked
)

// Entry is one change to a wallet's durable state. Replaying all entries in
// order through New restores the state.
type Entry struct {
	Kind    EntryKind
	Version coin.Version
	// HeldGeneration is the generation of the coin that the wallet held before an EntrySaved
	// or EntrySpent, or 0. The Host derives the history's balance changes from it. It is not stored.
	HeldGeneration coin.Generation
	// UnconfirmedServers holds the servers on which the coin is not known to pass.
	UnconfirmedServers quorum.Set
	// Reference is the caller's label for the operation. EntrySaved and
	// EntryRejected repeat the Reference of their intent.
	Reference     uint64
	Tokens        []coin.SpendToken
	MintSignature *[64]byte
	Server        coin.ServerIndex
	Incarnations  uint32
}
