package ledger

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// EntryKind is the type of an Entry. The values are part of the wallet's stored format.
type EntryKind uint8

// The entry kinds. For a transfer, Entry.Version is the version being spent in
// EntryIntent and EntryRejected, and the version created in EntrySaved and EntryAdopted.
const (
	// EntryIntent starts a transfer of Version to this wallet. It has Tokens, or
	// MintSignature for generation 0, or neither for a self-transfer. Its ballots carry Memo.
	EntryIntent EntryKind = iota + 1
	// EntrySaved makes Version owned, with Memo and UnconfirmedServers, and ends the intent that created it, if any.
	EntrySaved
	// EntryRejected ends the intent for Version without a coin.
	EntryRejected
	// EntrySent records that the spend tokens of Version were handed out.
	EntrySent
	// EntrySpent records that a quorum holds a later owner than Version.
	EntrySpent
	// EntryUnconfirmed replaces the UnconfirmedServers of Version, and raises its stamps.
	EntryUnconfirmed
	// EntryChecked records that no recovery of Server up to its Incarnations count concerns a confirmed coin.
	// A Stamp above that count is the number that Server alone has stated, in the epoch Reference.
	EntryChecked
	// EntryAdopted is EntrySaved for a version that another copy of the wallet saved. It is not new money.
	EntryAdopted
	// EntryRecreated starts the restore that belongs to a gap, as EntryGap does.
	EntryRecreated
	// EntryRestoring records an unfinished restore, which has covered the coin IDs below Version.Coin.
	EntryRestoring
	// EntryRestored ends the restore.
	EntryRestored
	// EntryRecovery makes Server unconfirmed for each coin at or above the horizon Stamp, then acts as EntryChecked.
	EntryRecovery
	// EntryAuditDue sets the Stamp at which every coin is next checked on every server.
	EntryAuditDue
	// EntryGap begins the gap with the RestoreID Reference and the GapCause Stamp. It marks
	// the intents and the coins that are not sent, and starts a restore.
	EntryGap
	// EntryGapState replaces the Gap and nothing else; see Gap.BuildStateEntry.
	EntryGapState
	// EntryMoveConfirmed takes back the latest EntryGap, which has CauseCopy, except for its RestoreID.
	EntryMoveConfirmed
	// EntryEarlyOffer records that the wallet has given up a payment of a generation that did not exist yet.
	EntryEarlyOffer
	// EntryReserved keeps the held Version for the change of a receive: no other send, and no rotate, takes it.
	EntryReserved
	// EntryReleased ends the reservation of Version, as EntrySent does.
	EntryReleased
	// EntryKindLimit is one more than the highest kind.
	EntryKindLimit
)

// Fate is how a held version ended when the wallet itself did not transfer it. The Driver derives the history from it.
type Fate uint8

// The fates. The zero value leaves the history to the entry's kind and generations.
const (
	// FateRetained means that a copy of the wallet cancelled or rotated the version, and has only done that since.
	FateRetained Fate = iota + 1
	// FateClaimed means that a copy of the wallet received the version as a payment.
	FateClaimed
	// FateUncertain means that the servers' records no longer show whether the version was claimed or taken back.
	FateUncertain
)

// DeriveFate returns the Fate of generation held, given that the seed has the later generation adopted with tenure.
func DeriveFate(held, adopted coin.Generation, tenure coin.Tenure) Fate {
	switch {
	case held == 0 || held >= adopted:
		return 0
	case adopted-held <= tenure.Count:
		return FateRetained
	case tenure.IsExact && adopted-held == tenure.Count+1:
		return FateClaimed
	default:
		return FateUncertain
	}
}

// Entry is one change to a wallet's durable state. Replaying all entries in
// order through Apply restores the state.
type Entry struct {
	Kind    EntryKind
	Version coin.Version
	Memo    coin.Memo
	// Value is the coin's, in an EntryIntent, EntrySaved, EntryAdopted, EntrySent or EntrySpent.
	Value coin.Value
	// HeldGeneration is the generation of the coin that the wallet held before an EntrySaved,
	// EntryAdopted or EntrySpent, or 0. The Driver derives the history's balance changes from it. It is not stored.
	HeldGeneration coin.Generation
	// Fate is what became of the held generation, for an EntrySaved, EntryAdopted or EntrySpent.
	// FateUncertain in an EntryRejected means that the transfer may have won. It is not stored.
	Fate Fate
	// IsInvalid means that the offer of an EntryRejected was invalid, not taken. The Driver derives the history from it. It is not stored.
	IsInvalid bool
	// IsLostRace means that another mint has created the coin of an EntryRejected. It is not stored either.
	IsLostRace bool
	// IsMemoDerived means that an EntryIntent belongs to an idempotency key, so a restore keeps its Memo.
	IsMemoDerived bool
	// EarlierMemo is the Memo that a pending intent had before its request got or lost a key, or zero. Ballots with
	// it may still win. It is stored as an EntryIntent that precedes this one, and has the other IsMemoDerived.
	EarlierMemo coin.Memo
	// IsReserved reserves the coin which an EntrySaved credits, or which an EntryIntent will; see EntryReserved.
	IsReserved bool
	// Mark is that of the coin which an EntrySaved or EntryAdopted credits, or which an EntryIntent will.
	Mark Mark
	// UnconfirmedServers holds the servers on which the coin is not known to pass.
	UnconfirmedServers quorum.Set
	// Reference is the caller's label for the operation. EntrySaved, EntryAdopted
	// and EntryRejected repeat the Reference of their intent.
	Reference     uint64
	Tokens        []coin.SpendToken
	MintSignature *[64]byte
	Server        coin.ServerIndex
	Incarnations  uint32
	// Stamp is the servers' logical time of the coin's votes, and RepairStamp that of its repair on RepairedServers.
	Stamp, RepairStamp uint32
	RepairedServers    quorum.Set
}
