package wallet

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/lodestone/internal/client/operation"
)

// Outcome is the result of a transfer for one coin.
type Outcome string

// The outcomes.
const (
	// OutcomeSaved means that the wallet owns the coin, and that this survives the rollback of 6 servers.
	OutcomeSaved Outcome = "saved"
	// OutcomeAlreadyReceived means that the wallet or a copy credited the coin under another key, or none.
	// It is not new money.
	OutcomeAlreadyReceived Outcome = "already_received"
	// OutcomePending means that too few servers answered in time. The transfer is stored;
	// [Wallet.Run], [Wallet.Resume] or the same request finishes it.
	OutcomePending Outcome = "pending"
	// OutcomeTaken means that the coin has another owner, and that this receive has not got it.
	// A mint has this outcome only if it cannot tell whether another ID would be one coin too many.
	OutcomeTaken Outcome = "taken"
	// OutcomeUncertain means that the coin has changed owners again since a receive that may have got it. That receive
	// has lost unless a copy of the wallet, or its forgotten state before a [Gap], has spent the coin.
	OutcomeUncertain Outcome = "uncertain"
	// OutcomeInvalid means that the spend tokens do not match the fleet's record, or that a mint's key was replaced.
	OutcomeInvalid Outcome = "invalid"
)

var outcomes = [...]Outcome{
	operation.StatusSaved: OutcomeSaved, operation.StatusAdopted: OutcomeAlreadyReceived,
	operation.StatusOpen: OutcomePending, operation.StatusGone: OutcomeTaken, operation.StatusInvalid: OutcomeInvalid,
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
	// IsRepeat means that an earlier call, perhaps in a copy of the wallet, started the transfer.
	// The counts include the coins that it reported.
	IsRepeat bool `json:"is_repeat,omitempty"`
	// The number of coins with each outcome.
	Saved           int `json:"saved"`
	AlreadyReceived int `json:"already_received"`
	Pending         int `json:"pending"`
	Taken           int `json:"taken"`
	Invalid         int `json:"invalid"`
	Uncertain       int `json:"uncertain,omitempty"`
	// LostIDs counts the pending coins whose IDs another mint has won. Only a repeat of their mint gives them new ones.
	LostIDs int `json:"lost_ids,omitempty"`
	// Coins is ascending by ID.
	Coins []CoinOutcome `json:"coins"`
	// Unreported is the argument of [Wallet.MarkReported] after a call with a [Deferral].
	Unreported []OperationID `json:"-"`
	cause      string
	// replacementErr is why the call did not replace LostIDs, or nil.
	replacementErr error
	// isAccountClosed means that nothing will finish the pending coins.
	isAccountClosed bool
	// invalidMintCount counts the invalid coins that were to be minted.
	invalidMintCount int
}

func (c *call) buildTransferResult(stored operation.Result) TransferResult {
	result := TransferResult{
		ID: OperationID(stored.ID), IsRepeat: stored.IsRepeat, Coins: make([]CoinOutcome, len(stored.Coins)),
		cause: c.cause, replacementErr: c.replacementErr, isAccountClosed: c.wallet.isClosedAccount(),
	}
	for _, id := range stored.Unreported {
		result.Unreported = append(result.Unreported, OperationID(id))
	}
	counts := [...]*int{
		operation.StatusSaved: &result.Saved, operation.StatusAdopted: &result.AlreadyReceived,
		operation.StatusOpen: &result.Pending, operation.StatusGone: &result.Taken, operation.StatusInvalid: &result.Invalid,
	}
	for index, item := range stored.Coins {
		//safeguard:replace bench-taken-coin-is-not-saved outcomes[item.Status] => outcomes[min(item.Status, operation.StatusSaved)]
		result.Coins[index] = CoinOutcome{CoinID(item.Coin), outcomes[item.Status]}
		if item.IsUncertain {
			result.Coins[index].Outcome = OutcomeUncertain
			result.Uncertain++
			continue
		}
		*counts[item.Status]++
		if item.Status == operation.StatusInvalid && item.Generation == 0 {
			result.invalidMintCount++
		}
		if item.NeedsID() {
			result.LostIDs++
		}
	}
	slices.SortFunc(result.Coins, func(a, b CoinOutcome) int { return cmp.Compare(a.ID, b.ID) })
	return result
}

// Err returns nil if every coin was saved. Otherwise it wraps the first that
// applies of [ErrAccountClosed] or [ErrNoQuorum] for pending coins, [ErrOutcomeUnknown], [ErrSpent],
// [ErrUnknownCoin] and [ErrAlreadyReceived].
func (r TransferResult) Err() error {
	switch total := len(r.Coins); {
	case r.Pending > 0 && r.isAccountClosed:
		return fmt.Errorf("%w: %d of %d coins were pending then, and may have been transferred; the host's administrator can resume the closed account to find out", ErrAccountClosed, r.Pending, total)
	case r.Pending > 0 && r.Pending == r.LostIDs:
		reason := ""
		if r.replacementErr != nil {
			reason = " (" + r.replacementErr.Error() + ")"
		}
		return fmt.Errorf("%w: %d of %d coins are pending because another mint won their IDs, and have no new ones yet%s; "+
			"repeat their mint with the same count and idempotency key", ErrNoQuorum, r.Pending, total, reason)
	case r.Pending > 0:
		return buildQuorumError(fmt.Sprintf("%d of %d coins are pending", r.Pending, total), r.cause, "the transfer is stored")
	case r.Uncertain > 0:
		return fmt.Errorf("%w: %d of %d coins have another owner, and the servers no longer show whether this "+
			"receive got them first; it did only if a copy or an earlier state of this wallet has spent them",
			ErrOutcomeUnknown, r.Uncertain, total)
	case r.Taken > 0:
		return fmt.Errorf("%w: %d of %d coins have another owner", ErrSpent, r.Taken, total)
	case r.invalidMintCount > 0:
		return fmt.Errorf("%w: the servers refused the signatures of %d of %d coins, "+
			"because the mint key was replaced first; mint them with the current key",
			ErrUnknownCoin, r.invalidMintCount, total)
	case r.Invalid > 0:
		return fmt.Errorf("%w: %d of %d coins have spend tokens that match no record", ErrUnknownCoin, r.Invalid, total)
	case r.AlreadyReceived > 0:
		return fmt.Errorf("%w: %d of %d coins were credited earlier and are not new money", ErrAlreadyReceived, r.AlreadyReceived, total)
	}
	return nil
}
