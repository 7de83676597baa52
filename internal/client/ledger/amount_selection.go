package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/internal/client/denomination"
	"example.com/lodestone/internal/protocol/coin"
)

// Errors of a selection by amount.
var (
	// ErrNoExactCoins means that the wallet has enough, but that no set of its coins is worth an accepted amount.
	ErrNoExactCoins = errors.New("no exact coins")
	// ErrTooManyCoins means that the amount takes more than Order.MaxCoins coins.
	ErrTooManyCoins = errors.New("too many coins")
)

// Order says what the coins of a selection must be worth.
type Order struct {
	Amount int
	// MaxAmount, if it is above Amount, is the most that they may be worth if none are worth exactly Amount.
	MaxAmount int
	// MaxCoins, unless it is 0, bounds their number.
	MaxCoins int
	// Incoming holds coins that the wallet does not hold yet. A selection prefers them to its own of the same value.
	Incoming []Holding
}

// buildReservedCoinError returns the error for a request that names the reserved coin id.
func buildReservedCoinError(id coin.ID) error {
	return fmt.Errorf("%w: coin %d is reserved for the change or refund of an unfinished receive", ErrNotOwned, id)
}

// SelectAmount returns, ascending, the fewest coins with the lowest value that order accepts: of each value, the newest
// that are owned, and not restored, reserved or undecided. Its time does not depend on the number of other coins.
func (l *Ledger) SelectAmount(order Order) ([]coin.Version, error) {
	if l.values == nil && len(order.Incoming) == 0 {
		return l.selectUnitCoins(order)
	}
	l.requireValueIndex()
	selected, err := l.planSelection(order)
	if err != nil {
		return nil, err
	}
	isIncoming := make(map[coin.ID]bool, len(order.Incoming))
	for _, item := range order.Incoming {
		isIncoming[item.Coin] = true
	}
	var versions []coin.Version
	for _, item := range selected {
		value, end := coin.NewValue(item.Value), len(versions)+item.Count
		for index := 0; index < len(order.Incoming) && len(versions) < end; index++ {
			if order.Incoming[index].Value == value {
				versions = append(versions, order.Incoming[index].Version)
			}
		}
		if len(versions) < end {
			ids := l.findNewest(l.values.findStock(value), end-len(versions), isIncoming)
			versions = append(versions, l.ListVersions(ids)...)
		}
	}
	slices.SortFunc(versions, CompareVersions)
	return versions, nil
}

// selectUnitCoins is SelectAmount in a wallet without a value index.
func (l *Ledger) selectUnitCoins(order Order) ([]coin.Version, error) {
	if ownedCount := l.GetBalance().Owned; order.Amount > ownedCount {
		return nil, fmt.Errorf("%w: %d requested, %d owned", ErrInsufficientCoins, order.Amount, ownedCount)
	}
	if err := order.checkCoinCount(order.Amount); err != nil {
		return nil, err
	}
	ids, err := l.SelectOwnedCoins(nil, order.Amount)
	return l.ListVersions(ids), err
}

func (l *Ledger) findNewest(s *stock, count int, isExcluded map[coin.ID]bool) []coin.ID {
	for !l.isSpendable(s.order[len(s.order)-1]) {
		s.order = s.order[:len(s.order)-1]
	}
	return listNewest(s.order, count, func(id coin.ID) bool {
		return l.isSpendable(id) && !l.IsUndecided(id) && !isExcluded[id]
	})
}

// CountSelection returns the number of coins that SelectAmount would return now, or 0 instead of an error.
func (l *Ledger) CountSelection(order Order) int {
	if l.values == nil {
		return min(order.Amount, l.GetBalance().Owned)
	}
	selected, _ := l.planSelection(order)
	return denomination.CountCoins(selected)
}

func (o *Order) checkCoinCount(count int) error {
	if o.MaxCoins > 0 && count > o.MaxCoins {
		return fmt.Errorf("%w: the amount takes %d of the wallet's coins, expected at most %d", ErrTooManyCoins,
			count, o.MaxCoins)
	}
	return nil
}

// planSelection returns the number of coins of each value for order.
func (l *Ledger) planSelection(order Order) ([]denomination.Stock, error) {
	stocks, undecidedAmount := l.listStocks(order.Incoming)
	selected := denomination.SelectCoins(stocks, order.Amount, 0)
	maxAmount, amounts := int64(max(order.Amount, order.MaxAmount)), l.values.amounts
	if countErr := order.checkCoinCount(denomination.CountCoins(selected)); countErr != nil {
		isPayable := denomination.SumAmount(selected) <= maxAmount
		selected = denomination.SelectCoins(stocks, order.Amount, order.MaxCoins)
		if selected == nil {
			return nil, countErr
		} else if lowestAmount := denomination.SumAmount(selected); isPayable && lowestAmount > maxAmount {
			return nil, &CoinCountError{countErr, lowestAmount}
		}
	}
	total, shortfall := denomination.SumAmount(selected), int64(order.Amount)-denomination.SumAmount(stocks)
	switch {
	//safeguard:replace send-overpays-up-to-maximum total <= maxAmount => true
	case selected != nil && total <= maxAmount:
		return selected, nil
	case selected != nil:
		return nil, &InexactError{Amount: order.Amount, LowestAmount: total}
	case shortfall <= undecidedAmount:
		return nil, fmt.Errorf("%w, and no quorum has shown that owned coins worth %d are unspent", ErrUndecided,
			undecidedAmount)
	case shortfall <= undecidedAmount+amounts.Restored:
		return nil, fmt.Errorf("%w: %d requested, but a forgotten payment may contain %d of the %d owned; %s",
			ErrRestoredCoins, order.Amount, amounts.Restored, amounts.Owned, restoredCoinsAdvice)
	case amounts.Reserved > 0:
		return nil, fmt.Errorf("%w: %d requested, %d owned, of which unfinished receives have reserved %d",
			ErrInsufficientCoins, order.Amount, amounts.Owned, amounts.Reserved)
	default:
		return nil, fmt.Errorf("%w: %d requested, %d owned", ErrInsufficientCoins, order.Amount, amounts.Owned)
	}
}

// listStocks returns the coins that a selection may take, descending by value,
// and the value of those that it could take if they were not undecided.
func (l *Ledger) listStocks(incoming []Holding) (stocks []denomination.Stock, undecidedAmount int64) {
	counts := make(map[coin.Value]int, len(l.values.stocks))
	for _, item := range l.values.stocks {
		counts[item.value] = item.count
	}
	for _, item := range incoming {
		counts[item.Value]++
		// The wallet's own version of an incoming coin is spent, or about to be.
		if held := l.holdings[item.Coin]; l.isSpendable(item.Coin) && !l.IsUndecided(item.Coin) {
			counts[held.value]--
		}
	}
	for _, id := range l.ListUndecided() {
		if held := l.holdings[id]; held.isSpendable() {
			counts[held.value]--
			undecidedAmount += int64(held.value.GetAmount())
		}
	}
	for value, count := range counts {
		if count > 0 {
			stocks = append(stocks, denomination.Stock{Value: value.GetAmount(), Count: count})
		}
	}
	slices.SortFunc(stocks, func(a, b denomination.Stock) int { return cmp.Compare(b.Value, a.Value) })
	return stocks, undecidedAmount
}

// InexactError is ErrNoExactCoins with the lowest amount above the requested one that the wallet can pay.
type InexactError struct {
	Amount       int   `json:"amount"`
	LowestAmount int64 `json:"lowest_amount"`
}

// Error implements error.
func (e *InexactError) Error() string {
	return fmt.Sprintf("%v: %d requested, and the lowest amount above it that the coins make is %d",
		ErrNoExactCoins, e.Amount, e.LowestAmount)
}

// Unwrap returns ErrNoExactCoins.
func (*InexactError) Unwrap() error { return ErrNoExactCoins }

// CoinCountError is ErrTooManyCoins with the lowest amount above the requested one that takes few enough coins.
type CoinCountError struct {
	error
	LowestAmount int64
}

// Unwrap returns an error that wraps ErrTooManyCoins.
func (e *CoinCountError) Unwrap() error { return e.error }
