package operation

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// Kind is the type of a Record. The values are part of the stored format.
type Kind uint8

// The operation kinds.
const (
	KindSend Kind = iota + 1
	KindReceive
	KindMint
	KindCancel
	KindRotate
	KindRepair
	KindRestore
	KindSpent
	// KindLimit is one more than the highest kind.
	KindLimit
)

// String returns the lower-case name of k.
func (k Kind) String() string {
	return [...]string{"", "send", "receive", "mint", "cancel", "rotate", "repair", "restore", "spent"}[k]
}

// Status is what became of one coin of a Record. The values are part of the stored format.
type Status uint8

// The coin statuses.
const (
	// StatusOpen is an unfinished transfer, or a sent coin without a known claim.
	StatusOpen Status = iota
	// StatusSaved means that this wallet got the coin: for KindSend, that it took the coin back.
	StatusSaved
	// StatusGone means that this wallet did not get the coin: for KindSend, that it was claimed.
	StatusGone
	// StatusAdopted means that another operation, or another copy of this wallet, got the coin for it.
	StatusAdopted
	// StatusInvalid means that a quorum does not accept the spend tokens.
	StatusInvalid
	// StatusLimit is one more than the highest status.
	StatusLimit
)

// IsCredit reports whether s means that the coin was transferred to this wallet.
func (s Status) IsCredit() bool { return s == StatusSaved || s == StatusAdopted }

// ResultState says whether an operation still holds its automatic key. The values are part of the stored format.
type ResultState uint8

// The result states.
const (
	// ResultNotDue is the state after the report, and that of an operation with a key of its caller.
	ResultNotDue ResultState = iota
	// ResultDue means that no call has returned the final outcome.
	ResultDue
	// DeliveryDue means that the caller has not confirmed that it has the final outcome.
	DeliveryDue
	// ResumeDue is DeliveryDue for a transfer that a call returned as pending, or that a resume has taken up.
	// A resume reports it too.
	ResumeDue
	// DeliveryUnknown is the state of a send or mint that was unreported when the wallet's files were copied. The
	// original may have reported it since, unless a confirmed move has closed the gap. It is stored as 0.
	DeliveryUnknown
	// ResultStateLimit is one more than the highest state.
	ResultStateLimit
)

// Coin is one coin of a Record. For a transfer, Version is the version spent.
type Coin struct {
	coin.Version
	Value  coin.Value
	Status Status
	// Memo is that of the record which a copy of the wallet saved for this coin, or zero. It shows the copy's key.
	Memo coin.Memo
	// HasLostRace means that another mint has created the coin. It has no intent, and is open until it is replaced.
	HasLostRace bool
	// IsUncertain means that a receive or cancel with StatusGone may have got the coin, and another copy have spent it.
	IsUncertain bool
}

// GetAmount returns the value of c, in a type whose sums do not wrap in a 32-bit program.
func (c Coin) GetAmount() int64 { return int64(c.Value.GetAmount()) }

// isSavedByCopy reports whether a copy of the wallet transferred c under the same key.
func (c Coin) isSavedByCopy() bool { return c.Status == StatusSaved && c.Memo != coin.Memo{} }

// Record is one operation of a wallet's history.
type Record struct {
	// ID is assigned by the Storage. IDs ascend in the order of storage.
	ID   uint64
	Kind Kind
	// Time is stored in milliseconds, as is ClaimTime, at which a coin of a KindSend was last seen claimed.
	Time, ClaimTime time.Time
	// Key is the caller's idempotency key, or empty. RequestDigest identifies the request.
	Key           string
	RequestDigest []byte
	ResultState   ResultState
	// Servers holds the servers that a KindRepair operation fixed.
	Servers quorum.Set
	Coins   []Coin
	// StatusCounts holds the number of coins with each status.
	StatusCounts [StatusLimit]int
	// BalanceChange is the operation's share of the value of the held coins. The Tracker computes it.
	BalanceChange int64
	// UncertainCount is the value of the coins of a send, receive or cancel whose status says only
	// whether the wallet has them.
	UncertainCount int64
	// RestoreID is the one that was current when a KindMint was stored.
	RestoreID client.RestoreID
	// Repayment is nil except in an all-or-nothing receive, and in the send of its change or refund.
	Repayment *Repayment
	// Peer is nil except in a transfer between two accounts of a host.
	Peer *Peer
	// SummaryAmounts is the result of SumAmounts if Coins is truncated and any coin is worth more than 1, or nil.
	SummaryAmounts *[StatusLimit]int64
	// isChanged means that the record is in the next batch of a Tracker.
	isChanged bool
}

// AddCoin appends item to the coins of r.
func (r *Record) AddCoin(item Coin) {
	r.Coins = append(r.Coins, item)
	r.StatusCounts[item.Status]++
}

// mayHaveUncertainCoins reports whether r is a receive or a caller's cancel, whose caller credits what it has saved.
func (r *Record) mayHaveUncertainCoins() bool {
	return r.Kind == KindReceive || r.Kind == KindCancel && r.Peer == nil
}

// RecountStatuses gives r a copy of its coins, and computes StatusCounts, and the UncertainCount of a transfer.
func (r *Record) RecountStatuses() {
	r.Coins, r.StatusCounts = slices.Clone(r.Coins), [StatusLimit]int{}
	if r.mayHaveUncertainCoins() {
		r.UncertainCount = 0
	}
	for _, item := range r.Coins {
		r.StatusCounts[item.Status]++
		if item.IsUncertain {
			r.UncertainCount += item.GetAmount()
		}
	}
}

// CountCoins returns the number of coins of r, whose Coins may list only the first ones.
func (r *Record) CountCoins() (count int) {
	for _, statusCount := range r.StatusCounts {
		count += statusCount
	}
	return count
}

// SumAmounts returns the value of the coins with each status. The coins of a KindRepair count as 1.
func (r *Record) SumAmounts() [StatusLimit]int64 {
	if r.SummaryAmounts != nil {
		return *r.SummaryAmounts
	}
	amounts := r.getUnitAmounts()
	for _, item := range r.Coins {
		amounts[item.Status] += item.GetAmount() - 1
	}
	return amounts
}

// getUnitAmounts returns SumAmounts as if every coin were worth 1.
func (r *Record) getUnitAmounts() (amounts [StatusLimit]int64) {
	for status, count := range r.StatusCounts {
		amounts[status] = int64(count)
	}
	return amounts
}

// Truncate returns a copy of r with its sums and at most coinCount coins, and without the coins of its change.
func (r *Record) Truncate(coinCount int) Record {
	summary := *r
	if len(r.Coins) > coinCount {
		summary.Coins = r.Coins[:coinCount]
		if amounts := r.SumAmounts(); amounts != r.getUnitAmounts() {
			summary.SummaryAmounts = &amounts
		}
	}
	if r.IsUnsettled() {
		summary.Repayment = &Repayment{Price: r.Repayment.Price}
	}
	return summary
}

// IsOpen reports whether r has an open coin, or is unsettled.
func (r *Record) IsOpen() bool { return r.StatusCounts[StatusOpen] > 0 || r.IsUnsettled() }

// ListOpenVersions returns the coins with StatusOpen.
func (r *Record) ListOpenVersions() (versions []coin.Version) {
	for _, item := range r.Coins {
		if item.Status == StatusOpen {
			versions = append(versions, item.Version)
		}
	}
	return versions
}

// GetSpentVersion returns the version from which the coin at index was transferred.
// A restore lists the versions that it found.
func (r *Record) GetSpentVersion(index int) coin.Version {
	version := r.Coins[index].Version
	if r.Kind == KindRestore {
		version.Generation--
	}
	return version
}

// IsSendOrMint reports whether a repeat of r that is not recognized would pay again.
func (r *Record) IsSendOrMint() bool { return r.Kind == KindSend || r.Kind == KindMint }

// IsPendingTransfer reports whether r is a receive, mint, cancel or rotate with an open coin.
func (r *Record) IsPendingTransfer() bool {
	return r.Kind != KindSend && r.StatusCounts[StatusOpen] > 0
}

// IsUnreported reports whether the final outcome of r is still due to a caller without a key.
func (r *Record) IsUnreported() bool { return r.ResultState != ResultNotDue }

// isResultUnread reports whether r is unreported, and no call has returned its final outcome.
// A resume returns none of an all-or-nothing receive.
func (r *Record) isResultUnread() bool {
	return r.ResultState == ResultDue || r.ResultState == ResumeDue && r.Repayment != nil
}

// HasCallerKey reports whether the caller chose a key, by which it can always read the outcome of r.
func (r *Record) HasCallerKey() bool { return r.Key != "" && r.ResultState == ResultNotDue }

// HasAutomaticKey reports whether a request without a key continues r, if it has the same kind and digest.
func (r *Record) HasAutomaticKey() bool {
	return len(r.RequestDigest) > 0 && (r.IsUnreported() || r.Key == "" && r.IsPendingTransfer())
}

// IsKeyHolder reports whether r has used up its Key. A receive without a saved or open coin has not.
func (r *Record) IsKeyHolder() bool {
	return r.Kind != KindReceive || r.StatusCounts[StatusOpen]+r.StatusCounts[StatusSaved] > 0
}

// setKey gives r a key of its caller, or none. Only a pending transfer without one then awaits a report.
func (r *Record) setKey(key string) {
	r.Key, r.ResultState = key, ResultNotDue
	if key == "" && r.IsPendingTransfer() && r.Kind != KindRotate {
		r.ResultState = ResultDue
	}
}
