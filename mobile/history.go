package mobile

import (
	"fmt"

	"example.com/lodestone/wallet"
)

// MaxPageSize is the highest limit of [Wallet.GetHistory].
const MaxPageSize = 1000

// Operation is one item of the history, with what has become of it so far. Amounts are in the fleet's smallest unit,
// except that a repair counts coins.
type Operation struct {
	// ID ascends with time. It has 16 digits, and so needs 64 bits.
	ID int64
	// Kind is "send", "receive", "cancel", "rotate", "mint", "repair", "restore" or "spent".
	Kind string
	// TimeMillis is the start of the operation in milliseconds since 1970.
	TimeMillis     int64
	IdempotencyKey string
	Amount         int64
	// Pending is the part of Amount that is undecided. For a send, it is not known to be claimed.
	Pending int64
	// Saved is the part that this wallet got. For a send, it was taken back.
	Saved int64
	// Taken is the part that this wallet did not get. For a send, it was claimed.
	Taken int64
	// Uncertain is the part of Saved and Taken about which the servers no longer tell. Ask the other party.
	Uncertain int64
	// BalanceChange is what the operation has added to the wallet so far. A send counts once it is claimed.
	BalanceChange int64
	// ClaimTimeMillis is when the wallet last saw a part of a send claimed, or 0.
	ClaimTimeMillis int64
	// Purpose is "change" or "refund" in a receive that has paid one, and in the send with which it did.
	// RepaymentID is that send in the receive, and ReceiveID that receive in the send.
	Purpose                string
	RepaymentID, ReceiveID int64
	// IsUnsettled means that a receive may still pay change or a refund. For IsWithheld, see [Receipt.State].
	IsUnsettled, IsWithheld bool
	// IsCapped means that the magnitude of a value is above 2^31 − 1 in a 32-bit program, and is given as that.
	IsCapped bool
}

// HistoryPage is a result of [Wallet.GetHistory].
type HistoryPage struct {
	// NextID is the beforeID of the next page, or 0 after the last page.
	NextID     int64
	operations []wallet.Operation
}

// GetCount returns the number of operations on the page.
func (p *HistoryPage) GetCount() int { return len(p.operations) }

// GetOperation returns the operation at index, which is below GetCount. The newest has index 0.
func (p *HistoryPage) GetOperation(index int) (*Operation, error) {
	if index < 0 || index >= len(p.operations) {
		return nil, fmt.Errorf("%w: index is %d, expected 0 or more and less than %d",
			wallet.ErrInvalidRequest, index, len(p.operations))
	}
	return convertOperation(p.operations[index], nil)
}

// GetHistory returns at most limit operations that precede beforeID, newest first. A beforeID of 0 selects the
// newest ones. It asks no server.
func (w *Wallet) GetHistory(beforeID int64, limit int) (*HistoryPage, error) {
	if beforeID < 0 || limit < 1 || limit > MaxPageSize {
		return nil, fmt.Errorf("%w: beforeID is %d and limit is %d, expected 0 or more, and 1 to %d",
			wallet.ErrInvalidRequest, beforeID, limit, MaxPageSize)
	}
	page, err := w.getOpened().History(wallet.HistoryQuery{Before: wallet.OperationID(beforeID), Limit: limit})
	if err != nil {
		return nil, err
	}
	return &HistoryPage{NextID: int64(page.Next), operations: page.Operations}, nil
}

// GetOperation returns one item of the history, or the code "not_found". It asks no server.
func (w *Wallet) GetOperation(id int64) (*Operation, error) {
	return convertOperation(w.getOpened().Operation(wallet.OperationID(id)))
}

// FindOperation is [Wallet.GetOperation] for the operation with idempotencyKey. After a kill, it tells whether
// a request was stored. While a [Gap] is open, "not_found" does not show that the request was never made.
func (w *Wallet) FindOperation(idempotencyKey string) (*Operation, error) {
	if idempotencyKey == "" {
		return nil, errKeyRequired
	}
	return convertOperation(w.getOpened().OperationByKey(idempotencyKey))
}

func convertOperation(operation wallet.Operation, err error) (*Operation, error) {
	if err != nil {
		return nil, err
	}
	converted := &Operation{
		ID: int64(operation.ID), Kind: string(operation.Kind), TimeMillis: operation.Time.UnixMilli(),
		IdempotencyKey: operation.IdempotencyKey, Amount: int64(operation.Amount),
		Pending: int64(operation.Pending), Saved: int64(operation.Saved), Taken: int64(operation.Taken),
		Uncertain: int64(operation.Uncertain), BalanceChange: int64(operation.BalanceChange), IsCapped: operation.IsCapped,
		Purpose: string(operation.Purpose), RepaymentID: int64(operation.RepaymentID),
		ReceiveID: int64(operation.ReceiveID), IsUnsettled: operation.IsUnsettled, IsWithheld: operation.IsWithheld,
	}
	if !operation.ClaimTime.IsZero() {
		converted.ClaimTimeMillis = operation.ClaimTime.UnixMilli()
	}
	return converted, nil
}
