package operation

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

type coinPosition struct {
	operation *Record
	index     int
}

// Tracker derives the history from a wallet's entries. It holds only the
// operations with open coins, and those that have changed since the last batch.
type Tracker struct {
	// Seed is the wallet's. It must be set before the first batch.
	Seed *coin.Seed
	// openCoins is nil while it is empty, as in most wallets of a host.
	openCoins map[coin.ID][]coinPosition
	// intentCount counts the open coins that are not sent.
	intentCount int
	writes      []Write
	// found and spent collect the changes of the balance that belong to no other operation.
	found, spent *Record
}

// CountIntents returns the number of open coins that are not sent.
func (t *Tracker) CountIntents() int { return t.intentCount }

// markChanged adds operation to the next batch. It must precede the change.
func (t *Tracker) markChanged(operation *Record) {
	if operation.isChanged {
		return
	}
	write := Write{Record: operation}
	if operation.ID != 0 {
		write.Previous = new(*operation)
	}
	operation.isChanged, t.writes = true, append(t.writes, write)
}

// takeWrites returns the operations that have changed since the last call.
func (t *Tracker) takeWrites() []Write {
	writes := t.writes
	for _, write := range writes {
		write.Record.isChanged = false
	}
	t.writes, t.found, t.spent = nil, nil, nil
	if len(t.openCoins) == 0 {
		t.openCoins = nil
	}
	return writes
}

// TrackCoins follows the open coins of operation. A Storage calls it for each stored one that has any.
func (t *Tracker) TrackCoins(operation *Record) {
	for index, item := range operation.Coins {
		if item.Status == StatusOpen && !item.HasLostRace {
			t.trackCoin(operation, index)
		}
	}
}

func (t *Tracker) trackCoin(operation *Record, index int) {
	if t.openCoins == nil {
		t.openCoins = map[coin.ID][]coinPosition{}
	}
	id := operation.Coins[index].Coin
	t.openCoins[id] = append(t.openCoins[id], coinPosition{operation, index})
	if operation.Kind != KindSend {
		t.intentCount++
	}
}

// findTracked returns the instance in memory of stored, or else stored.
func (t *Tracker) findTracked(stored *Record) *Record {
	index := slices.IndexFunc(t.writes, func(write Write) bool { return write.Record.ID == stored.ID })
	if index >= 0 {
		return t.writes[index].Record
	}
	for _, item := range stored.Coins {
		for _, position := range t.openCoins[item.Coin] {
			if position.operation.ID == stored.ID {
				return position.operation
			}
		}
	}
	return stored
}

// applyEntry settles the open coins that entry decides, and accounts for its change of the balance.
func (t *Tracker) applyEntry(entry *client.Entry, now time.Time) {
	version, held := entry.Version, coin.Version{Coin: entry.Version.Coin, Generation: entry.HeldGeneration}
	payer, payee := t.settleCoins(entry, now)
	amount := int64(entry.Value.GetAmount())
	found := Coin{Version: version, Value: entry.Value, Status: StatusSaved, Memo: entry.Memo}
	switch entry.Kind {
	case client.EntrySpent:
		if held == version {
			t.recordDeparture(payer, held, entry.Value, now)
		}
	case client.EntrySaved, client.EntryAdopted:
		if held == version || isRetained(entry) || entry.Fate == client.FateUncertain && payer == nil && payee == nil {
			if payee == nil && held != version { // A copy has cancelled or rotated the coin.
				t.addToImplicitOperation(&t.found, KindRestore, found, now)
			} else if payer != nil && payee != nil { // The wallet has received its own payment.
				payer.BalanceChange -= amount
				payee.BalanceChange += amount
			}
			return
		}
		if payee == nil {
			payee = t.addToImplicitOperation(&t.found, KindRestore, found, now)
		}
		payee.BalanceChange += amount
		if held.Generation > version.Generation {
			t.recordDeparture(nil, version, entry.Value, now)
		} else if held.Generation > 0 {
			t.recordDeparture(payer, held, entry.Value, now)
		}
	default:
	}
}

// recordDeparture charges version to payer, or to another copy of the wallet if payer is nil.
func (t *Tracker) recordDeparture(payer *Record, version coin.Version, value coin.Value, now time.Time) {
	if payer == nil {
		item := Coin{Version: version, Value: value, Status: StatusGone}
		payer = t.addToImplicitOperation(&t.spent, KindSpent, item, now)
	}
	payer.BalanceChange -= int64(value.GetAmount())
}

func (t *Tracker) addToImplicitOperation(operation **Record, kind Kind, item Coin, now time.Time) *Record {
	if *operation == nil {
		*operation = &Record{Kind: kind, Time: now}
		t.markChanged(*operation)
	}
	(*operation).AddCoin(item)
	return *operation
}

// settleCoins gives the open coins that entry decides their status. It returns the send that
// lost the coin and the transfer that got it, either of which may be nil.
func (t *Tracker) settleCoins(entry *client.Entry, now time.Time) (payer, payee *Record) {
	id, payee := entry.Version.Coin, t.selectPayee(entry)
	positions := slices.DeleteFunc(t.openCoins[id], func(position coinPosition) bool {
		operation := position.operation
		item := &operation.Coins[position.index]
		if entry.IsLostRace && item.Version == entry.Version {
			t.markChanged(operation)
			item.HasLostRace = true
			t.intentCount--
			return true
		}
		item.Status = decideStatus(entry, operation, payee, item.Version)
		if item.Status == StatusOpen {
			return false
		}
		t.markChanged(operation)
		if entry.Kind == client.EntryAdopted && item.Status == StatusAdopted {
			item.Memo = entry.Memo
			//safeguard:false waiting-key-reports-transfer-of-lost-copy
			if t.isKeyOfMemo(operation, item) {
				item.Status = StatusSaved
			}
		}
		operation.StatusCounts[StatusOpen]--
		operation.StatusCounts[item.Status]++
		item.IsUncertain = entry.Fate == client.FateUncertain && operation.mayHaveUncertainCoins() && item.Status == StatusGone
		if item.IsUncertain || entry.Fate == client.FateUncertain && operation.Kind == KindSend {
			operation.UncertainCount += item.GetAmount()
		}
		switch {
		case operation.Kind != KindSend:
			t.intentCount--
		case item.Status == StatusGone:
			if payer = operation; entry.Fate != client.FateUncertain {
				operation.ClaimTime = now
			}
		}
		return true
	})
	if len(positions) == 0 {
		delete(t.openCoins, id)
	} else {
		t.openCoins[id] = positions
	}
	return payer, payee
}

// isKeyOfMemo reports whether a copy of the wallet saved the coin of item under the key of operation.
// The transfer here may have started under another key, or none.
func (t *Tracker) isKeyOfMemo(operation *Record, item *Coin) bool {
	return operation.Kind != KindSend && operation.Kind != KindMint && operation.HasCallerKey() &&
		t.Seed.DeriveMemoKey(operation.Key).IsMemoOf(item.Next(), item.Memo)
}

func isCredit(entry *client.Entry) bool {
	return entry.Kind == client.EntrySaved || entry.Kind == client.EntryAdopted
}

// isRetained reports whether the credit entry replaces the held version with no other owner in between.
func isRetained(entry *client.Entry) bool {
	return entry.Fate == client.FateRetained || entry.Fate != client.FateClaimed &&
		entry.HeldGeneration > 0 && entry.HeldGeneration+1 == entry.Version.Generation
}

// selectPayee returns the one operation that gets the coin of entry, or nil. That is the operation that started the
// transfer. Without a key its caller may never read the outcome, so it yields to a later request of its kind,
// unless it owes the payer change or a refund.
func (t *Tracker) selectPayee(entry *client.Entry) (payee *Record) {
	for _, position := range t.openCoins[entry.Version.Coin] {
		operation := position.operation
		if !isCredit(entry) || operation.Kind == KindSend || operation.Coins[position.index].Next() != entry.Version {
			continue
		}
		if payee == nil || !payee.HasCallerKey() && payee.Repayment == nil && payee.Kind == operation.Kind {
			payee = operation
		}
	}
	return payee
}

// decideStatus returns the status after entry of the open coin of operation that spends spent.
// payee is the result of selectPayee.
func decideStatus(entry *client.Entry, operation, payee *Record, spent coin.Version) Status {
	isRejected := entry.Kind == client.EntryRejected && operation.Kind != KindSend && spent == entry.Version
	isSentAndHeld := operation.Kind == KindSend && spent.Generation == entry.HeldGeneration
	switch {
	case isSentAndHeld && entry.Fate == client.FateRetained:
		return StatusSaved
	case isSentAndHeld && entry.Fate == client.FateClaimed:
		return StatusGone
	case isCredit(entry) && spent.Next() == entry.Version:
		return decideCreditStatus(entry, operation, payee)
	case isRejected && entry.IsInvalid:
		return StatusInvalid
	case isRejected:
		return StatusGone
	case operation.Kind != KindSend:
		// The ledger keeps the intent until the servers decide it, also after a credit of a later generation.
		return StatusOpen
	case isCredit(entry) && spent.Generation < entry.Version.Generation,
		entry.Kind == client.EntrySpent && spent.Generation <= entry.Version.Generation:
		return StatusGone
	default:
		return StatusOpen
	}
}

// decideCreditStatus is decideStatus for an entry that transfers the coin to this wallet.
func decideCreditStatus(entry *client.Entry, operation, payee *Record) Status {
	isOutgoing := operation.Kind == KindSend || operation.Kind == KindCancel
	switch {
	case isOutgoing && payee != nil && payee.Kind == KindReceive:
		return StatusGone
	case operation.Kind == KindReceive && operation != payee,
		operation.Kind == KindCancel && operation != payee && payee.Kind == KindCancel,
		operation.Kind != KindSend && entry.Kind == client.EntryAdopted:
		return StatusAdopted
	default:
		return StatusSaved
	}
}
