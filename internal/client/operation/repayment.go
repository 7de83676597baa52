package operation

import (
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// RepaymentState says what an all-or-nothing receive has paid back. The values are part of the stored format.
type RepaymentState uint8

// The repayment states. Only RepaymentDue ever changes.
const (
	// RepaymentDue means that the receive is not settled. Its coins and those of its change are reserved.
	RepaymentDue RepaymentState = iota
	// RepaymentNone means that the receive got exactly its price, or nothing.
	RepaymentNone
	// RepaymentChange means that it got every coin, and has paid back what exceeds its price.
	RepaymentChange
	// RepaymentRefund means that it got only some coins, and has paid those back.
	RepaymentRefund
	// RepaymentWithheld means that it pays nothing, because a copy or an earlier state of the wallet may have paid.
	RepaymentWithheld
	// RepaymentStateLimit is one more than the highest state.
	RepaymentStateLimit
)

// Repayment belongs to an all-or-nothing receive, and to the send that pays its change or refund. It is immutable.
type Repayment struct {
	State RepaymentState
	// Price is what the receive keeps, or 0 if it keeps all.
	Price int64
	// ChangeCoins holds, while the State is RepaymentDue, the versions that the change will consist of.
	// Every copy of the stored receive thus makes the same payment, which can be claimed once.
	ChangeCoins []coin.Version
	// LinkedID is the send of a receive, or 0, and the receive of a send.
	LinkedID uint64
}

// IsUnsettled reports whether r is a receive that may still pay change or a refund.
func (r *Record) IsUnsettled() bool { return r.Repayment != nil && r.Repayment.State == RepaymentDue }

// isRepaymentOwed reports whether r, an all-or-nothing receive without an open coin, has saved anything but its price.
func (r *Record) isRepaymentOwed() bool {
	savedCount, price := r.StatusCounts[StatusSaved], r.Repayment.Price
	return savedCount > 0 && (savedCount < r.CountCoins() || price != 0 && price != r.SumAmounts()[StatusSaved])
}

// hasCoinOfCopy reports whether a copy of the wallet has won a coin of r under the same key.
func (r *Record) hasCoinOfCopy() bool {
	//safeguard:replace repayment-needs-newly-saved-coins r.Coins => r.Coins[:0]
	return slices.ContainsFunc(r.Coins, Coin.isSavedByCopy)
}

// decideRepayment returns the final state of r, an all-or-nothing receive without an open coin.
// hasGapSince means that the wallet has had a gap since it stored r.
//
// The receive pays back only if its own memo has won every coin that the seed has got, and other wallets have the rest.
// No other receive of any copy can then have kept the payment. A copy of this stored receive can, since it has the same
// memos. Its change is the same payment, but it may have spent the uncertain coins. A gap shows that such a copy existed.
func (r *Record) decideRepayment(hasGapSince bool) RepaymentState {
	switch {
	case !r.isRepaymentOwed():
		return RepaymentNone
	case r.StatusCounts[StatusAdopted] > 0 || r.hasCoinOfCopy():
		return RepaymentWithheld
	//safeguard:false refund-after-gap-needs-known-rival
	case r.UncertainCount > 0 && hasGapSince:
		return RepaymentWithheld
	case r.StatusCounts[StatusSaved] == r.CountCoins():
		return RepaymentChange
	default:
		return RepaymentRefund
	}
}

// GetRepaymentState returns the State of r, which has a Repayment. A key that takes over a settled
// receive can add the coins that a copy has saved under it, and the receive has paid nothing for those.
func (r *Record) GetRepaymentState() RepaymentState {
	switch state := r.Repayment.State; {
	case r.Kind != KindReceive || r.IsUnsettled():
		return state
	case r.isRepaymentOwed() && r.hasCoinOfCopy():
		return RepaymentWithheld
	case state == RepaymentWithheld && !r.isRepaymentOwed():
		return RepaymentNone
	default:
		return state
	}
}

// computeChange returns what the payment of r has above its Price.
func (r *Request) computeChange() int {
	if r.Price == 0 {
		return 0
	}
	change := -r.Price
	for index := range r.Offers {
		change += r.Offers[index].Value.GetAmount()
	}
	return change
}

// mayRepay reports whether r is a receive that pays change, or that can get a part of its payment and refund it.
func (r *Request) mayRepay() bool {
	return r.IsAllOrNothing && (len(r.Offers) > 1 || r.computeChange() > 0)
}

// planRepayment gives the new all-or-nothing receive of coins its Repayment, and marks the open offers as reserved.
// It returns the held coins to reserve for the change. After an error the receive must take nothing.
func (c *Call) planRepayment(locked client.Locked, coins []Coin, offers []client.Offer) ([]coin.Version, error) {
	if len(offers) == 0 && !slices.ContainsFunc(coins, Coin.isSavedByCopy) {
		return nil, nil
	}
	if err := c.checkAllOrNothing(locked, coins); err != nil {
		return nil, err
	}
	repayment, change := &Repayment{Price: int64(c.request.Price)}, c.request.computeChange()
	incoming := make([]client.Holding, len(offers))
	for index := range offers {
		//safeguard:drop all-or-nothing-reserves-its-coins
		offers[index].IsReserved = true
		incoming[index] = client.Holding{Version: offers[index].Next(), Value: offers[index].Value}
	}
	c.record.Repayment = repayment
	if change == 0 || len(offers) < len(coins) {
		return nil, nil
	}
	selected, err := locked.SelectAmount(client.Order{Amount: change, MaxCoins: c.request.MaxCoins, Incoming: incoming})
	if err != nil {
		return nil, &ChangeError{Amount: change, cause: err}
	}
	repayment.ChangeCoins = selected
	return slices.DeleteFunc(slices.Clone(selected), func(version coin.Version) bool {
		return !locked.IsHeld(version)
	}), nil
}

// checkAllOrNothing returns why a new all-or-nothing receive cannot get, or cannot account for, all of coins.
func (c *Call) checkAllOrNothing(locked client.Locked, coins []Coin) error {
	// Until the search of a gap has ended, the transfer of a forgotten receive can pass for a new one.
	//safeguard:false repayment-waits-for-search
	if c.request.Key != "" && c.request.mayRepay() && locked.IsRestoring() &&
		c.request.RestoreID != locked.GetRestoreID() {
		return errKeyInSearch
	}
	hasOpenCoin := slices.ContainsFunc(coins, func(item Coin) bool { return item.Status == StatusOpen })
	for _, item := range coins {
		switch {
		case item.Status == StatusOpen && locked.HasIntent(item.Version):
			return fmt.Errorf("coin %d: %w: another request is transferring it; no coin was taken; "+
				"repeat that request, or retry once it has an outcome", item.Coin, client.ErrInvalidOffer)
		case hasOpenCoin && item.Status != StatusOpen && item.Status != StatusSaved:
			return fmt.Errorf("%w: an earlier receive has had coin %d, so this one cannot get the whole payment; "+
				"no coin was taken", ErrAlreadyReceived, item.Coin)
		}
	}
	return nil
}

// ChangeError is ErrNoChange with the amount that the wallet cannot pay.
type ChangeError struct {
	Amount int
	cause  error
}

// Error implements error.
func (e *ChangeError) Error() string { return e.Describe(fmt.Sprint(e.Amount)) }

// Describe returns the message of e with amount as the text of Amount.
func (e *ChangeError) Describe(amount string) string {
	reason := "the wallet lacks the coins"
	if errors.Is(e.cause, client.ErrRestoredCoins) || errors.Is(e.cause, client.ErrUndecided) {
		reason = "the wallet would need restored coins"
	} else if errors.Is(e.cause, client.ErrTooManyCoins) {
		reason = "the wallet would need too many small coins"
	}
	return fmt.Sprintf("%v: %s for change of %s; no coin was taken; ask for the exact amount",
		ErrNoChange, reason, amount)
}

// Unwrap returns ErrNoChange.
func (*ChangeError) Unwrap() error { return ErrNoChange }
