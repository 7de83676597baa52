package ledger

import (
	"errors"
	"fmt"
	"strconv"

	"example.com/lodestone/internal/protocol/coin"
)

// Errors of a change to the Gap.
var (
	// ErrOtherGap means that a RestoreID is not the current one.
	ErrOtherGap = errors.New("the restore ID is not the current one")
	// ErrNotMoved means that the wallet's files are known not to be the newest copy.
	ErrNotMoved = errors.New("a move does not explain the gap")
)

// RestoreID identifies the latest gap of a wallet. It is random, and 0 before the first gap.
type RestoreID uint64

// String returns id as 16 hexadecimal digits.
func (id RestoreID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText returns the String of id.
func (id RestoreID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reverses MarshalText.
func (id *RestoreID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil || len(text) != 16 {
		return fmt.Errorf("the restore ID is %.32q, expected 16 hexadecimal digits", text)
	}
	*id = RestoreID(value)
	return nil
}

// GapCause is how a wallet learned of a gap. The values are part of the stored format.
type GapCause uint8

// The causes. The zero value means that the wallet has had no gap.
const (
	// CauseRestore means that the wallet was created from a backup, or replaces a lost or damaged one.
	CauseRestore GapCause = iota + 1
	// CauseOlderCopy means that the wallet's files are known to be an older copy.
	CauseOlderCopy
	// CauseCopy means that the wallet's files are a copy, which may be the newest one.
	CauseCopy
	// CauseUnexplainedTransfer means that a quorum shows a transfer of which the wallet has no record.
	CauseUnexplainedTransfer
	// CauseMove is CauseCopy after the user has confirmed that the copy is the newest and only one.
	CauseMove
)

// Gap describes the latest return of a wallet to an earlier state, by which it may have forgotten operations.
type Gap struct {
	RestoreID RestoreID
	Cause     GapCause
	// IsOpen means that the operator has not acknowledged the gap.
	IsOpen bool
	// wasOpen and wasRestoring are the state before the gap, to which a confirmed move returns.
	wasOpen, wasRestoring bool
	// hadForgotten is the result of Ledger.HasForgotten before the gap.
	hadForgotten bool
}

// The flags in the Stamp of an EntryGapState, above the cause.
const (
	gapFlagOpen = 1 << (8 + iota)
	gapFlagWasOpen
	gapFlagWasRestoring
	gapFlagHadForgotten
)

// BuildGapEntry returns the entry that begins the gap id, which must not be 0.
func BuildGapEntry(id RestoreID, cause GapCause) Entry {
	return Entry{Kind: EntryGap, Reference: uint64(id), Stamp: uint32(cause)}
}

// BuildStateEntry returns the entry that replaces the wallet's Gap with g, and changes no coin.
func (g Gap) BuildStateEntry() Entry {
	entry := Entry{Kind: EntryGapState, Reference: uint64(g.RestoreID), Stamp: uint32(g.Cause)}
	for index, isSet := range []bool{g.IsOpen, g.wasOpen, g.wasRestoring, g.hadForgotten} {
		if isSet {
			entry.Stamp |= gapFlagOpen << index
		}
	}
	return entry
}

func (l *Ledger) applyGapEntry(entry *Entry) {
	state, gap := l.editRestore(), Gap{RestoreID: RestoreID(entry.Reference), Cause: GapCause(entry.Stamp)}
	switch entry.Kind {
	case EntryGap:
		if gap.RestoreID == state.gap.RestoreID {
			return // After a crash, a host begins its gap again in every wallet.
		}
		gap.IsOpen, gap.wasOpen, gap.wasRestoring = true, l.GetGap().IsOpen, l.IsRestoring()
		gap.hadForgotten = l.HasForgotten()
		l.markRestoredCoins(gap.Cause)
		state.restoreProgress = restoreProgress{isUnfinished: true, isForGap: true, undecided: state.undecided}
	case EntryGapState:
		gap.IsOpen = entry.Stamp&gapFlagOpen != 0
		gap.wasOpen, gap.wasRestoring = entry.Stamp&gapFlagWasOpen != 0, entry.Stamp&gapFlagWasRestoring != 0
		gap.hadForgotten = entry.Stamp&gapFlagHadForgotten != 0
	default:
		previous := l.GetGap()
		gap = Gap{RestoreID: previous.RestoreID, Cause: CauseMove, IsOpen: previous.IsOpen && previous.wasOpen}
		gap.hadForgotten = previous.hadForgotten
		l.clearCopiedMarks()
		if !previous.wasRestoring {
			state.restoreProgress = restoreProgress{}
		}
	}
	state.gap = gap
}

// GetGap returns the latest Gap, or the zero value.
func (l *Ledger) GetGap() Gap { return l.getRestore().gap }

// HasForgotten reports whether the wallet has ever had a gap that no confirmed move has taken back.
func (l *Ledger) HasForgotten() bool {
	gap := l.GetGap()
	return gap.IsOpen || gap.hadForgotten || gap.Cause != 0 && gap.Cause != CauseMove
}

// AcceptsUnknownKey reports whether an idempotency key that the wallet has not stored may pay or mint.
// named is the RestoreID that was current when the caller created the key, or 0 if the request has none.
func (l *Ledger) AcceptsUnknownKey(named RestoreID) bool {
	gap := l.GetGap()
	return !gap.IsOpen || named == gap.RestoreID
}

// BuildAcknowledgement returns the entry, if any, that closes the gap id, or ErrOtherGap.
func (l *Ledger) BuildAcknowledgement(id RestoreID) ([]Entry, error) {
	gap := l.GetGap()
	if id != gap.RestoreID {
		return nil, fmt.Errorf("%w: it is %s, expected %s", ErrOtherGap, id, gap.RestoreID)
	}
	if !gap.IsOpen {
		return nil, nil
	}
	gap.IsOpen = false
	return []Entry{gap.BuildStateEntry()}, nil
}

// IsUnexplained reports whether the wallet has noticed g by itself, from the servers' reports.
func (g Gap) IsUnexplained() bool { return g.Cause == CauseUnexplainedTransfer }

// CheckMove returns ErrNotMoved if g shows that the wallet's files are not the newest copy.
func (g Gap) CheckMove() error {
	if g.Cause != CauseOlderCopy && !g.IsUnexplained() {
		return nil
	}
	return fmt.Errorf("%w: the wallet has forgotten operations, so gap %s stays", ErrNotMoved, g.RestoreID)
}

// BuildMoveConfirmation returns the entry, if any, that takes back a gap with CauseCopy.
func (l *Ledger) BuildMoveConfirmation() []Entry {
	if l.GetGap().Cause != CauseCopy {
		return nil
	}
	return []Entry{{Kind: EntryMoveConfirmed}}
}

// Evidence is what an entry shows about operations that the wallet has forgotten. The values ascend by strength.
type Evidence uint8

// The kinds of evidence.
const (
	// EvidenceNone means that the wallet's own operations explain the entry.
	EvidenceNone Evidence = iota
	// EvidenceKnownGap means that a forgotten operation explains the entry, and that it fits a known gap.
	EvidenceKnownGap
	// EvidenceNewGap means that no known gap explains the entry.
	EvidenceNewGap
)

// FindEvidence returns the Evidence of entry, which is not applied yet. The kinds
// that give any are built from the reports of a quorum, never from one server's.
func (l *Ledger) FindEvidence(entry *Entry) Evidence {
	if entry.Kind != EntrySpent && entry.Kind != EntrySaved && entry.Kind != EntryAdopted {
		return EvidenceNone
	}
	version := entry.Version
	held, isHeld := l.holdings[version.Coin]
	if entry.Kind == EntrySpent {
		if !isHeld || held.generation != version.Generation {
			return EvidenceNone
		}
		return held.explainDeparture()
	}
	if l.IsCredited(version) || held.generation > version.Generation {
		return EvidenceNone
	}
	intent := l.intents[coin.Version{Coin: version.Coin, Generation: version.Generation - 1}]
	isRotation := intent != nil && len(intent.Tokens) == 0 && held.generation == intent.Version.Generation
	evidence := EvidenceNone
	if isHeld && !isRotation {
		evidence = held.explainDeparture()
	}
	switch {
	case entry.Kind == EntrySaved:
		return evidence
	// A forgotten transfer may be undecided during the search, and win when its payment is received again.
	case l.getRestore().isForGap, intent != nil && l.GetGap() != Gap{} && (!isRotation || intent.Mark != MarkNone):
		return max(evidence, EvidenceKnownGap)
	// The wallet's own ballots for an early offer may have won since, and it has not kept their memo.
	//safeguard:false early-offer-explains-own-record hasEarlyOffer
	case intent != nil && len(intent.Tokens) > 0 && l.getRestore().hasEarlyOffer:
		return evidence
	default:
		return EvidenceNewGap
	}
}

// explainDeparture returns the Evidence of a transfer of h that this wallet did not make.
func (h holding) explainDeparture() Evidence {
	switch {
	case h.isSent:
		return EvidenceNone
	case h.mark != MarkNone:
		return EvidenceKnownGap
	default:
		return EvidenceNewGap
	}
}
