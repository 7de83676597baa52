package walletstore

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// trackedOperation is an operation in memory, with the state of its rows.
type trackedOperation struct {
	Operation
	// indexedTerms are the head terms that the index has for it.
	indexedTerms        []string
	isStored, isChanged bool
}

func trackStored(stored *Operation) *trackedOperation {
	return &trackedOperation{Operation: *stored, indexedTerms: stored.listStoredTerms(), isStored: true}
}

type coinPosition struct {
	operation *trackedOperation
	index     int
}

// tracker derives the history from a wallet's entries. It holds only the
// operations with open coins, and those that have changed since the last commit.
type tracker struct {
	// openCoins is nil while it is empty, as in most wallets of a host.
	openCoins map[coin.ID][]coinPosition
	// intentCount counts the open coins that are not sent.
	intentCount int
	// changed is in the order of the first change. A new operation has ID 0.
	changed []*trackedOperation
	// found and spent collect the changes of the balance that belong to no other operation.
	found, spent *trackedOperation
}

func (t *tracker) markChanged(operation *trackedOperation) {
	if !operation.isChanged {
		operation.isChanged, t.changed = true, append(t.changed, operation)
	}
}

// takeChanged returns the operations that have changed since the last call.
func (t *tracker) takeChanged() []*trackedOperation {
	changed := t.changed
	for _, operation := range changed {
		operation.isChanged = false
	}
	if t.changed, t.found, t.spent = nil, nil, nil; len(t.openCoins) == 0 {
		t.openCoins = nil
	}
	return changed
}

// trackCoins follows the open coins of operation, from startIndex on.
func (t *tracker) trackCoins(operation *trackedOperation, startIndex int) {
	for index := startIndex; index < len(operation.Coins); index++ {
		item := operation.Coins[index]
		if item.Status != StatusOpen {
			continue
		}
		if t.openCoins == nil {
			t.openCoins = map[coin.ID][]coinPosition{}
		}
		t.openCoins[item.Coin] = append(t.openCoins[item.Coin], coinPosition{operation, index})
		if operation.Kind != KindSend {
			t.intentCount++
		}
	}
}

// findTracked returns the instance in memory of stored, or else a new one.
func (t *tracker) findTracked(stored *Operation) *trackedOperation {
	if index := slices.IndexFunc(t.changed, func(operation *trackedOperation) bool { return operation.ID == stored.ID }); index >= 0 {
		return t.changed[index]
	}
	for _, item := range stored.Coins {
		for _, position := range t.openCoins[item.Coin] {
			if position.operation.ID == stored.ID {
				return position.operation
			}
		}
	}
	return trackStored(stored)
}

// applyEntry settles the open coins that entry decides, and accounts for its change of the balance.
func (t *tracker) applyEntry(entry *client.Entry, now time.Time) {
	version, held := entry.Version, coin.Version{Coin: entry.Version.Coin, Generation: entry.HeldGeneration}
	payer, payee := t.settleCoins(entry, now)
	switch entry.Kind {
	case client.EntrySpent:
		if held == version {
			t.recordDeparture(payer, held, now)
		}
	case client.EntrySaved, client.EntryAdopted:
		if held == version || isRetained(entry) || entry.Fate == client.FateUncertain && payer == nil && payee == nil {
			if payee == nil && held != version { // A copy has cancelled or rotated the coin.
				t.addToImplicitOperation(&t.found, KindRestore, OperationCoin{version, StatusSaved}, now)
			} else if payer != nil && payee != nil { // The wallet has received its own payment.
				payer.BalanceChange--
				payee.BalanceChange++
			}
			return
		}
		if payee == nil {
			payee = t.addToImplicitOperation(&t.found, KindRestore, OperationCoin{version, StatusSaved}, now)
		}
		payee.BalanceChange++
		if held.Generation > version.Generation {
			t.recordDeparture(nil, version, now)
		} else if held.Generation > 0 {
			t.recordDeparture(payer, held, now)
		}
	default:
	}
}

// recordDeparture charges version to payer, or to another copy of the wallet if payer is nil.
func (t *tracker) recordDeparture(payer *trackedOperation, version coin.Version, now time.Time) {
	if payer == nil {
		payer = t.addToImplicitOperation(&t.spent, KindSpent, OperationCoin{version, StatusGone}, now)
	}
	payer.BalanceChange--
}

func (t *tracker) addToImplicitOperation(operation **trackedOperation, kind OperationKind, item OperationCoin, now time.Time) *trackedOperation {
	if *operation == nil {
		*operation = &trackedOperation{Operation: Operation{Kind: kind, Time: now}}
		t.markChanged(*operation)
	}
	(*operation).addCoin(item)
	return *operation
}

// settleCoins gives the open coins that entry decides their status. It returns the send that
// lost the coin and the transfer that got it, either of which may be nil.
func (t *tracker) settleCoins(entry *client.Entry, now time.Time) (payer, payee *trackedOperation) {
	id, payee := entry.Version.Coin, t.selectPayee(entry)
	positions := slices.DeleteFunc(t.openCoins[id], func(position coinPosition) bool {
		operation := position.operation
		item := &operation.Coins[position.index]
		if item.Status = decideStatus(entry, operation, payee, item.Version); item.Status == StatusOpen {
			return false
		}
		operation.StatusCounts[StatusOpen]--
		operation.StatusCounts[item.Status]++
		if entry.Fate == client.FateUncertain && operation.Kind == KindSend {
			operation.UncertainCount++
		}
		t.markChanged(operation)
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

func isCredit(entry *client.Entry) bool {
	return entry.Kind == client.EntrySaved || entry.Kind == client.EntryAdopted
}

// isRetained reports whether the credit entry replaces the held version with no other owner in between.
func isRetained(entry *client.Entry) bool {
	return entry.Fate == client.FateRetained || entry.Fate != client.FateClaimed && entry.HeldGeneration > 0 && entry.HeldGeneration+1 == entry.Version.Generation
}

// selectPayee returns the one operation that gets the coin of entry, or nil. That is the operation that started the
// transfer. Without a key its caller may never read the outcome, so it yields to a later request of its kind.
func (t *tracker) selectPayee(entry *client.Entry) (payee *trackedOperation) {
	for _, position := range t.openCoins[entry.Version.Coin] {
		operation := position.operation
		if !isCredit(entry) || operation.Kind == KindSend || operation.Coins[position.index].Next() != entry.Version {
			continue
		}
		if payee == nil || !payee.HasCallerKey() && payee.Kind == operation.Kind {
			payee = operation
		}
	}
	return payee
}

// decideStatus returns the status after entry of the open coin of operation that spends spent. payee is the result of selectPayee.
func decideStatus(entry *client.Entry, operation, payee *trackedOperation, spent coin.Version) CoinStatus {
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
		return StatusOpen // The ledger keeps the intent until the servers decide it, also after a credit of a later generation.
	case isCredit(entry) && spent.Generation < entry.Version.Generation,
		entry.Kind == client.EntrySpent && spent.Generation <= entry.Version.Generation:
		return StatusGone
	default:
		return StatusOpen
	}
}

// decideCreditStatus is decideStatus for an entry that transfers the coin to this wallet.
func decideCreditStatus(entry *client.Entry, operation, payee *trackedOperation) CoinStatus {
	isOutgoing := operation.Kind == KindSend || operation.Kind == KindCancel
	switch {
	case isOutgoing && payee != nil && payee.Kind == KindReceive:
		return StatusGone
	case operation.Kind == KindReceive && operation != payee, operation.Kind != KindSend && entry.Kind == client.EntryAdopted:
		return StatusAdopted
	default:
		return StatusSaved
	}
}
