package ledger

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// Amounts holds the value of a wallet's coins in each state. Restored and Reserved are parts of Owned.
type Amounts struct{ Owned, Sent, Incoming, Rotating, Restored, Reserved int64 }

// AddAmounts adds other to a if sign is 1, and subtracts it if sign is -1.
func (a *Amounts) AddAmounts(other Amounts, sign int64) {
	parts := other.ListParts()
	for index, part := range a.ListParts() {
		*part += sign * *parts[index]
	}
}

// ListParts returns the fields of a. Their order is part of the stored format.
func (a *Amounts) ListParts() [6]*int64 {
	return [...]*int64{&a.Owned, &a.Sent, &a.Incoming, &a.Rotating, &a.Restored, &a.Reserved}
}

// SumHeld returns the value of the coins that are not incoming, to which the history adds up.
func (a Amounts) SumHeld() int64 { return a.Owned + a.Sent + a.Rotating }

// GetUnitAmounts returns the Amounts of a wallet with b whose coins are all worth 1, and not reserved.
func (b Balance) GetUnitAmounts() Amounts {
	return Amounts{
		Owned: int64(b.Owned), Sent: int64(b.Sent), Incoming: int64(b.Incoming), Rotating: int64(b.Rotating),
		Restored: int64(b.Restored),
	}
}

// valueIndex holds a wallet's sums, and its spendable coins by value. The methods of a nil one do nothing.
type valueIndex struct {
	// amounts has no Incoming.
	amounts      Amounts
	intentAmount int64
	// stocks descends by value.
	stocks []stock
}

// stock holds the spendable coins of one value.
type stock struct {
	value coin.Value
	count int
	// order lists them from oldest to newest, among stale and repeated IDs.
	order []coin.ID
}

// isSpendable reports whether a send may select h, unless it is undecided.
func (h holding) isSpendable() bool {
	//safeguard:replace send-takes-no-reserved-coin !h.isReserved => true
	return h.getState() == StateOwned && h.mark == MarkNone && !h.isReserved
}

func (l *Ledger) isSpendable(id coin.ID) bool {
	held, isHeld := l.holdings[id]
	return isHeld && held.isSpendable()
}

func (x *valueIndex) findStock(value coin.Value) *stock {
	// There are at most 28 values, and a binary search took a fifth of the time to open a large wallet.
	index := 0
	for index < len(x.stocks) && x.stocks[index].value > value {
		index++
	}
	if index == len(x.stocks) || x.stocks[index].value != value {
		x.stocks = slices.Insert(x.stocks, index, stock{value: value})
	}
	return &x.stocks[index]
}

func (x *valueIndex) addIntent(intent *Entry, sign int64) {
	if x != nil {
		x.intentAmount += sign * int64(intent.Value.GetAmount())
	}
}

func (x *valueIndex) removeHolding(held holding) {
	if x != nil {
		x.countHolding(held, -1)
	}
}

func (x *valueIndex) countHolding(held holding, sign int) {
	amount := int64(sign * held.value.GetAmount())
	switch held.getState() {
	case StateSent:
		x.amounts.Sent += amount
	case StateRotating:
		x.amounts.Rotating += amount
	default:
		x.amounts.Owned += amount
		if held.isReserved {
			x.amounts.Reserved += amount
		}
	}
	if held.isRestored() {
		x.amounts.Restored += amount
	}
	if held.isSpendable() {
		x.findStock(held.value).count += sign
	}
}

// indexValue adds held, the new holding of coin id, to the value index if there is one.
func (l *Ledger) indexValue(id coin.ID, held holding) {
	if l.values == nil {
		return
	}
	l.values.countHolding(held, 1)
	if !held.isSpendable() {
		return
	}
	s := l.values.findStock(held.value)
	s.order = append(s.order, id)
	if len(s.order) > 2*s.count+8 {
		s.order = listNewest(s.order, s.count, l.isSpendable)
		slices.Reverse(s.order)
	}
}

// listNewest returns up to count distinct IDs for which isSelected is true, from the end of order.
func listNewest(order []coin.ID, count int, isSelected func(coin.ID) bool) []coin.ID {
	ids, isListed := make([]coin.ID, 0, count), make(map[coin.ID]bool, count)
	for index := len(order) - 1; index >= 0 && len(ids) < count; index-- {
		if id := order[index]; !isListed[id] && isSelected(id) {
			ids, isListed[id] = append(ids, id), true
		}
	}
	return ids
}

func (l *Ledger) requireValueIndex() {
	if l.values == nil {
		l.buildValueIndex()
	}
}

func (l *Ledger) buildValueIndex() {
	x := &valueIndex{}
	for _, held := range l.holdings {
		x.countHolding(held, 1)
	}
	for _, intent := range l.intents {
		x.addIntent(intent, 1)
	}
	for _, id := range l.order {
		if held, isHeld := l.holdings[id]; isHeld && held.isSpendable() {
			s := x.findStock(held.value)
			s.order = append(s.order, id)
		}
	}
	l.values = x
}

// GetAmounts returns the current Amounts.
func (l *Ledger) GetAmounts() Amounts {
	if l.values == nil {
		return l.GetBalance().GetUnitAmounts()
	}
	amounts := l.values.amounts
	amounts.Incoming = l.values.intentAmount - amounts.Rotating
	if l.lostCount == 0 {
		return amounts
	}
	for version, intent := range l.intents {
		if l.isLost(version) {
			amounts.Incoming -= int64(intent.Value.GetAmount())
		}
	}
	return amounts
}

// FindIntentValue returns the Value of the intent that entry ends with a credit, or 0.
func (l *Ledger) FindIntentValue(entry *Entry) coin.Value {
	previousVersion := coin.Version{Coin: entry.Version.Coin, Generation: entry.Version.Generation - 1}
	if intent := l.intents[previousVersion]; intent != nil {
		return intent.Value
	}
	return 0
}

// IsReserved reports whether the wallet holds coin id for the change or refund of a receive.
func (l *Ledger) IsReserved(id coin.ID) bool { return l.values != nil && l.holdings[id].isReserved }

// HasReservations reports whether a held or incoming coin is reserved.
func (l *Ledger) HasReservations() bool {
	if l.values == nil {
		return false
	}
	for _, intent := range l.intents {
		if intent.IsReserved {
			return true
		}
	}
	return l.values.amounts.Reserved > 0
}
