package wallet

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletstore"
)

// Outcome is the result of a transfer for one coin.
type Outcome string

// The outcomes.
const (
	// OutcomeSaved means that the wallet owns the coin, and that this survives the rollback of 6 servers.
	OutcomeSaved Outcome = "saved"
	// OutcomeAlreadyReceived means that an earlier call, or a copy of the wallet, credited the coin. It is not new money.
	OutcomeAlreadyReceived Outcome = "already_received"
	// OutcomePending means that too few servers answered in time. The transfer is stored;
	// [Wallet.Run], [Wallet.Resume] or the same request finishes it.
	OutcomePending Outcome = "pending"
	// OutcomeTaken means that the coin has another owner. The servers keep only its newest record, so the wallet
	// cannot tell a rival's claim from a transfer that won and that a copy of the wallet has spent since.
	OutcomeTaken Outcome = "taken"
	// OutcomeInvalid means that the spend tokens do not match the fleet's record.
	OutcomeInvalid Outcome = "invalid"
)

var outcomes = [...]Outcome{
	walletstore.StatusSaved: OutcomeSaved, walletstore.StatusAdopted: OutcomeAlreadyReceived,
	walletstore.StatusOpen: OutcomePending, walletstore.StatusGone: OutcomeTaken, walletstore.StatusInvalid: OutcomeInvalid,
}

// CoinOutcome is one coin of a [TransferResult].
type CoinOutcome struct {
	ID      CoinID  `json:"id"`
	Outcome Outcome `json:"outcome"`
}

// TransferResult is the result of a receive, mint, cancel, rotate or resume.
type TransferResult struct {
	// ID is the operation in [Wallet.History], or 0 if the call stored none.
	ID OperationID `json:"id,omitempty"`
	// IsRepeat means that an earlier call started the transfer. The counts include the coins that it reported.
	IsRepeat bool `json:"is_repeat,omitempty"`
	// The number of coins with each outcome.
	Saved           int `json:"saved"`
	AlreadyReceived int `json:"already_received"`
	Pending         int `json:"pending"`
	Taken           int `json:"taken"`
	Invalid         int `json:"invalid"`
	// Coins is ascending by ID.
	Coins []CoinOutcome `json:"coins"`
	cause string
	// isAccountClosed means that nothing will finish the pending coins.
	isAccountClosed bool
}

// buildTransferResult is the only source of a TransferResult, so that a first answer, its repeats and the history agree.
func buildTransferResult(operation *walletstore.Operation, isRepeat bool, cause string) TransferResult {
	result := TransferResult{ID: OperationID(operation.ID), IsRepeat: isRepeat, Coins: make([]CoinOutcome, len(operation.Coins)), cause: cause}
	counts := [...]*int{
		walletstore.StatusSaved: &result.Saved, walletstore.StatusAdopted: &result.AlreadyReceived,
		walletstore.StatusOpen: &result.Pending, walletstore.StatusGone: &result.Taken, walletstore.StatusInvalid: &result.Invalid,
	}
	for index, item := range operation.Coins {
		result.Coins[index] = CoinOutcome{CoinID(item.Coin), outcomes[item.Status]}
		*counts[item.Status]++
	}
	slices.SortFunc(result.Coins, func(a, b CoinOutcome) int { return cmp.Compare(a.ID, b.ID) })
	return result
}

// mergeOperations returns an operation without an ID that has each spent version of operations once. Of
// the operations that share a transfer, the one that got the coin has its outcome, or else the last.
func mergeOperations(operations []*walletstore.Operation) *walletstore.Operation {
	var merged walletstore.Operation
	indexes := map[coin.Version]int{}
	for _, operation := range operations {
		for _, item := range operation.Coins {
			if index, isListed := indexes[item.Version]; !isListed {
				indexes[item.Version], merged.Coins = len(merged.Coins), append(merged.Coins, item)
			} else if merged.Coins[index].Status != walletstore.StatusSaved {
				merged.Coins[index] = item
			}
		}
	}
	return &merged
}

// Err returns nil if every coin was saved. Otherwise it wraps the first that
// applies of [ErrAccountClosed] or [ErrNoQuorum] for pending coins, [ErrSpent], [ErrUnknownCoin] and [ErrAlreadyReceived].
func (r TransferResult) Err() error {
	switch total := len(r.Coins); {
	case r.Pending > 0 && r.isAccountClosed:
		return fmt.Errorf("%w: %d of %d coins were pending then, and may have been transferred; restore the account's export and resume it to find out", ErrAccountClosed, r.Pending, total)
	case r.Pending > 0:
		return buildQuorumError(fmt.Sprintf("%d of %d coins are pending", r.Pending, total), r.cause, "the transfer is stored")
	case r.Taken > 0:
		return fmt.Errorf("%w: %d of %d coins have another owner", ErrSpent, r.Taken, total)
	case r.Invalid > 0:
		return fmt.Errorf("%w: %d of %d coins have spend tokens that match no record", ErrUnknownCoin, r.Invalid, total)
	case r.AlreadyReceived > 0:
		return fmt.Errorf("%w: %d of %d coins were credited earlier and are not new money", ErrAlreadyReceived, r.AlreadyReceived, total)
	}
	return nil
}
