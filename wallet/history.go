package wallet

import (
	"cmp"
	"fmt"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/walletstore"
)

// OperationID identifies an operation within one wallet. It is never 0 and is below 2^53. IDs ascend
// in the order of the history, with gaps, and do not repeat after a restore or a rollback.
type OperationID uint64

// OperationKind is the type of an [Operation].
type OperationKind string

// The operation kinds.
const (
	KindSend    OperationKind = "send"
	KindReceive OperationKind = "receive"
	KindMint    OperationKind = "mint"
	KindCancel  OperationKind = "cancel"
	KindRotate  OperationKind = "rotate"
	// KindRepair holds the coins that were fixed within about one second.
	KindRepair OperationKind = "repair"
	// KindRestore holds the coins that [Restore] or a check found on the servers.
	KindRestore OperationKind = "restore"
	// KindSpent holds coins that left without a payment of this wallet, because another copy of it spent them.
	KindSpent OperationKind = "spent"
)

// MaxOperationCoins is the most coins that an [Operation] lists.
const MaxOperationCoins = walletstore.MaxSummaryCoins

// Operation is one item of the history, with what has become of its coins so far. Its counts
// are the values of those coins, except DistinctCoins and the counts of a KindRepair; see [MaxAmount].
type Operation struct {
	ID             OperationID   `json:"id"`
	Kind           OperationKind `json:"kind"`
	Time           time.Time     `json:"time"`
	IdempotencyKey string        `json:"idempotency_key,omitempty"`
	// Amount is the value of all its coins, and CoinCount the earlier name of that. DistinctCoins is their number.
	Amount        int `json:"amount"`
	CoinCount     int `json:"coin_count"`
	DistinctCoins int `json:"distinct_coins"`
	// Pending counts unfinished transfers; for KindSend, the coins not known to be claimed.
	Pending int `json:"pending"`
	// Saved counts the coins that this wallet got or repaired; for KindSend, those that it took back.
	Saved int `json:"saved"`
	// Taken counts the coins that this wallet did not get; for KindSend, those that were claimed.
	Taken int `json:"taken"`
	// Invalid counts those of Taken whose spend tokens matched no record.
	Invalid int `json:"invalid,omitempty"`
	// Uncertain counts those of Saved and Taken of a KindSend that a restore or [Host.RecoverWallet] found decided, also in an intact wallet, or that a copy of the wallet
	// decided, and of which the servers no longer show whether they were claimed or taken back. Ask the payee before paying again.
	// For a KindReceive it counts those of Taken that have [OutcomeUncertain].
	Uncertain int `json:"uncertain,omitempty"`
	// AlreadyReceived counts the coins that another operation, or another copy of this wallet, got.
	AlreadyReceived int `json:"already_received,omitempty"`
	// BalanceChange is the value that the operation has added to the wallet so far; a send
	// removes its coins when they are claimed. Over the history it adds up to Owned, Sent and Rotating of [Balance].
	BalanceChange int `json:"balance_change"`
	// IsCapped means that the magnitude of a value is above MaxAmount, and is given as that. Only a 32-bit program sets it.
	IsCapped bool `json:"is_capped,omitempty"`
	// ClaimTime is when the wallet last saw a coin of a KindSend claimed, or zero.
	ClaimTime time.Time `json:"claim_time,omitzero"`
	// Coins lists the first MaxOperationCoins coins.
	Coins []CoinID `json:"coins"`
	// Servers lists the servers that a KindRepair operation fixed.
	Servers []int `json:"servers,omitempty"`
	// Price is the [ReceiveRequest.Amount] of a KindReceive, or 0.
	Price int `json:"price,omitempty"`
	// IsUnsettled means that a KindReceive is all or nothing, and may still pay change or a refund.
	IsUnsettled bool `json:"is_unsettled,omitempty"`
	// IsWithheld is [TransferResult.IsWithheld].
	IsWithheld bool `json:"is_withheld,omitempty"`
	// Purpose is set in a KindReceive that has paid something back, and in the KindSend with which
	// it did. RepaymentID is that send in the receive, and ReceiveID that receive in the send.
	Purpose     Purpose     `json:"purpose,omitempty"`
	RepaymentID OperationID `json:"repayment_id,omitempty"`
	ReceiveID   OperationID `json:"receive_id,omitempty"`
	// Peer is the other account of an operation that belongs to a [Host.Transfer].
	Peer string `json:"peer,omitempty"`
	// IsUndelivered means that the request had a [Deferral] and no key, and is not marked as reported.
	IsUndelivered bool `json:"-"`
}

// HistoryQuery selects a page of the history. The zero value selects all of it, newest first.
type HistoryQuery struct {
	// Before is 0, or the Next of the previous page.
	Before OperationID
	// After selects the operations that follow one, oldest first. It excludes Before.
	After OperationID
	// IsAscending selects the oldest operation first. After implies it.
	IsAscending bool
	// Limit is the most operations to return, or 0 for no limit.
	Limit int
}

// HistoryPage is a result of [Wallet.History].
type HistoryPage struct {
	Operations []Operation `json:"operations"`
	// Next is the Before or After of the next page, or 0 after the last page.
	Next OperationID `json:"next,omitempty"`
	// Unit is the fleet's, or zero.
	Unit fleet.Unit `json:"unit,omitzero"`
	// RestoreUnfinished means that the history may lack the coins that the restore finds; see [ErrRestoreUnfinished].
	RestoreUnfinished bool `json:"restore_unfinished,omitempty"`
}

// History returns a page of operations. It asks no server and changes nothing. A reader that always passes the last
// ID that it got as After misses no operation: if a restore has lost that one, the error is a [CursorError].
// The other error to expect is [ErrInvalidRequest].
func (w *Wallet) History(query HistoryQuery) (HistoryPage, error) {
	page := HistoryPage{Operations: []Operation{}, Unit: w.Fleet().GetUnit(), RestoreUnfinished: w.client.IsRestoring()}
	cursor, isAscending := max(query.Before, query.After), query.IsAscending || query.After != 0
	if isAscending && query.Before != 0 {
		return page, fmt.Errorf("%w: before is set in an ascending query, expected after", ErrInvalidRequest)
	}
	if err := checkLimit(query.Limit); err != nil {
		return page, err
	}
	if err := w.checkCursor(query.After); err != nil {
		return page, err
	}
	for operation, err := range w.store.ListSummaries(uint64(cursor), isAscending) {
		if err != nil {
			return page, err
		}
		if query.Limit > 0 && len(page.Operations) == query.Limit {
			page.Next = page.Operations[query.Limit-1].ID
			break
		}
		page.Operations = append(page.Operations, convertOperation(operation))
	}
	return page, nil
}

// Operation returns one item of the history. The error to expect is [ErrNotFound].
func (w *Wallet) Operation(id OperationID) (Operation, error) {
	operation, err := w.store.FindSummary(uint64(id))
	if operation == nil {
		return Operation{}, cmp.Or(err, buildOperationError(id))
	}
	return convertOperation(operation), nil
}

func buildOperationError(id OperationID) error {
	return fmt.Errorf("%w: the history has no operation with ID %d", ErrNotFound, id)
}

func convertOperation(operation *walletstore.Operation) Operation {
	amounts := operation.SumAmounts()
	converted := Operation{
		ID: OperationID(operation.ID), Kind: OperationKind(operation.Kind.String()), Time: operation.Time,
		IdempotencyKey: operation.Key, DistinctCoins: operation.CountCoins(), Servers: listServers(operation.Servers),
		BalanceChange: limitAmount(operation.BalanceChange), ClaimTime: operation.ClaimTime, IsUndelivered: operation.ResultState >= walletstore.DeliveryDue,
		AlreadyReceived: limitAmount(amounts[walletstore.StatusAdopted]),
		Pending:         limitAmount(amounts[walletstore.StatusOpen]),
		Saved:           limitAmount(amounts[walletstore.StatusSaved]),
		Taken:           limitAmount(amounts[walletstore.StatusGone] + amounts[walletstore.StatusInvalid]),
		Invalid:         limitAmount(amounts[walletstore.StatusInvalid]),
		Uncertain:       limitAmount(operation.UncertainCount),
		Coins:           make([]CoinID, min(len(operation.Coins), MaxOperationCoins)),
	}
	var total int64
	for _, amount := range amounts {
		total += amount
	}
	converted.Amount, converted.CoinCount = limitAmount(total), limitAmount(total)
	converted.IsCapped = max(total, operation.BalanceChange, -operation.BalanceChange) > MaxAmount
	if operation.Repayment != nil {
		converted.addRepayment(operation)
	}
	if peer := operation.Peer; peer != nil {
		converted.Peer, converted.Price = peer.Account, max(converted.Price, limitAmount(peer.Amount))
	}
	for index := range converted.Coins {
		converted.Coins[index] = CoinID(operation.Coins[index].Coin)
	}
	return converted
}
