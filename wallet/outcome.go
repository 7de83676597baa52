package wallet

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/lodestone/fleet"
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
	// OutcomeUncertain means that the coin has changed owners again since a receive or cancel that may have got it.
	// That has lost unless a copy of the wallet, or its forgotten state before a [Gap], has spent the coin.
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
	// The value of the coins with each outcome; see [MaxAmount].
	Saved           int `json:"saved"`
	AlreadyReceived int `json:"already_received"`
	Pending         int `json:"pending"`
	Taken           int `json:"taken"`
	Invalid         int `json:"invalid"`
	Uncertain       int `json:"uncertain,omitempty"`
	// Kept is what an all-or-nothing receive has added to the wallet for good: Saved, less Change or Refund.
	// It is 0 while a coin is pending, and for every other transfer.
	Kept int `json:"kept,omitempty"`
	// Change and Refund are nil unless the receive has paid them. Every repeat returns the same one.
	Change *Repayment `json:"change,omitempty"`
	Refund *Repayment `json:"refund,omitempty"`
	// CancelledRepayment replaces Change or Refund once [Wallet.Cancel] has taken back any of its coins. It has no Payment,
	// and its Amount is the value of those coins, which Kept does not include. If the payer is still owed that, send it.
	CancelledRepayment *Repayment `json:"cancelled_repayment,omitempty"`
	// IsRepaymentUncertain means that a coin of the change or refund is spent, and that after a [Gap] the wallet cannot
	// tell whether the payer has claimed it or a forgotten cancel has taken it back. Kept is valid. Ask the payer.
	IsRepaymentUncertain bool `json:"is_repayment_uncertain,omitempty"`
	// SettledReceives holds the all-or-nothing receives that a resume has finished. The counts omit them,
	// because only a repeat of each returns its result and its change or refund.
	SettledReceives []OperationID `json:"settled_receives,omitempty"`
	// IsWithheld means that change or a refund is due, and that the receive has paid none because a copy or
	// an earlier state of the wallet may have. Kept then includes it. Settle with the payer.
	IsWithheld bool `json:"is_withheld,omitempty"`
	// IsCapped means that the coins are worth more than MaxAmount, so that a value may be given as that.
	// Only a 32-bit program has such a result.
	IsCapped bool `json:"is_capped,omitempty"`
	// Unit is the fleet's, or zero.
	Unit fleet.Unit `json:"unit,omitzero"`
	// LostIDs is the value of the pending coins whose IDs another mint has won. Only a repeat of their mint
	// gives them new ones.
	LostIDs int `json:"lost_ids,omitempty"`
	// Coins is ascending by ID.
	Coins []CoinOutcome `json:"coins"`
	// Unreported is the argument of [Wallet.MarkReported] after a call with a [Deferral].
	Unreported []OperationID `json:"-"`
	cause      string
	// replacementErr is why the call did not replace LostIDs, or nil.
	replacementErr error
	// isAccountClosed means that no repeat drives the pending coins.
	isAccountClosed bool
	// invalidMintCount is the value of the invalid coins that were to be minted.
	invalidMintCount int
}

func (c *call) buildTransferResult(stored operation.Result) TransferResult {
	result := TransferResult{
		ID: OperationID(stored.ID), IsRepeat: stored.IsRepeat, Coins: make([]CoinOutcome, len(stored.Coins)),
		cause: c.cause, replacementErr: c.replacementErr, isAccountClosed: c.wallet.isClosedAccount(),
		Unit: c.wallet.Fleet().GetUnit(),
	}
	for _, id := range stored.Unreported {
		result.Unreported = append(result.Unreported, OperationID(id))
	}
	for _, id := range stored.Settled {
		result.SettledReceives = append(result.SettledReceives, OperationID(id))
	}
	counts := [...]*int{
		operation.StatusSaved: &result.Saved, operation.StatusAdopted: &result.AlreadyReceived,
		operation.StatusOpen: &result.Pending, operation.StatusGone: &result.Taken, operation.StatusInvalid: &result.Invalid,
	}
	var total int64
	for index, item := range stored.Coins {
		//safeguard:replace bench-taken-coin-is-not-saved outcomes[item.Status] => outcomes[min(item.Status, operation.StatusSaved)]
		result.Coins[index] = CoinOutcome{CoinID(item.Coin), outcomes[item.Status]}
		amount := item.Value.GetAmount()
		total += item.GetAmount()
		if item.IsUncertain {
			result.Coins[index].Outcome = OutcomeUncertain
			result.Uncertain = addAmounts(result.Uncertain, amount)
			continue
		}
		*counts[item.Status] = addAmounts(*counts[item.Status], amount)
		if item.Status == operation.StatusInvalid && item.Generation == 0 {
			result.invalidMintCount = addAmounts(result.invalidMintCount, amount)
		}
		if item.NeedsID() {
			result.LostIDs = addAmounts(result.LostIDs, amount)
		}
	}
	result.IsCapped = total > MaxAmount
	if stored.IsAllOrNothing {
		c.wallet.addRepayment(&result, stored)
	}
	slices.SortFunc(result.Coins, func(a, b CoinOutcome) int { return cmp.Compare(a.ID, b.ID) })
	return result
}

// SumAmount returns the value of all coins of r.
func (r TransferResult) SumAmount() int {
	return addAmounts(r.Saved, r.AlreadyReceived, r.Pending, r.Taken, r.Invalid, r.Uncertain)
}

// Err returns nil if every coin was saved, and any change paid. Otherwise it wraps the first that
// applies of [ErrAccountClosed] or [ErrNoQuorum] for pending coins, [ErrOutcomeUnknown], [ErrSpent],
// [ErrUnknownCoin] and [ErrAlreadyReceived].
func (r TransferResult) Err() error {
	err := r.findCoinError()
	switch {
	case r.IsWithheld && r.Pending == 0:
		return fmt.Errorf("%w: the receive has saved %s, and has paid no change or refund, because a copy or an "+
			"earlier state of this wallet may have; settle that with the payer", ErrOutcomeUnknown,
			r.Unit.FormatAmount(r.Saved))
	case r.IsRepaymentUncertain:
		return fmt.Errorf("%w: the receive has kept %s, and its change or refund is spent: the payer has claimed it, "+
			"unless a copy or an earlier state of this wallet has cancelled it; ask the payer", ErrOutcomeUnknown,
			r.Unit.FormatAmount(r.Kept))
	case r.Refund != nil && err != nil:
		return fmt.Errorf("%w; the other %s were not kept: hand the refund, payment %d, to the payer", err,
			r.Unit.FormatAmount(r.Refund.Amount), r.Refund.ID)
	default:
		return err
	}
}

// describePart returns the subject of a sentence about the coins that are worth part of total.
func describePart(unit fleet.Unit, part, total int) string {
	if unit == (fleet.Unit{}) {
		return fmt.Sprintf("%d of %d coins", part, total)
	}
	return fmt.Sprintf("coins worth %s of %s", unit.FormatNumber(part), unit.FormatAmount(total))
}

func (r TransferResult) findCoinError() error {
	describe := func(part int) string { return describePart(r.Unit, part, r.SumAmount()) }
	switch {
	case r.Pending > 0 && r.isAccountClosed:
		return fmt.Errorf("%w: %s were pending then, and may have been transferred; "+
			"the host's administrator can resume the closed account to find out", ErrAccountClosed, describe(r.Pending))
	case r.Pending > 0 && r.Pending == r.LostIDs:
		reason := ""
		if r.replacementErr != nil {
			reason = " (" + r.replacementErr.Error() + ")"
		}
		return fmt.Errorf("%w: %s are pending because another mint won their IDs, and have no new ones yet%s; "+
			"repeat their mint with the same count and idempotency key", ErrNoQuorum, describe(r.Pending), reason)
	case r.Pending > 0:
		return buildQuorumError(describe(r.Pending)+" are pending", r.cause, "the transfer is stored")
	case r.Uncertain > 0:
		return fmt.Errorf("%w: %s have another owner, and the servers no longer show whether this "+
			"request got them first; it did only if a copy or an earlier state of this wallet has spent them",
			ErrOutcomeUnknown, describe(r.Uncertain))
	case r.Taken > 0:
		return fmt.Errorf("%w: %s have another owner", ErrSpent, describe(r.Taken))
	case r.invalidMintCount > 0:
		return fmt.Errorf("%w: the servers refused the signatures of %s, "+
			"because the mint key was replaced first; mint them with the current key",
			ErrUnknownCoin, describe(r.invalidMintCount))
	case r.Invalid > 0:
		return fmt.Errorf("%w: %s have spend tokens that match no record", ErrUnknownCoin, describe(r.Invalid))
	case r.AlreadyReceived > 0:
		return fmt.Errorf("%w: %s were credited earlier and are not new money", ErrAlreadyReceived,
			describe(r.AlreadyReceived))
	}
	return nil
}
