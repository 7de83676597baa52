package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

// MaxAmount is the highest amount, and the highest balance: 2^53 − 1, or 2^31 − 1 in a 32-bit program.
//
// An amount is an integer count of the fleet's smallest unit; see [fleet.Unit]. In a fleet without a unit, every
// coin is worth 1. The counts of requests, results, balances and the history are amounts, except those about health.
const MaxAmount = fleet.MaxAmount

// InexactError is [ErrNoExactCoins] with the lowest MaxAmount with which the send would have succeeded.
type InexactError struct {
	Amount       int `json:"amount"`
	LowestAmount int `json:"lowest_amount"`
	unit         fleet.Unit
}

// Error implements error.
func (e *InexactError) Error() string {
	return fmt.Sprintf("%v: no set of the wallet's coins is worth %s, and the next amount is %s; nothing was sent; "+
		"to overpay, state a maximum of at least that; change then depends on the payee",
		ErrNoExactCoins, e.unit.FormatAmount(e.Amount), e.unit.FormatAmount(e.LowestAmount))
}

// Unwrap returns [ErrNoExactCoins].
func (*InexactError) Unwrap() error { return ErrNoExactCoins }

// describedError is a sentinel with the amounts of its message in the fleet's unit.
type describedError struct {
	message string
	cause   error
}

func (e describedError) Error() string { return e.message }
func (e describedError) Unwrap() error { return e.cause }

// convertAmountError returns err, from a selection of coins, as a public error with amounts in unit.
func convertAmountError(err error, unit fleet.Unit) error {
	if inexact, ok := errors.AsType[*client.InexactError](err); ok {
		return &InexactError{inexact.Amount, limitAmount(inexact.LowestAmount), unit}
	}
	if change, ok := errors.AsType[*operation.ChangeError](err); ok {
		return describedError{change.Describe(unit.FormatAmount(change.Amount)), ErrNoChange}
	}
	if count, ok := errors.AsType[*client.CoinCountError](err); ok {
		return fmt.Errorf("%w: %w; nothing was sent; a maximum of %s would allow fewer coins", ErrTooLarge, err,
			unit.FormatAmount(limitAmount(count.LowestAmount)))
	}
	switch {
	case errors.Is(err, operation.ErrBalanceLimit):
		return fmt.Errorf("%w: %w", ErrTooLarge, err)
	case errors.Is(err, client.ErrTooManyCoins):
		return fmt.Errorf("%w: %w; nothing was sent", ErrTooLarge, err)
	case unit.Decimals > 0 && (errors.Is(err, ErrInsufficientCoins) || errors.Is(err, ErrRestoredCoins)):
		return fmt.Errorf("%w (amounts are in units of %s)", err, unit.FormatAmount(1))
	default:
		return err
	}
}

// limitAmount returns amount, or MaxAmount with its sign if a 32-bit program cannot represent it.
func limitAmount(amount int64) int { return int(max(min(amount, MaxAmount), -MaxAmount)) }

// addAmounts returns limitAmount of the sum of amounts.
func addAmounts(amounts ...int) int {
	var sum int64
	for _, amount := range amounts {
		sum += int64(amount)
	}
	return limitAmount(sum)
}

// resolveAmount returns whichever of the two names of a request's amount is set.
func resolveAmount(amount, count int) (int, error) {
	if amount != 0 && count != 0 {
		return 0, fmt.Errorf("%w: both amount and count are set, expected one of them", ErrInvalidRequest)
	}
	return amount + count, nil
}

// checkAmount returns an error unless the amount with name is from minimum to MaxAmount.
func checkAmount(name string, amount, minimum int) error {
	if amount < minimum {
		return fmt.Errorf("%w: %s is %d, expected at least 1", ErrInvalidRequest, name, amount)
	}
	if amount > MaxAmount {
		return fmt.Errorf("%w: %s is %d, expected at most %d", ErrInvalidRequest, name, amount, MaxAmount)
	}
	return nil
}

// checkNamedAmount returns [ErrTooLarge] if the held coins ids are worth more than MaxAmount, as they can be
// in a 32-bit program.
func (w *Wallet) checkNamedAmount(ids []coin.ID) error {
	var amount int64
	for _, id := range ids {
		holding, _ := w.client.GetHolding(id)
		amount += int64(holding.Value.GetAmount())
	}
	if amount > MaxAmount {
		return fmt.Errorf("%w: the coins are worth %d smallest units, expected at most %d; nothing was sent",
			ErrTooLarge, amount, MaxAmount)
	}
	return nil
}

// verifyValues returns an error unless the fleet's signed ranges give each of offers its stated value.
// It asks the servers only if a coin may be in a range that the wallet does not know.
func (w *Wallet) verifyValues(ctx context.Context, offers []client.Offer) error {
	isUnknown := func(offer client.Offer) bool {
		_, isFinal := w.Fleet().GetValueTable().FindValue(offer.Coin)
		return !isFinal
	}
	if slices.ContainsFunc(offers, isUnknown) {
		w.UpdateFleet(ctx)
		unknown := slices.DeleteFunc(slices.Clone(offers), func(offer client.Offer) bool { return !isUnknown(offer) })
		//safeguard:false unknown-range-needs-quorum
		if err := w.confirmExistence(ctx, unknown); err != nil {
			return err
		}
	}
	servers := w.host.follower.GetFleet()
	for _, offer := range offers {
		//safeguard:false stated-value-is-verified
		if value, _ := servers.GetValueTable().FindValue(offer.Coin); value != offer.Value {
			return fmt.Errorf("%w: the payment states %d as the value of coin %d, but the fleet gives it %d; "+
				"no coin was taken", ErrMalformed, offer.Value.GetAmount(), offer.Coin, value.GetAmount())
		}
	}
	return nil
}

// confirmExistence returns nil if a quorum shows that the coins of offers have been minted. The client ignores servers
// with a later succession meanwhile, so the wallet then has their ranges, if they are in any.
func (w *Wallet) confirmExistence(ctx context.Context, offers []client.Offer) error {
	if len(offers) == 0 {
		return nil
	}
	statuses, err := watchClaims(ctx, w.client, buildClaims(offers))
	w.host.follower.AwaitFleet()
	for _, status := range statuses {
		switch status.Health {
		case client.HealthNoQuorum:
			return buildQuorumError(fmt.Sprintf("the value of coin %d is unknown", status.Coin),
				"too few servers have confirmed the fleet's value ranges", "no coin was taken")
		case client.HealthUnknownCoin:
			return fmt.Errorf("%w: coin %d is in no value range, and its spend tokens match no record; "+
				"no coin was taken", ErrUnknownCoin, status.Coin)
		default:
		}
	}
	return err
}

func buildClaims(offers []client.Offer) []client.Claim {
	return buildInParallel(len(offers), func(index int) client.Claim {
		offer := &offers[index]
		return client.Claim{Version: offer.Version, Root: coin.ComputeRoot(offer.Version, offer.Tokens)}
	})
}
