package walletstore

import (
	"encoding/binary"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

// Account is what a host knows of a wallet without loading it, as of the wallet's last commit.
type Account struct {
	// Name is empty if damage has destroyed it.
	Name string
	Seed coin.Seed
	AccountSummary
	// Number is that of [Store.GetNumber].
	Number uint32
	// IsDamaged means that the wallet has a [Store.DamageErr].
	IsDamaged bool
	hasLabels bool
	// isReplaced means that a newer wallet has the name, or will have it after its first commit.
	isReplaced bool
}

// IsInService reports whether a is neither closed nor damaged.
func (a *Account) IsInService() bool { return !a.IsClosed && !a.IsDamaged }

func (a *Account) getIdentity() Identity {
	return Identity{Name: a.Name, Seed: a.Seed, HasLabels: a.hasLabels, isClosed: a.IsClosed}
}

func (a *Account) setIdentity(identity Identity) {
	a.Name, a.Seed, a.hasLabels, a.IsClosed = identity.Name, identity.Seed, identity.HasLabels, identity.isClosed
}

// AccountSummary is the part of an [Account] that changes.
type AccountSummary struct {
	// RestoreID, GapCause and IsGapOpen are those of the wallet's client.Gap.
	RestoreID client.RestoreID
	// lastID is the highest ID in the history.
	lastID uint64
	// amounts is nil if every coin is worth 1 and none is reserved. What it points to never changes.
	amounts *client.Amounts
	// The counts are those of a client.Balance.
	Owned, Sent, Incoming, Rotating, Suspect, Restored uint32
	IntentCount                                        uint32
	// newestStamp is at least the stamps of each held coin.
	newestStamp replica.Stamp
	GapCause    client.GapCause
	IsGapOpen   bool
	// IsRestoring and IsGapMissing are the results of the client's methods.
	IsRestoring, IsGapMissing bool
	IsClosed                  bool
}

// GetGap returns the exported fields of the wallet's gap.
func (s *AccountSummary) GetGap() client.Gap {
	return client.Gap{RestoreID: s.RestoreID, Cause: s.GapCause, IsOpen: s.IsGapOpen}
}

func (s *AccountSummary) getBalance() client.Balance {
	return client.Balance{
		Owned: int(s.Owned), Sent: int(s.Sent), Incoming: int(s.Incoming), Rotating: int(s.Rotating),
		Suspect: int(s.Suspect), Restored: int(s.Restored),
	}
}

// GetAmounts returns the value of the wallet's coins.
func (s *AccountSummary) GetAmounts() client.Amounts {
	if s.amounts == nil {
		return s.getBalance().GetUnitAmounts()
	}
	return *s.amounts
}

func (s *AccountSummary) isEqual(other AccountSummary) bool {
	hasEqualAmounts := s.GetAmounts() == other.GetAmounts()
	other.amounts = s.amounts
	return hasEqualAmounts && *s == other
}

func (s *AccountSummary) countHeldCoins() int { return int(s.Owned) + int(s.Sent) + int(s.Rotating) }

func summarizeWallet(h *header, l *ledger.Ledger) AccountSummary {
	balance, gap, stamps := l.GetBalance(), l.GetGap(), l.GetNewestStamps()
	summary := AccountSummary{
		Owned: uint32(balance.Owned), Sent: uint32(balance.Sent), Incoming: uint32(balance.Incoming),
		Rotating: uint32(balance.Rotating), Suspect: uint32(balance.Suspect), Restored: uint32(balance.Restored),
		IntentCount: uint32(l.CountIntents()), newestStamp: max(stamps.Vote, stamps.Repair),
		RestoreID: gap.RestoreID, GapCause: gap.Cause, IsGapOpen: gap.IsOpen,
		IsRestoring: l.IsRestoring(), IsGapMissing: l.IsGapMissing(), IsClosed: h.isClosed, lastID: h.lastID,
	}
	if amounts := l.GetAmounts(); amounts != balance.GetUnitAmounts() {
		summary.amounts = new(amounts)
	}
	return summary
}

// The flags of a row of the catalog, above those of a wallet record.
const (
	accountFlagSummary = walletFlagClosed << (1 + iota)
	accountFlagGapOpen
	accountFlagRestoring
	accountFlagGapMissing
	accountFlagAmounts
)

func (s *AccountSummary) listCounts() [8]*uint32 {
	return [...]*uint32{
		&s.Owned, &s.Sent, &s.Incoming, &s.Rotating, &s.Suspect, &s.Restored, &s.IntentCount, (*uint32)(&s.newestStamp),
	}
}

// encodeAccount returns the row of a in the catalog. Without hasSummary it has only the name and the closure.
func encodeAccount(a *Account, hasSummary bool) []byte {
	row, flags := appendBytes(make([]byte, 0, 128), []byte(a.Name)), encodeFlag(a.IsClosed, walletFlagClosed)
	if !hasSummary {
		return append(row, flags)
	}
	flags |= accountFlagSummary | encodeFlag(a.hasLabels, walletFlagLabels) |
		encodeFlag(a.IsGapOpen, accountFlagGapOpen) | encodeFlag(a.IsRestoring, accountFlagRestoring) |
		encodeFlag(a.IsGapMissing, accountFlagGapMissing) | encodeFlag(a.amounts != nil, accountFlagAmounts)
	row = append(append(row, flags), a.Seed[:]...)
	for _, count := range a.listCounts() {
		row = binary.AppendUvarint(row, uint64(*count))
	}
	row = binary.AppendUvarint(row, a.lastID)
	row = append(binary.AppendUvarint(row, uint64(a.RestoreID)), byte(a.GapCause))
	if a.amounts != nil {
		for _, amount := range a.amounts.ListParts() {
			row = binary.AppendUvarint(row, uint64(*amount))
		}
	}
	return row
}

// readAccount reverses encodeAccount into a.
func (d *decoder) readAccount(a *Account) (hasSummary bool) {
	a.Name = string(d.readBytes())
	flags := d.readByte()
	a.IsClosed, a.amounts = flags&walletFlagClosed != 0, nil
	if flags&accountFlagSummary == 0 {
		return false
	}
	a.hasLabels, a.IsGapOpen = flags&walletFlagLabels != 0, flags&accountFlagGapOpen != 0
	a.IsRestoring, a.IsGapMissing = flags&accountFlagRestoring != 0, flags&accountFlagGapMissing != 0
	d.readFull(a.Seed[:])
	for _, count := range a.listCounts() {
		*count = d.readUint32()
	}
	a.lastID, a.RestoreID, a.GapCause = d.readUint64(), client.RestoreID(d.readUint64()), client.GapCause(d.readByte())
	if flags&accountFlagAmounts != 0 {
		a.amounts = &client.Amounts{}
		for _, amount := range a.amounts.ListParts() {
			*amount = int64(d.readUint64())
		}
	}
	return true
}

// Totals are the sums over the accounts of a host. Only AccountCount and OpenGapCount omit the closed ones.
type Totals struct {
	// Balance, Amounts, RestoringCount and OpenGapCount omit the damaged accounts.
	client.Balance
	Amounts                                                  client.Amounts
	AccountCount, DamagedCount, RestoringCount, OpenGapCount int
}

// addAccount adds a to t if sign is 1, and subtracts it if sign is -1.
func (t *Totals) addAccount(a *Account, sign int) {
	if a.isReplaced {
		return
	}
	t.AccountCount += sign * int(encodeFlag(!a.IsClosed, 1))
	if a.IsDamaged {
		t.DamagedCount += sign
		return
	}
	t.Amounts.AddAmounts(a.GetAmounts(), int64(sign))
	t.Owned += sign * int(a.Owned)
	t.Sent += sign * int(a.Sent)
	t.Incoming += sign * int(a.Incoming)
	t.Rotating += sign * int(a.Rotating)
	t.Suspect += sign * int(a.Suspect)
	t.Restored += sign * int(a.Restored)
	t.RestoringCount += sign * int(encodeFlag(a.IsRestoring, 1))
	t.OpenGapCount += sign * int(encodeFlag(a.IsGapOpen && !a.IsClosed, 1))
}
